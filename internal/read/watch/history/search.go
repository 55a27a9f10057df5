package history

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/storage/mvcc"
)

// Sorting a block by key costs about as much as this many linear scans of it.
const scanCountBeforeSort = 16

// Filter selects events and their fields.
type Filter struct {
	// The previous values of the events of CompactedRevision count as compacted, even while the store has them.
	CompactedRevision                         mvcc.Revision
	OmitsPuts, OmitsDeletes, IncludesPrevious bool
}

func (f *Filter) passesFilter(event *mvcc.Event) bool {
	return event.IsDelete && !f.OmitsDeletes || !event.IsDelete && !f.OmitsPuts
}

// Query selects the events in [From, Last] that have a key in Keys and pass the Filter.
type Query struct {
	Keys *mvcc.KeyRange
	Filter
	From, Last mvcc.Sequence
}

// IsEmpty reports whether From has passed Last.
func (q *Query) IsEmpty() bool { return q.From.Compare(q.Last) > 0 }

// keyOrder is the order of a block's events by key.
type keyOrder struct {
	// indexes holds the sorted indexes of the events, and ranks is its inverse.
	indexes, ranks []uint16
}

// visitEventsLocked calls visit, in order, with the index of each of the block's events that
// query selects. It returns the sequence of the event for which visit returned false, if any.
// Otherwise it returns the block's getEndFor or the end of the query, whichever is lower.
func (b *block) visitEventsLocked(query *Query, visit func(index int) bool) (next mvcc.Sequence, isStopped bool) {
	next = query.Last.GetSuccessor()
	if end := b.getEndFor(query.Keys); end.Compare(next) < 0 {
		next = end
	}
	stopsAt := func(index int) bool {
		event := &b.events[index]
		if !query.passesFilter(event) || visit(index) {
			return false
		}
		next, isStopped = event.Version.Sequence, true
		return true
	}
	startIndex, endIndex := b.findEvent(query.From), b.findEvent(next)
	order := b.keyOrder.Load()
	if order == nil {
		index := startIndex
		for index < endIndex && (!query.Keys.Contains(b.events[index].Version.Key) || !stopsAt(index)) {
			index++
		}
		b.recordScanLocked(index - startIndex)
		return next, isStopped
	}
	firstRank, rankCount := order.findKeyRange(b.events, query.Keys)
	for index := startIndex; index < endIndex && rankCount > 0; index++ {
		// A lower rank wraps around to a large difference.
		if order.ranks[index]-firstRank < rankCount && stopsAt(index) {
			break
		}
	}
	return next, isStopped
}

// findKeyRange returns the ranks of the events in keys.
func (o *keyOrder) findKeyRange(events []mvcc.Event, keys *mvcc.KeyRange) (firstRank, rankCount uint16) {
	getKey := func(rank int) []byte { return events[o.indexes[rank]].Version.Key }
	first := sort.Search(len(o.indexes), func(rank int) bool { return bytes.Compare(getKey(rank), keys.Start) >= 0 })
	isAfterRange := func(offset int) bool { return !mvcc.IsBeforeEnd(getKey(first+offset), keys.End) }
	// Most blocks have no event of a narrow range, which saves the second search.
	if first == len(o.indexes) || isAfterRange(0) {
		return 0, 0
	}
	return uint16(first), uint16(sort.Search(len(o.indexes)-first, isAfterRange))
}

// recordScanLocked sorts a complete block once linear scans have cost as much as sorting it.
func (b *block) recordScanLocked(eventCount int) {
	if b.isTail {
		return
	}
	threshold := int64(scanCountBeforeSort * len(b.events))
	if total := b.scannedEventCount.Add(int64(eventCount)); total < threshold || total-int64(eventCount) >= threshold {
		return
	}
	order := &keyOrder{indexes: make([]uint16, len(b.events)), ranks: make([]uint16, len(b.events))}
	for index := range order.indexes {
		order.indexes[index] = uint16(index)
	}
	slices.SortFunc(order.indexes, func(i, j uint16) int { return bytes.Compare(b.events[i].Version.Key, b.events[j].Version.Key) })
	for rank, index := range order.indexes {
		order.ranks[index] = uint16(rank)
	}
	b.keyOrder.Store(order)
}
