package scan

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/storage/mvcc"
)

// A countTableBuilder appends intervals to a table, and halves its resolution whenever it is full.
type countTableBuilder struct {
	table *countTable
	// maxBoundaryBytes limits the partition, as maxBoundaryCount does.
	maxBoundaryBytes int64
	// previousKey is the key that filled the last interval, if a walk added it.
	previousKey []byte
}

// tableShare is the inverse of the fraction of the count cache that one partition may take.
const tableShare = 16

func (b *countTableBuilder) isIntervalFull(addedCount int32) bool {
	return int64(b.table.keyCounts[len(b.table.keyCounts)-1]+addedCount/2) >= b.table.partition.spacing
}

// addKeys counts keyCount keys that are at or after startKey, and after all keys so far.
func (b *countTableBuilder) addKeys(startKey []byte, keyCount int32) {
	table, intervals := b.table, b.table.partition
	if b.isIntervalFull(keyCount) && intervals.getLastBoundary().compareWithKey(startKey) < 0 {
		if len(table.keyCounts) == maxBoundaryCount || intervals.boundaryBytes >= b.maxBoundaryBytes {
			b.mergeIntervals()
		}
		intervals.appendBoundary(newBoundary(startKey, intervals.getLastBoundary()))
		table.keyCounts = append(table.keyCounts, 0)
	}
	table.keyCounts[len(table.keyCounts)-1] += keyCount
	b.previousKey = b.previousKey[:0]
}

// addVersion starts an interval at the shortest prefix of its key that is above the previous key.
func (b *countTableBuilder) addVersion(version *mvcc.Version) bool {
	key := version.Key
	if keyCounts := b.table.keyCounts; len(keyCounts) == 1 && keyCounts[0] == 0 && b.table.partition.spacing == minBoundarySpacing {
		// An interval should cost the same to walk, however long its keys are.
		b.table.partition.spacing = int64(max(minBoundarySpacing/getRowCost(key), 1))
	}
	if len(b.previousKey) > 0 {
		key = key[:sort.Search(len(key), func(length int) bool { return bytes.Compare(key[:length], b.previousKey) > 0 })]
	}
	if b.addKeys(key, 1); b.isIntervalFull(1) {
		b.previousKey = append(b.previousKey, version.Key...)
	}
	return true
}

func (b *countTableBuilder) mergeIntervals() {
	table, intervals := b.table, b.table.partition
	boundaries, keyCounts := intervals.boundaries, table.keyCounts
	intervals.boundaries, intervals.boundaryBytes, table.keyCounts = nil, 0, nil
	for index := 0; index < len(boundaries); index += 2 {
		intervals.appendBoundary(boundaries[index])
		table.keyCounts = append(table.keyCounts, int32(sumKeyCounts(keyCounts[index:min(index+2, len(keyCounts))])))
	}
	intervals.spacing = min(2*intervals.spacing, int64(slices.Max(table.keyCounts)))
}

// buildCountTable returns a cached table that covers keyRange at revision. If a table
// covers part of keyRange, the new one extends it, and only the other keys are walked. It requires one of countCache.buildSlots.
func (r *reader) buildCountTable(keyRange mvcc.KeyRange, revision mvcc.Revision) (*countTable, error) {
	counts := r.scanner.counts
	var source *countTable
	if overlap := counts.findLargestOverlap(keyRange, revision); !overlap.IsEmpty() {
		var err error
		if source, err = r.getCountTable(overlap, revision, true); err != nil || source != nil && source.partition.coversRange(keyRange) {
			return source, err
		}
	}

	intervals := &partition{spacing: minBoundarySpacing}
	var replaced *partition
	if source != nil {
		replaced, intervals.spacing = source.partition, source.partition.spacing
		keyRange.Start = slices.MinFunc([][]byte{keyRange.Start, replaced.keyRange.Start}, bytes.Compare)
		keyRange.End = slices.MaxFunc([][]byte{keyRange.End, replaced.keyRange.End}, mvcc.CompareEnds)
	}
	intervals.keyRange = mvcc.KeyRange{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)}
	intervals.appendBoundary(boundary{suffix: intervals.keyRange.Start})
	builder := &countTableBuilder{
		table:            &countTable{partition: intervals, revision: revision, keyCounts: []int32{0}},
		maxBoundaryBytes: counts.getLimitBytes() / tableShare,
	}
	if err := r.fillCountTable(builder, source); err != nil {
		return nil, err
	}
	counts.addTable(builder.table, replaced)
	if source == nil {
		r.scanner.metrics.countTablesBuilt.Inc()
	}
	return builder.table, nil
}

// fillCountTable takes the intervals of source, which may be nil, and walks the keys before and after them.
func (r *reader) fillCountTable(builder *countTableBuilder, source *countTable) error {
	keyRange, point := builder.table.partition.keyRange, mvcc.AtRevision(builder.table.revision)
	if source == nil {
		return r.walkRange(keyRange, point, builder.addVersion)
	}
	covered := source.partition.keyRange
	if err := r.walkRange(mvcc.KeyRange{Start: keyRange.Start, End: covered.Start}, point, builder.addVersion); err != nil {
		return err
	}
	for index, start := range source.partition.boundaries {
		builder.addKeys(start.getKey(), source.keyCounts[index])
	}
	if covered.End == nil {
		return nil
	}
	return r.walkRange(mvcc.KeyRange{Start: covered.End, End: keyRange.End}, point, builder.addVersion)
}
