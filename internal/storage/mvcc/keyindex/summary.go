package keyindex

import (
	"bytes"
	"sort"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// summaryOverheadBytes is a Summary in a slice with spare capacity.
const summaryOverheadBytes = 192

// Summary describes the keys of a range that are live at a read point. It ignores the deletions that are pending.
type Summary struct {
	Range keyspace.KeyRange
	// KeyTotals is exact if IsCounted. Otherwise the caller walks Range.
	KeyTotals
	IsCounted bool
	// Bounds contains the versions that SummaryQuery.IsCandidate accepts, and need not be tight.
	Bounds Bounds
}

// SummaryQuery describes one step of a count, or of a search by attributes.
type SummaryQuery struct {
	Range keyspace.KeyRange
	At    keyspace.Sequence
	// IsCandidate returns false if the caller needs no version within the bounds. Nil needs none at all.
	// The recent changes that it accepts cost a step each, also those outside Range.
	IsCandidate func(*Bounds) bool
	// MaxBytes limits the memory of the result, which has at least one Summary.
	MaxBytes int
	// CheckFloor runs once the rows are fixed, and its error ends the step.
	CheckFloor func() error
}

// ReadSummaries returns adjacent summaries from the start of a range that is not empty. The last one can end before the range does.
func (x *Index) ReadSummaries(query SummaryQuery) (summaries []Summary, err error) {
	v, err := x.openView(getRowBounds(SummaryRowTag, keyspace.KeyRange{}))
	if err != nil {
		return nil, err
	}
	defer v.close(&err)
	if err := query.CheckFloor(); err != nil {
		return nil, err
	}
	if summaries, err = v.readStoredSummaries(&query); err != nil {
		return nil, err
	}
	for _, table := range v.tables {
		if table.first.Compare(query.At) > 0 {
			break
		}
		cursor := table.listedKeys.newCursor(getSummarizedRange(summaries), Ascending)
		table.addCountChanges(summaries, &cursor, query.At)
		if x.recordListSteps(&cursor); query.IsCandidate != nil {
			table.addBounds(summaries, &query)
		}
	}
	return summaries, nil
}

// readStoredSummaries omits the count changes of the recent tables, even those that a running checkpoint has written.
func (v *view) readStoredSummaries(query *SummaryQuery) (summaries []Summary, err error) {
	countedAt := keyspace.GetEarlierSequence(query.At, v.checkpointed)
	var b bucket
	keyRange, err := readBucket(v.rows, query.Range.Start, countedAt, &b)
	for sizeBytes := 0; err == nil; {
		summary := Summary{Range: keyRange, KeyTotals: b.KeyTotals, IsCounted: b.countedFrom.Compare(countedAt) <= 0, Bounds: b.bounds}
		for _, later := range b.countChanges {
			summary.addKeys(-later.delta, later.keyBytes)
		}
		if b.lastChange.Compare(query.At) > 0 {
			summary.Bounds = GetWidestBounds(query.At)
		}
		if len(summaries) == 0 && !bytes.Equal(keyRange.Start, query.Range.Start) {
			summary.Range.Start, summary.IsCounted = query.Range.Start, false
		}
		endOrder := keyspace.CompareEnds(keyRange.End, query.Range.End)
		if endOrder > 0 {
			summary.Range.End, summary.IsCounted = query.Range.End, false
		}
		summaries, sizeBytes = append(summaries, summary), sizeBytes+len(keyRange.End)+summaryOverheadBytes
		if endOrder >= 0 || sizeBytes >= query.MaxBytes {
			break
		}
		if keyRange, err = (keyspace.KeyRange{Start: keyRange.End}), b.decodeRowValue(v.rows.Value(), countedAt); v.rows.Next() {
			keyRange.End = bytes.Clone(decodeRowKey(v.rows.Key()))
		}
	}
	return summaries, err
}

func getSummarizedRange(summaries []Summary) keyspace.KeyRange {
	return keyspace.KeyRange{Start: summaries[0].Range.Start, End: summaries[len(summaries)-1].Range.End}
}

func (t *recentTable) addCountChanges(summaries []Summary, cursor *listCursor, at keyspace.Sequence) {
	for ; cursor.key != nil; cursor.advance() {
		for !keyspace.IsBeforeEnd(cursor.key, summaries[0].Range.End) {
			summaries = summaries[1:]
		}
		for _, record := t.findSlot(cursor.key, hashKey(cursor.key)); record != noRecord; record = t.getPrevious(record) {
			switch next := t.getChange(record); {
			case next.Sequence.Compare(at) > 0:
			case next.kind == Creation:
				summaries[0].addKeys(1, len(cursor.key))
			case next.kind == Deletion:
				summaries[0].addKeys(-1, len(cursor.key))
			}
		}
	}
}

func (t *recentTable) addBounds(summaries []Summary, query *SummaryQuery) {
	keyRange := getSummarizedRange(summaries)
	var bounds Bounds
	t.visitChanges(query.At, query.IsCandidate, func(record recordOffset, version Version) {
		if !version.IsLive() {
			return
		}
		bounds.Min = t.decodeAttributes(version)
		if bounds.Max = bounds.Min; !query.IsCandidate(&bounds) {
			return
		}
		if key := t.getKey(record); keyRange.Contains(key) {
			summaryIndex := sort.Search(len(summaries), func(index int) bool { return keyspace.IsBeforeEnd(key, summaries[index].Range.End) })
			summaries[summaryIndex].Bounds.addBounds(&bounds)
		}
	})
}
