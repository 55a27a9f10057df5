package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/follow"
)

const restartDelay = time.Second

// incompleteNamePattern matches the temporary names of the head, a segment and a snapshot. Other objects belong to other programs.
var incompleteNamePattern = regexp.MustCompile("^" + objectstore.IncompleteDirectory + `/(head|\d{12}|\d{12}-\d{19}-\d{16}\.db)-\d+$`)

var (
	// ErrOtherWriter means that a segment exists that this command has not written.
	ErrOtherWriter = errors.New("another `levee backup` writes to the archive")
	// ErrOtherCluster means that the cluster cannot be the successor of the one that the archive has.
	ErrOtherCluster = errors.New("the archive belongs to another cluster; give this one a new archive")
)

// RecordOptions configures Record.
type RecordOptions struct {
	Cluster follow.Cluster
	Store   objectstore.Store
	// WorkDirectory holds a snapshot and two segments until they are stored. It must belong to this archive alone.
	WorkDirectory string
	// Interval is the time between two segments, and SnapshotInterval that between two snapshots.
	Interval, SnapshotInterval time.Duration
	// Retention is how far back the archive can reproduce the cluster.
	Retention time.Duration
	// Output receives the log.
	Output  io.Writer
	Metrics prometheus.Registerer
}

// recorder is the state of Record that outlives a session.
type recorder struct {
	RecordOptions
	reader  *follow.Reader
	logger  *slog.Logger
	metrics *metrics
	// hasWrittenHead means that the flags and credentials have worked.
	hasWrittenHead bool
	// ownsArchive means that this command has replaced the head, if only to announce itself. During a session, headWriter.mutex protects it.
	ownsArchive bool
	// uncertainDigests has the SHA-256 of each segment whose upload has failed, and may still succeed. It belongs to the goroutine of uploadSegments.
	uncertainDigests map[digest]bool
	// lostName is the last result of catalog.findLostObject that has been reported.
	lostName string
}

// Record stores the cluster's snapshots and changes until ctx ends, and then returns nil. All of its state is
// in the archive, so it can be killed and run again. Once it has written to the archive, it retries after failures.
func Record(ctx context.Context, options RecordOptions) (err error) {
	r := &recorder{RecordOptions: options, logger: slog.New(slog.NewTextHandler(options.Output, nil)), metrics: newMetrics(options.Metrics), uncertainDigests: map[digest]bool{}}
	lock, err := lockEmptyDirectory(r.WorkDirectory)
	if err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.WorkDirectory), lock.Close()) }()
	for isCompacted := false; ; {
		err := r.runSession(ctx, isCompacted)
		switch isCompacted = errors.Is(err, follow.ErrHistoryCompacted); {
		case ctx.Err() != nil:
			return nil
		case isCompacted:
			r.logger.Warn("starting again with a snapshot; the archive will lack the revisions before it", "cause", err)
		case errors.Is(err, errServingClusterFound):
			r.logger.Warn("selecting the cluster again", "cause", err)
		case !r.hasWrittenHead || errors.Is(err, ErrOtherWriter) || errors.Is(err, ErrOtherCluster):
			return err
		default:
			r.reportFailure(ctx, "continuing from the archive's last segment after a failure", err)
			_ = wait.SleepFor(ctx, restartDelay) // The next session checks ctx.
		}
	}
}

// runSession connects anew, because a restore can have replaced the cluster. It always returns an error.
func (r *recorder) runSession(ctx context.Context, isCompacted bool) (err error) {
	if err := os.MkdirAll(r.WorkDirectory, 0o700); err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	// The ages must be true although the cluster is unreachable.
	archive, err := readCatalog(ctx, r.Store)
	if err != nil {
		return err
	}
	r.metrics.recordStart(archive.head.CompleteTime, archive.getNewestSnapshot().Time)
	r.reportLostObjects(&archive)
	if r.reader, err = follow.OpenReader(ctx, r.Cluster, r.Output); err != nil {
		return err
	}
	defer r.reader.Close()
	s, err := r.newSession(ctx, archive, isCompacted)
	if err != nil {
		return err
	}
	return s.run(ctx)
}

