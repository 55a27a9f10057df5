package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/transfer/snapshot"
)

// maxDirtyBytes is the part of a download that may wait in the page cache before its write starts.
const maxDirtyBytes = 8 << 20

// copySpaceFactor times the size of a snapshot suffices to download, unpack, defragment and save it.
const copySpaceFactor = 4

// ErrNotArchived reports a revision or a time that the archive cannot reproduce, although no object is missing.
var ErrNotArchived = errors.New("the archive does not cover the requested point")

// Point selects a state of the cluster by one of its fields. With both, Time only selects the history that has Revision. The zero Point is the archive's last state.
type Point struct {
	Revision mvcc.Revision
	// Time excludes every later write.
	Time time.Time
}

// ExtractOptions configures Extract.
type ExtractOptions struct {
	Store objectstore.Store
	Point Point
	// The directory of OutputPath also holds the temporary files.
	OutputPath string
	// IndexBytes and ValueStoreBytes are as in mvcc.Options.
	IndexBytes, ValueStoreBytes int64
	ReportProgress              snapshot.ProgressFunc

	// freeBytes, unless it is zero, replaces the measured free space in tests.
	freeBytes int64
}

// Extract writes a backup file of the cluster at options.Point. The file appears atomically, once it is verified.
func Extract(ctx context.Context, options ExtractOptions) (snapshot.Status, error) {
	if _, err := os.Lstat(options.OutputPath); err == nil {
		return snapshot.Status{}, fmt.Errorf("%s: %w", options.OutputPath, fs.ErrExist)
	}
	archive, err := readCatalog(ctx, options.Store)
	if err != nil {
		return snapshot.Status{}, err
	}
	base, err := archive.selectSnapshot(options.Point)
	if err != nil {
		return snapshot.Status{}, err
	}
	if options.Point.Revision != 0 && !options.Point.Time.IsZero() {
		options.Point.Time = time.Time{}
		return extractFromSnapshot(ctx, options, &archive, base)
	}
	superseded, err := archive.listSupersededSnapshots(ctx, options, base)
	if err != nil {
		return snapshot.Status{}, err
	}
	status, err := extractFromSnapshot(ctx, options, &archive, base)
	for ; errors.Is(err, ErrNotArchived) && len(superseded) > 0; superseded = superseded[1:] {
		status, err = extractFromSnapshot(ctx, options, &archive, superseded[0])
	}
	return status, err
}

// listSupersededSnapshots returns a snapshot of each chain before that of base that reaches Point.Revision, newest first.
// The chain of a cluster that went back starts below the end of its predecessor. It fails if two histories have written that revision.
func (c *catalog) listSupersededSnapshots(ctx context.Context, options ExtractOptions, base Snapshot) (superseded []Snapshot, _ error) {
	readRecord := func(index segmentIndex) (record segmentRecord, err error) {
		err = readSegment(ctx, options.Store, filepath.Dir(options.OutputPath), index, func(s *segment) error {
			record = s.segmentRecord
			return nil
		})
		// Retention or damage has ended the earlier chains.
		if isArchiveDefect(err) {
			err = nil
		}
		return record, err
	}
	target := options.Point.Revision
	if target == 0 {
		return nil, nil
	}
	current, err := readRecord(base.firstIndex)
	for last := current; err == nil && last.ChainIndex > 1; {
		if last, err = readRecord(last.ChainIndex - 1); last.LastRevision < target {
			continue
		}
		earlier, isFound := c.findLastSnapshot(func(s Snapshot) bool { return s.firstIndex <= last.Index && s.Revision <= target })
		if !isFound || earlier.firstIndex < last.ChainIndex {
			continue
		}
		if current.isRollbackOf(last) && last.LastRevision > base.Revision {
			return nil, fmt.Errorf("%w: the cluster went back from revision %d after %s, so two histories can have revision %d; select one by adding --time",
				ErrNotArchived, last.LastRevision, FormatTime(last.EndTime), target)
		}
		superseded = append(superseded, earlier)
	}
	return superseded, err
}

