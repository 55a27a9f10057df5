package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"levee.example/levee/internal/storage/raftlog"
)

// verifyTables returns ErrCorrupt unless each table is the one that the manifest describes. Pebble checks only names and sizes.
func (e *engine) verifyTables() error {
	levels, err := e.index.SSTables()
	if err != nil {
		return err
	}
	for _, tables := range levels {
		for index := range tables {
			if err := e.verifyTableBounds(&tables[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyTableBounds compares the first and the last row of a table with the manifest. The checksums do
// not cover a table's number, so a small table can hold the intact bytes of a deleted one after a lost write.
func (e *engine) verifyTableBounds(expected *pebble.SSTableInfo) (err error) {
	path := e.options.FS.PathJoin(e.indexPath, fmt.Sprintf("%s.sst", expected.BackingSSTNum))
	table, err := openTable(e.indexFS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Pebble has found the file, so a compaction has deleted it since.
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	// A bound can also be a range key, which this iterator omits.
	hasBounds := true
	if isPointKey(expected.Smallest) {
		row := rows.First()
		hasBounds = row != nil && areKeysEqual(row.K, expected.Smallest)
	}
	if isPointKey(expected.Largest) && hasBounds {
		row := rows.Last()
		hasBounds = row != nil && areKeysEqual(row.K, expected.Largest)
	}
	if err := errors.Join(rows.Error(), rows.Close()); err != nil || hasBounds {
		return err
	}
	return fmt.Errorf("%w: %s has the rows of another table", ErrCorrupt, path)
}

func isPointKey(key pebble.InternalKey) bool {
	return slices.Contains([]pebble.InternalKeyKind{
		pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete, pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized,
	}, key.Kind())
}

func areKeysEqual(a, b pebble.InternalKey) bool {
	return a.Trailer == b.Trailer && bytes.Equal(a.UserKey, b.UserKey)
}

// verifyLoggedValues checks that the log has the values that the copier has skipped or not yet reached.
func (e *engine) verifyLoggedValues() error {
	copied, durable := e.copied.Load(), e.durable.Load()
	var neededSegment raftlog.SegmentID
	if holds := copied.getActiveHolds(durable); len(holds) > 0 {
		neededSegment = holds[0].segment
	}
	loggedBytes := copied.loggedBytes
	if loggedBytes < durable.loggedBytes {
		err := e.walkEvents(copied.through.GetSuccessor(), durable.lastEvent, nil, func(event *storedEvent) bool {
			sizeBytes := getCopySizeBytes(&event.Version)
			if loggedBytes += sizeBytes; sizeBytes > 0 && neededSegment == 0 {
				neededSegment = event.Version.address.position.GetSegmentID()
			}
			return loggedBytes < durable.loggedBytes
		})
		if err != nil {
			return err
		}
	}
	// Physical compaction never passes the copier, so an older manifest of the value store lacks runs.
	if loggedBytes < durable.loggedBytes {
		return fmt.Errorf("%w: the value store ends at event %s, but the index has reclaimed later events", ErrCorrupt, copied.through)
	}
	if firstSegment := e.options.Log.GetSegmentID(0); neededSegment != 0 && neededSegment < firstSegment {
		return fmt.Errorf("%w: the index refers to values in log segment %d, but the log starts at segment %d", ErrCorrupt, neededSegment, firstSegment)
	}
	return nil
}