func (r *recorder) reportFailure(ctx context.Context, message string, err error) {
	if ctx.Err() == nil {
		r.metrics.errors.Inc()
		r.logger.Error(message, "error", err)
	}
}

// newSession continues the archive's last segment. It starts a chain if that is impossible, or if isCompacted.
func (r *recorder) newSession(ctx context.Context, archive catalog, isCompacted bool) (*session, error) {
	last, err := r.readLastSegment(ctx, &archive)
	if err != nil {
		return nil, err
	}
	revision, err := r.reader.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	open := segmentRecord{
		Index: archive.getLastIndex() + 1, ChainIndex: last.ChainIndex, ClusterID: r.reader.GetClusterID(), HistoryID: r.reader.GetHistoryID(), AfterRevision: last.LastRevision,
		GapTime: last.GapTime, HasDiverged: last.HasDiverged,
	}
	if err := r.checkSuccession(ctx, &archive, last, open, revision); err != nil {
		return nil, err
	}
	if err := r.deleteIncompleteObjects(ctx); err != nil {
		return nil, err
	}
	// A full archive accepts no object before this.
	r.applyRetention(ctx)
	// The cluster was idle until then, and the previous session has not stored its marks.
	wasIdle := last.Index != 0 && archive.head.CompleteTime.After(last.EndTime)
	hasDiverged := false
	if last.ClusterID == open.ClusterID && revision >= last.LastRevision {
		if hasDiverged, err = r.lacksLastEvent(ctx, last); err != nil {
			return nil, err
		}
	}
	if isCompacted || hasDiverged || open.isRollbackOf(last) || last.ClusterID != open.ClusterID {
		if open.ChainIndex, open.AfterRevision, open.HasDiverged = open.Index, revision, hasDiverged; open.Index > 1 {
			open.GapTime = time.Now().UTC()
		}
		if wasIdle && last.ChainIndex <= archive.getNewestSnapshot().firstIndex {
			open.PreviousChainTime = archive.head.CompleteTime
		}
	} else if wasIdle {
		open.TimeMarks = []timeMark{{Time: archive.head.CompleteTime, Revision: last.LastRevision, IsStandby: archive.head.IsStandby}}
	}
	if open.LastRevision = open.AfterRevision; open.ChainIndex == last.ChainIndex {
		open.UnreadLeaseRevision = last.UnreadLeaseRevision
	}
	r.metrics.recordGap(open.GapTime)
	r.logger.Info("recording changes", "after_revision", open.AfterRevision, "segment", open.Index.getName())
	return newSession(r, open, &archive)
}

// readLastSegment returns the zero record if there is no segment to continue.
func (r *recorder) readLastSegment(ctx context.Context, archive *catalog) (last segmentRecord, err error) {
	if index := archive.getLastIndex(); index > 0 {
		err = readSegment(ctx, r.Store, r.WorkDirectory, index, func(s *segment) error {
			last = s.segmentRecord
			return nil
		})
	}
	if isArchiveDefect(err) {
		r.reportFailure(ctx, "starting again with a snapshot, because the last segment is unusable", err)
		return last, nil
	}
	return last, err
}

func (r *recorder) deleteIncompleteObjects(ctx context.Context) error {
	names, err := r.Store.ListObjects(ctx, objectstore.IncompleteDirectory)
	for _, name := range names {
		if incompleteNamePattern.MatchString(name) {
			err = cmp.Or(err, r.Store.DeleteObject(ctx, name))
		}
	}
	return err
}

func (r *recorder) uploadFile(ctx context.Context, name string, file *os.File, upload func(context.Context, string, *io.SectionReader) error) error {
	content, err := getFileSection(file)
	if err == nil {
		err = upload(ctx, name, content)
	}
	if err == nil {
		r.metrics.uploadedBytes.Add(float64(content.Size()))
	}
	return errors.Join(err, file.Close())
}