func extractFromSnapshot(ctx context.Context, options ExtractOptions, archive *catalog, base Snapshot) (_ snapshot.Status, err error) {
	outputDirectory := filepath.Dir(options.OutputPath)
	directory, err := os.MkdirTemp(outputDirectory, filepath.Base(options.OutputPath)+".extract-")
	if err != nil {
		return snapshot.Status{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	path := filepath.Join(directory, "output")
	if err := replaySegments(ctx, options, archive, base, path); err != nil {
		return snapshot.Status{}, err
	}
	status, err := snapshot.GetStatus(ctx, path, options.ReportProgress)
	if err == nil {
		err = os.Rename(path, options.OutputPath)
	}
	if err != nil {
		return snapshot.Status{}, err
	}
	return status, diskio.SyncDirectory(vfs.Default, outputDirectory)
}

// selectSnapshot returns the newest snapshot that is not after point.
func (c *catalog) selectSnapshot(point Point) (Snapshot, error) {
	base, isFound := c.findLastSnapshot(func(s Snapshot) bool {
		return (point.Revision == 0 || s.Revision <= point.Revision) && (point.Time.IsZero() || !s.Time.After(point.Time))
	})
	if len(c.snapshots) == 0 {
		return base, c.checkNewestSnapshot()
	} else if oldest := c.snapshots[0]; !isFound {
		return base, fmt.Errorf("%w: it starts with revision %d at %s", ErrNotArchived, oldest.Revision, FormatTime(oldest.Time))
	}
	// Without the head, the loss of the last segments would go unnoticed.
	if point.Revision == 0 && c.headErr != nil {
		return base, fmt.Errorf("%w; only --revision works without it", c.headErr)
	}
	return base, nil
}

// replaySegments works on a copy of the snapshot if the disk has room for that, because that is faster.
func replaySegments(ctx context.Context, options ExtractOptions, archive *catalog, base Snapshot, outputPath string) (err error) {
	directory := filepath.Dir(outputPath)
	highest, err := newPlayer(options, archive, base, directory).readHighestRevision(ctx)
	if err != nil {
		return err
	}
	content, err := options.Store.OpenRanges(ctx, base.GetName())
	if err != nil {
		return describeObjectError(base.GetName(), err)
	}
	defer func() { err = errors.Join(err, content.Close()) }()
	basePath, leaseIndexes := filepath.Join(directory, "snapshot"), map[mvcc.LeaseID]segmentIndex{}
	var playErr error
	replay := snapshot.ReplayOptions{
		BackupPath: basePath, BackupRevision: base.Revision, OutputPath: outputPath, HighestRevision: highest,
		IndexBytes: options.IndexBytes, ValueStoreBytes: options.ValueStoreBytes, ReportProgress: options.ReportProgress,
		VisitLease: func(id mvcc.LeaseID) { leaseIndexes[id] = 0 },
		ReadChanges: func(ctx context.Context, apply func(changes.Change) error) (revision mvcc.Revision, _ error) {
			player := newPlayer(options, archive, base, directory)
			player.leaseIndexes, leaseIndexes = leaseIndexes, player.leaseIndexes
			if playErr = os.RemoveAll(basePath); playErr == nil {
				revision, playErr = player.playSegments(ctx, apply)
			}
			return revision, playErr
		},
	}
	freeBytes, err := diskio.GetFreeBytes(vfs.Default, directory)
	hasRoom := err == nil && cmp.Or(options.freeBytes, freeBytes) >= copySpaceFactor*content.Size()
	if hasRoom {
		if err = downloadSnapshot(ctx, options.Store, base, basePath); err == nil {
			err = snapshot.Replay(ctx, replay)
		} else if !diskio.IsDiskFull(err) {
			return err
		}
	}
	// The changes can take more room than the snapshot.
	if !hasRoom || diskio.IsDiskFull(err) {
		if err = errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
			return err
		}
		err = snapshot.ReplaySelectively(ctx, content.SectionReader, replay)
	}
	if err != nil && playErr == nil {
		return fmt.Errorf("%s: %w", base.GetName(), err)
	}
	return err
}

func downloadSnapshot(ctx context.Context, store objectstore.Store, downloaded Snapshot, path string) error {
	return readObject(ctx, store, downloaded.GetName(), func(content io.Reader) error {
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: maxDirtyBytes, NoSyncOnClose: true})
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	})
}

// FormatTime returns a value of --time.
func FormatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }
