package index

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/diskio"
)

// A slice of an index compaction has this fraction of the working space. The rest is for the tables
// that reach beyond its bounds, and for a concurrent merge of values.
const indexSliceDivisor = 4

// CompactRange compacts the rows from start to end in slices, because Pebble frees the inputs of a compaction
// only at its end. It continues after a slice that did not fit, since a later one may free space.
func (x *Index) CompactRange(ctx context.Context, start, end []byte) (diskFullError error) {
	for CompareRowKeys(start, end) < 0 {
		levels, err := x.SSTables()
		if err != nil {
			return err
		}
		sliceEnd := findSliceEnd(slices.Concat(levels...), start, end, x.options.Disk.GetWorkingSpaceBytes()/indexSliceDivisor)
		if err := x.Compact(ctx, start, sliceEnd, false); diskio.IsDiskFull(err) {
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
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return CompareRowKeys(a.Largest.UserKey, b.Largest.UserKey) })
	for index := range tables {
		if lastKey := tables[index].Largest.UserKey; CompareRowKeys(start, lastKey) < 0 && CompareRowKeys(lastKey, end) < 0 {
			if sizeBytes -= int64(tables[index].Size); sizeBytes <= 0 {
				return lastKey
			}
		}
	}
	return end
}
