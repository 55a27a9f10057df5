package index

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/wait"
)

const (
	// A table is small below 1/smallTableDivisor of the target size. Pebble ends tables from half of it on.
	smallTableDivisor = 4
	// minMergedTableCount tables are worth the flush that a merge causes.
	minMergedTableCount = 3
	// maxMergeableTableCount starts merges in a budget in which the tables' memory does not yet.
	maxMergeableTableCount = 1000
)

// findSmallTableGroups returns the sequences of small tables of one span that are adjacent in a level.
// A sequence ends once its files have maxGroupBytes.
func (u *tableUsage) findSmallTableGroups(levels [][]pebble.SSTableInfo, smallBytes, maxGroupBytes int64) (groups [][]pebble.SSTableInfo) {
	for level, tables := range levels {
		if level == 0 {
			tables = slices.SortedFunc(slices.Values(tables), func(a, b pebble.SSTableInfo) int { return CompareRowKeys(a.Smallest.UserKey, b.Smallest.UserKey) })
		}
		for len(tables) > 0 {
			span, tableCount := u.spans.getSpan(tables[0].Smallest.UserKey), 0
			for groupBytes := int64(0); tableCount < len(tables) && groupBytes < maxGroupBytes; tableCount++ {
				table := &tables[tableCount]
				if u.spans.getSpan(table.Smallest.UserKey) != span || u.sizes[table.FileNum].mergedBytes >= smallBytes {
					break
				}
				groupBytes += int64(table.Size)
			}
			if tableCount >= minMergedTableCount {
				groups = append(groups, tables[:tableCount])
			}
			tables = tables[max(tableCount, 1):]
		}
	}
	return groups
}

// MergeSmallTables merges the group of small tables that has the most metadata, once all groups
// together have much. Pebble rewrites only tables that overlap, so slow writes of ascending keys
// would leave a few tables for each flush for ever.
func (x *Index) MergeSmallTables(ctx context.Context) error {
	duration, err := x.mergeSmallTableGroup(ctx)
	if err != nil {
		return err
	}
	// Pebble's own compactions get at least half of the time.
	return wait.SleepFor(ctx, duration)
}

// mergeSmallTableGroup is MergeSmallTables without the pause. It returns the duration of the compaction.
func (x *Index) mergeSmallTableGroup(ctx context.Context) (time.Duration, error) {
	usage, err := x.updateTableUsage()
	if err != nil {
		return 0, err
	}
	var largest []pebble.SSTableInfo
	tableCount := 0
	for _, group := range usage.smallTableGroups {
		if tableCount += len(group); getMetadataBytes(group) > getMetadataBytes(largest) {
			largest = group
		}
	}
	if tableCount <= maxMergeableTableCount && usage.mergeableBytes <= x.limits.tableMetadataBytes/4 {
		return 0, nil
	}
	firstKey := largest[0].Smallest.UserKey
	lastKey := slices.MaxFunc(largest, func(a, b pebble.SSTableInfo) int { return CompareRowKeys(a.Largest.UserKey, b.Largest.UserKey) }).Largest.UserKey
	// The bounds of a range key have no suffixes.
	start, end := firstKey[:getPrefixSize(firstKey)], append(slices.Clone(lastKey[:getPrefixSize(lastKey)]), PrefixTerminator)
	if sizeBytes, err := x.EstimateDiskUsage(start, end); err != nil || int64(sizeBytes) > x.options.Disk.GetWorkingSpaceBytes()/2 {
		return 0, err
	}
	// The index has no range keys, so this changes no row. It overlaps all the tables, and the last level drops it.
	if err := x.RangeKeyUnset(start, end, nil, pebble.NoSync); err != nil {
		return 0, err
	}
	startTime := time.Now()
	err = x.Compact(ctx, start, end, false)
	return time.Since(startTime), err
}
