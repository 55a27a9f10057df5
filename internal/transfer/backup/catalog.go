// Package backup keeps the snapshots of a live cluster and the changes between them in an archive, and reproduces
// any revision from it. docs/internals/formats/archive.md specifies the archive. See journal/continuous-backup.md.
package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

const (
	headName          = "head"
	segmentDirectory  = "changes"
	segmentPattern    = segmentDirectory + "/%012d"
	snapshotDirectory = "snapshots"
	snapshotPattern   = snapshotDirectory + "/%012d-%019d-%016d.db"
)

var (
	// ErrMissing reports an object that the archive must have.
	ErrMissing = errors.New("the object is missing")
	// ErrDamaged reports an object that is truncated, altered or in the place of another.
	ErrDamaged = errors.New("the object is damaged")
)

// segmentIndex numbers the segments of an archive consecutively, from 1.
type segmentIndex int64

func (i segmentIndex) getName() string { return fmt.Sprintf(segmentPattern, i) }

// Snapshot is the fields in the name of a snapshot.
type Snapshot struct {
	// firstIndex is the last segment that was stored before the download.
	firstIndex segmentIndex
	Revision   mvcc.Revision
	// Time is the end of the download.
	Time time.Time
}

// GetName returns the name of the object.
func (s Snapshot) GetName() string {
	return fmt.Sprintf(snapshotPattern, s.firstIndex, s.Revision, s.Time.UnixMicro())
}

// head is the only object that is replaced. It shows which objects must exist.
type head struct {
	LastIndex segmentIndex `json:"last_index"`
	// The segments through LastIndex have every write that was acknowledged before CompleteTime.
	CompleteTime time.Time `json:"complete_time"`
	// IsStandby is that of the mark of CompleteTime.
	IsStandby bool `json:"is_standby,omitzero"`
	// SnapshotName is the newest snapshot. It is empty before the first.
	SnapshotName string `json:"snapshot_name"`
	// The writer replaces this head between WriteTime and DueTime, unless it has stopped. Both are zero in release 0.4.0.
	WriteTime time.Time `json:"write_time,omitzero"`
	DueTime   time.Time `json:"due_time,omitzero"`
}

// catalog lists the objects of an archive.
type catalog struct {
	// head is zero if headErr is not nil.
	head    head
	headErr error
	// Both are in ascending order.
	snapshots      []Snapshot
	segmentIndexes []segmentIndex
}

// readCatalog ignores objects with other names. It reads the head first, so the listing includes what that refers to.
func readCatalog(ctx context.Context, store objectstore.Store) (c catalog, _ error) {
	c.head, c.headErr = readHead(ctx, store)
	if c.headErr != nil && !isArchiveDefect(c.headErr) {
		return c, c.headErr
	}
	names, err := store.ListObjects(ctx, snapshotDirectory)
	if err != nil {
		return c, err
	}
	for _, name := range names {
		var snapshot Snapshot
		var microseconds int64
		_, err := fmt.Sscanf(name, snapshotPattern, &snapshot.firstIndex, &snapshot.Revision, &microseconds)
		if snapshot.Time = time.UnixMicro(microseconds).UTC(); err == nil && snapshot.GetName() == name {
			c.snapshots = append(c.snapshots, snapshot)
		}
	}
	names, err = store.ListObjects(ctx, segmentDirectory)
	for _, name := range names {
		var index segmentIndex
		if _, err := fmt.Sscanf(name, segmentPattern, &index); err == nil && index.getName() == name {
			c.segmentIndexes = append(c.segmentIndexes, index)
		}
	}
	return c, err
}

func isArchiveDefect(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// getLastIndex returns the last segment that has been written, or 0.
func (c *catalog) getLastIndex() segmentIndex {
	last := c.head.LastIndex
	if len(c.segmentIndexes) > 0 {
		last = max(last, c.segmentIndexes[len(c.segmentIndexes)-1])
	}
	return max(last, c.getNewestSnapshot().firstIndex)
}

// getNewestSnapshot returns the zero Snapshot if there is none.
func (c *catalog) getNewestSnapshot() Snapshot {
	snapshot, _ := findLastSnapshot(c.snapshots, func(Snapshot) bool { return true })
	return snapshot
}

func findLastSnapshot(snapshots []Snapshot, isEligible func(Snapshot) bool) (_ Snapshot, isFound bool) {
	for _, snapshot := range slices.Backward(snapshots) {
		if isEligible(snapshot) {
			return snapshot, true
		}
	}
	return Snapshot{}, false
}

// checkNewestSnapshot returns an error if the snapshot that the head names is missing, and no later one replaces it.
func (c *catalog) checkNewestSnapshot() error {
	if len(c.snapshots) == 0 && c.head.SnapshotName == "" {
		return errors.New("the archive has no snapshot: check its location, or wait until `levee backup` has stored the first")
	} else if len(c.snapshots) == 0 || c.getNewestSnapshot().GetName() < c.head.SnapshotName {
		return fmt.Errorf("%s: %w", c.head.SnapshotName, ErrMissing)
	}
	return nil
}

// readObject calls read with the content of an object, and adds its name to any error.
func readObject(ctx context.Context, store objectstore.Store, name string, read func(io.Reader) error) error {
	content, err := store.OpenObject(ctx, name)
	if err != nil {
		return describeObjectError(name, err)
	}
	if err := errors.Join(read(content), content.Close()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// describeObjectError takes the error of opening an object.
func describeObjectError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrMissing
	}
	return fmt.Errorf("%s: %w", name, err)
}

func readHead(ctx context.Context, store objectstore.Store) (stored head, _ error) {
	err := readObject(ctx, store, headName, func(content io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(content, maxRecordSizeBytes))
		if err == nil {
			_, err = decodeRecord(newSection(encoded), &stored)
		}
		return err
	})
	return stored, err
}

func writeHead(ctx context.Context, store objectstore.Store, written head) error {
	encoded, err := encodeRecord(written)
	if err != nil {
		return err
	}
	return store.ReplaceObject(ctx, headName, newSection(encoded))
}

func newSection(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
