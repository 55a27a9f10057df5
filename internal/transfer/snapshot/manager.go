// Package snapshot moves a member's state as files: to another member, to a
// backup, and from a backup or an etcd snapshot into a new data directory.
// docs/internals/formats/snapshot.md specifies the streams.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// Options configures a Manager. Directory, Log and Store are required.
type Options struct {
	// Directory's active generation is the one that Log and Store have open.
	Directory *datadir.Directory
	Log       *raftlog.Log
	Store     *mvcc.Store
	// OnInstalled runs at the end of each installation, to reload what is derived from the Store.
	OnInstalled func() error
	// CheckSendable returns an error while the Store must not be sent to another member. It may be nil.
	CheckSendable func() error
	// GetReleasableBytes returns the allocated disk space that becomes free while a snapshot is written. It may be nil.
	GetReleasableBytes func() int64
	Scheduler          *admission.Scheduler
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// Manager implements consensus.Snapshots and takes backups. Each transfer uses
// 1.5 MiB of buffers, and at most 8 MiB of page cache.
type Manager struct {
	options Options
	// generationMutex keeps an installation from separating a checkpoint from its log.
	generationMutex sync.RWMutex
	// inspectionMutex admits one verifyState, because each holds a copy of the index's table metadata.
	inspectionMutex sync.Mutex
	backupSlots     *semaphore.Weighted
	// backupAborts maps each open *Backup to the context.CancelFunc of its Aborted.
	backupAborts sync.Map
	// backupStepCount rises whenever any backup makes progress.
	backupStepCount atomic.Uint64

	receivedBytes, sentBytes, corruptFiles prometheus.Counter
}

var _ consensus.Snapshots = (*Manager)(nil)

// NewManager returns a Manager. It starts no goroutine.
func NewManager(options Options) *Manager {
	options.Scheduler = cmp.Or(options.Scheduler, admission.NewScheduler(1))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.GetReleasableBytes == nil {
		options.GetReleasableBytes = func() int64 { return 0 }
	}
	factory := promauto.With(options.Registerer)
	return &Manager{
		options:     options,
		backupSlots: semaphore.NewWeighted(maxConcurrentBackupCount),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "levee_snapshot_received_bytes_total", Help: "Bytes of snapshots received from other members.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "levee_snapshot_sent_bytes_total", Help: "Bytes of snapshots sent to other members, and of backups.",
		}),
		corruptFiles: factory.NewCounter(prometheus.CounterOpts{
			Name: "levee_snapshot_corrupt_files_total", Help: "Snapshots and backups that were abandoned because a file failed its checksums.",
		}),
	}
}

// EstimateSizeBytes returns the size of the store and of the log that it refers to.
func (m *Manager) EstimateSizeBytes() int64 {
	return m.options.Store.GetSizeBytes() + m.options.Log.GetSegmentsSizeBytes(m.options.Store.GetFirstNeededSegment(), math.MaxUint32)
}

func (m *Manager) newStepRunner(ctx context.Context, class admission.Class) archive.StepRunner {
	return func(step func() error) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return m.options.Scheduler.RunStep(ctx, class, admission.NoClient, step)
	}
}

// outgoingSnapshot is a staging generation of hard links. It holds disk space,
// but does not delay the member's compaction or log deletion.
type outgoingSnapshot struct {
	manager  *Manager
	links    datadir.Generation
	manifest archive.Manifest
	// fileHashes is the result of hashSmallFiles, by name.
	fileHashes map[string]uint64
}

// Create returns a snapshot that includes every entry applied before the call.
func (m *Manager) Create(ctx context.Context) (consensus.OutgoingSnapshot, error) {
	if m.options.CheckSendable != nil {
		if err := m.options.CheckSendable(); err != nil {
			return nil, err
		}
	}
	snapshot, err := m.linkFiles(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", consensus.ErrSnapshotCreationFailed, err)
	}
	return snapshot, nil
}

func (m *Manager) linkFiles(ctx context.Context) (*outgoingSnapshot, error) {
	links, err := m.options.Directory.CreateStagingGeneration()
	if err != nil {
		return nil, err
	}
	snapshot := &outgoingSnapshot{manager: m, links: links}
	if snapshot.manifest, err = m.linkFilesInto(ctx, links); err == nil {
		err = errors.Join(snapshot.hashSmallFiles(), m.verifyState(links.Path, &snapshot.manifest))
	}
	if err != nil {
		return nil, errors.Join(m.classifySourceError(err), snapshot.Close())
	}
	return snapshot, nil
}

