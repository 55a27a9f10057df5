package scan

import (
	"bytes"
	"slices"

	"levee.example/levee/internal/mvcc"
)

// A countTableBuilder appends intervals to a table, and halves its resolution whenever it is full.
type countTableBuilder struct {
	table *countTable
	// maxIntervalCount is even, so that intervals merge in pairs.
	maxIntervalCount int
}

// addKeys counts keyCount keys that are at or after startKey, and after all keys so far.
func (b *countTableBuilder) addKeys(startKey []byte, keyCount int32) {
	table, intervals := b.table, b.table.partition
	if int64(table.keyCounts[len(table.keyCounts)-1]+keyCount/2) >= intervals.spacing && len(startKey) <= maxBoundaryKeyBytes &&
		bytes.Compare(startKey, intervals.boundaries[len(intervals.boundaries)-1]) > 0 {
		if len(table.keyCounts) == b.maxIntervalCount {
			b.mergeIntervals()
		}
		intervals.boundaries = append(intervals.boundaries, bytes.Clone(startKey))
		table.keyCounts = append(table.keyCounts, 0)
	}
	table.keyCounts[len(table.keyCounts)-1] += keyCount
}

func (b *countTableBuilder) addVersion(version *mvcc.Version) bool {
	b.addKeys(version.Key, 1)
	return true
}

func (b *countTableBuilder) mergeIntervals() {
	table, intervals, mergedCount := b.table, b.table.partition, b.maxIntervalCount/2
	for index := range mergedCount {
		intervals.boundaries[index] = intervals.boundaries[2*index]
		table.keyCounts[index] = table.keyCounts[2*index] + table.keyCounts[2*index+1]
	}
	intervals.boundaries = slices.Delete(intervals.boundaries, mergedCount, b.maxIntervalCount)
	table.keyCounts = table.keyCounts[:mergedCount]
	intervals.spacing *= 2
}

// buildCountTable returns a cached table that covers keyRange at revision. If a table
// covers part of keyRange, the new one extends it, and only the other keys are walked.
func (r *reader) buildCountTable(keyRange mvcc.KeyRange, revision mvcc.Revision) (*countTable, error) {
	counts := r.scanner.counts
	if err := counts.buildSlots.Acquire(r.ctx, 1); err != nil {
		return nil, err
	}
	defer counts.buildSlots.Release(1)
	var source *countTable
	if overlap := counts.findLargestOverlap(keyRange, revision); !overlap.IsEmpty() {
		var err error
		if source, err = r.getCountTable(overlap, revision); err != nil || source != nil && source.partition.coversRange(keyRange) {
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
	intervals.boundaries = [][]byte{intervals.keyRange.Start}
	builder := &countTableBuilder{
		table: &countTable{partition: intervals, revision: revision, keyCounts: []int32{0}},
		// A small cache gets coarser tables, so that several fit.
		maxIntervalCount: 2 * min(max(int(counts.limitBytes>>12), 1), maxBoundaryCount/2),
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
	for index, boundary := range source.partition.boundaries {
		builder.addKeys(boundary, source.keyCounts[index])
	}
	if covered.End == nil {
		return nil
	}
	return r.walkRange(mvcc.KeyRange{Start: covered.End, End: keyRange.End}, point, builder.addVersion)
}
