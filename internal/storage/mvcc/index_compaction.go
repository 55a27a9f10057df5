package mvcc

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/diskio"
)

// A slice of an index compaction has this fraction of the working space. The rest is for the tables
// that reach beyond its bounds, and for a concurrent merge of values.
const indexSliceDivisor = 4

// compactIndexRange compacts the rows from start to end in slices, because Pebble frees the inputs of a compaction
// only at its end. It continues after a slice that did not fit, since a later one may free space.
func (e *engine) compactIndexRange(ctx context.Context, start, end []byte) (diskFullError error) {
	for compareRowKeys(start, end) < 0 {
		levels, err := e.index.SSTables()
		if err != nil {
			return err
		}
		sliceEnd := findSliceEnd(slices.Concat(levels...), start, end, e.options.Disk.GetWorkingSpaceBytes()/indexSliceDivisor)
		if err := e.index.Compact(ctx, start, sliceEnd, false); diskio.IsDiskFull(err) {
			diskFullError = err
		} else if err != nil {
			return err
		}
		start = sliceEnd
	}
	return diskFullError
}

// findSliceEnd returns the first end of a table at which the tables after start reach sizeBytes, or else end.
func findSliceEnd(tables []pebble.SSTableInfo, start, end []byte, sizeBytes int64) []byte {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return compareRowKeys(a.Largest.UserKey, b.Largest.UserKey) })
	for index := range tables {
		if lastKey := tables[index].Largest.UserKey; compareRowKeys(start, lastKey) < 0 && compareRowKeys(lastKey, end) < 0 {
			if sizeBytes -= int64(tables[index].Size); sizeBytes <= 0 {
				return lastKey
			}
		}
	}
	return end
}