func (m *Manager) linkFilesInto(ctx context.Context, links datadir.Generation) (archive.Manifest, error) {
	m.generationMutex.RLock()
	defer m.generationMutex.RUnlock()
	return linkGeneration(ctx, m.options.Directory.GetFS(), m.options.Store, m.options.Log, m.options.Directory.GetGeneration(), links)
}

// linkGeneration links a checkpoint of store and log, which are open in source, into links.
func linkGeneration(ctx context.Context, fs vfs.FS, store *mvcc.Store, log *raftlog.Log, source, links datadir.Generation) (archive.Manifest, error) {
	checkpoint, err := store.CreateCheckpoint(ctx, links.StorePath)
	if err != nil {
		return archive.Manifest{}, err
	}
	applied := checkpoint.AppliedState
	segments, err := log.Export(links.LogPath, checkpoint.FirstNeededSegment, applied.Index)
	if err := errors.Join(err, checkpoint.Close()); err != nil {
		return archive.Manifest{}, err
	}
	if err := migrate.LinkRecords(fs, source, links); err != nil {
		return archive.Manifest{}, err
	}
	files, err := archive.ListFiles(fs, links.Path, datadir.StoreName)
	for _, segment := range segments {
		files = append(files, archive.File{Name: datadir.LogName + "/" + segment.Name, SizeBytes: segment.SizeBytes})
	}
	return archive.Manifest{
		Format: store.GetFormat(), AppliedIndex: applied.Index, AppliedTerm: applied.Term, ClusterState: applied.ClusterState,
		Revision: int64(checkpoint.Revision), CompactedRevision: int64(checkpoint.CompactedRevision), Files: files,
	}, err
}

func getAppliedEntry(manifest *archive.Manifest) raftlog.EntryID {
	return raftlog.EntryID{Index: manifest.AppliedIndex, Term: manifest.AppliedTerm}
}

func (s *outgoingSnapshot) GetMetadata() (raftlog.EntryID, []byte) {
	return getAppliedEntry(&s.manifest), s.manifest.ClusterState
}

func (s *outgoingSnapshot) newSource() (*archive.Source, error) {
	source, err := archive.NewSource(s.manager.options.Directory.GetFS(), s.links.Path, &s.manifest)
	if err == nil {
		source.VerifyFile = s.verifyFile
	}
	return source, err
}

func (s *outgoingSnapshot) Send(ctx context.Context, writer io.Writer) error {
	source, err := s.newSource()
	if err != nil {
		return err
	}
	m := s.manager
	m.options.Logger.Info("sending a snapshot", "index", s.manifest.AppliedIndex, "revision", s.manifest.Revision, "size_bytes", source.GetSizeBytes())
	writer = m.options.Scheduler.NewWriter(ctx, admission.Replication, writer)
	return m.classifySourceError(source.Write(io.MultiWriter(writer, newByteCounter(m.sentBytes)), m.newStepRunner(ctx, admission.Replication)))
}

// classifySourceError marks an error that a damaged file of this member has caused. It replaces
// the class of a corruption error, because the member keeps its data; see consensus.ErrCorruptSnapshotSource.
func (m *Manager) classifySourceError(err error) error {
	if !integrity.IsCorruption(err) && !integrity.IsMediaError(err) && !errors.Is(err, archive.ErrUnreadableFile) {
		return err
	}
	m.corruptFiles.Inc()
	return fmt.Errorf("%w: %s", consensus.ErrCorruptSnapshotSource, err.Error())
}

func (s *outgoingSnapshot) Close() error {
	if err := s.manager.options.Directory.Discard(s.links); err != nil {
		return fmt.Errorf("remove the links of a snapshot: %w", err)
	}
	return nil
}

// byteCounter is an io.Writer that only reports the size of each write.
type byteCounter func(sizeBytes int)

func (c byteCounter) Write(data []byte) (int, error) {
	c(len(data))
	return len(data), nil
}

func newByteCounter(counter prometheus.Counter) byteCounter {
	return func(sizeBytes int) { counter.Add(float64(sizeBytes)) }
}
