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
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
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
	bases, err := archive.selectBases(ctx, options)
	if err != nil {
		return snapshot.Status{}, err
	}
	if options.Point.Revision != 0 {
		options.Point.Time = time.Time{}
	}
	status, err := extractFromSnapshot(ctx, options, &archive, bases[0])
	for ; errors.Is(err, ErrNotArchived) && len(bases) > 1; bases = bases[1:] {
		status, err = extractFromSnapshot(ctx, options, &archive, bases[1])
	}
	return status, err
}

// selectBases returns at least one snapshot from which to try options.Point, newest first.
// The chain of a restored cluster starts below the end of its predecessor, and skips the revisions in between.
func (c *catalog) selectBases(ctx context.Context, options ExtractOptions) ([]Snapshot, error) {
	point := options.Point
	base, err := c.selectSnapshot(point)
	if err != nil || point.Revision == 0 {
		return []Snapshot{base}, err
	}
	chains, err := c.readChains(ctx, options.Store, filepath.Dir(options.OutputPath))
	if err != nil {
		return nil, err
	}
	if !point.Time.IsZero() {
		if chains, err = selectHistory(chains, point.Time); err != nil {
			return nil, err
		}
		var snapshots []Snapshot
		for _, selected := range chains {
			snapshots = append(snapshots, selected.snapshots...)
		}
		var isFound bool
		if base, isFound = findLastSnapshot(snapshots, func(s Snapshot) bool { return s.Revision <= point.Revision }); !isFound {
			return nil, fmt.Errorf("%w: it has the history of %s only from revision %d on", ErrNotArchived, FormatTime(point.Time), snapshots[0].Revision)
		}
	}
	bases, err := listBases(chains, point.Revision)
	return slices.Compact(append([]Snapshot{base}, bases...)), err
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
	base, isFound := findLastSnapshot(c.snapshots, func(s Snapshot) bool {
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
	highest, err := newArchiveReplayer(options, archive, base, directory).readHighestRevision(ctx)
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
	var archiveReplayer *archiveReplayer
	var snapshotTTLs provisionalTTLs
	replay := snapshot.ReplayOptions{
		BackupPath: basePath, BackupRevision: base.Revision, OutputPath: outputPath, HighestRevision: highest,
		IndexBytes: options.IndexBytes, ValueStoreBytes: options.ValueStoreBytes, ReportProgress: options.ReportProgress,
		VisitLease: func(id mvcc.LeaseID, ttlSeconds int64) {
			leaseIndexes[id] = 0
			snapshotTTLs.addAppliedChange(changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: ttlSeconds}, 0)
		},
		ReadChanges: func(ctx context.Context, apply func(changes.Change) error) (revision mvcc.Revision, _ error) {
			archiveReplayer = newArchiveReplayer(options, archive, base, directory)
			archiveReplayer.leaseIndexes, leaseIndexes = leaseIndexes, archiveReplayer.leaseIndexes
			archiveReplayer.provisionalTTLs, snapshotTTLs = snapshotTTLs, provisionalTTLs{}
			if playErr = os.RemoveAll(basePath); playErr == nil {
				revision, playErr = archiveReplayer.playSegments(ctx, apply)
			}
			return revision, playErr
		},
		AddSkippedRevokes: func(revokes snapshot.PossibleRevokes) { archiveReplayer.skippedRevokes.addTo(revokes) },
		RemoveDisprovedRevokes: func(ctx context.Context, revokes snapshot.PossibleRevokes) error {
			playErr = archiveReplayer.removeDisprovedRevokes(ctx, revokes)
			return playErr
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
