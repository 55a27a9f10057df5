package history

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"levee.example/levee/internal/mvcc"
)

// Sorting a block by key costs about as much as this many linear scans of it.
const scanCountBeforeSort = 16

// Filter selects events and their fields.
type Filter struct {
	// The previous values of the events of CompactedRevision count as compacted, even while the store has them.
	CompactedRevision                         mvcc.Revision
	OmitsPuts, OmitsDeletes, IncludesPrevious bool
}

// Query selects the events in [From, Last] that have a key in Keys and pass the Filter.
type Query struct {
	Keys *mvcc.KeyRange
	Filter
	From, Last mvcc.Sequence
}

// IsEmpty reports whether From has passed Last.
func (q *Query) IsEmpty() bool { return q.From.Compare(q.Last) > 0 }

// bitmap is a set of indexes of a block's events or parts.
type bitmap [maxBlockEventCount * partsPerEvent / 64]uint64

func (m *bitmap) addIndex(index int) { m[index/64] |= 1 << (index % 64) }

// getIndexes yields the indexes in ascending order.
func (m *bitmap) getIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range m {
			for ; word != 0; word &= word - 1 {
				if !yield(wordIndex*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// visitEventsLocked calls visit, in order, with the index of each of the block's events that
// query selects. It returns the sequence of the event for which visit returned false, if any.
// Otherwise it returns the end of the block or of the query, whichever is lower.
func (b *block) visitEventsLocked(query *Query, visit func(index int) bool) (next mvcc.Sequence, isStopped bool) {
	if next = query.Last.GetSuccessor(); b.end.Compare(next) < 0 {
		next = b.end
	}
	stopsAt := func(index int) bool {
		event := &b.events[index]
		if event.IsDelete && query.OmitsDeletes || !event.IsDelete && query.OmitsPuts || visit(index) {
			return false
		}
		next, isStopped = event.Version.Sequence, true
		return true
	}
	startIndex, endIndex := b.findEvent(query.From), b.findEvent(next)
	switch matches, isSelective := b.findKeyRangeLocked(query.Keys, (endIndex-startIndex)/8); {
	case !isSelective:
		index := startIndex
		for index < endIndex && (!query.Keys.Contains(b.events[index].Version.Key) || !stopsAt(index)) {
			index++
		}
		b.recordScanLocked(index - startIndex)
	case len(matches) > 0:
		var matched bitmap
		for _, index := range matches {
			matched.addIndex(int(index))
		}
		for index := range matched.getIndexes() {
			if index >= endIndex || index >= startIndex && stopsAt(index) {
				break
			}
		}
	}
	return next, isStopped
}

// findKeyRangeLocked returns the indexes of the events in keys, if the block is sorted and they are at most maxCount.
func (b *block) findKeyRangeLocked(keys *mvcc.KeyRange, maxCount int) (matches []uint16, isSelective bool) {
	keyOrder := b.keyOrder.Load()
	if keyOrder == nil {
		return nil, false
	}
	findKey := func(key []byte) int {
		return sort.Search(len(matches), func(i int) bool { return bytes.Compare(b.events[matches[i]].Version.Key, key) >= 0 })
	}
	matches = *keyOrder
	matches = matches[findKey(keys.Start):]
	// Most blocks have no event of a narrow range, which saves the second search.
	if len(matches) == 0 || !mvcc.IsBeforeEnd(b.events[matches[0]].Version.Key, keys.End) {
		return nil, true
	}
	if keys.End != nil {
		matches = matches[:findKey(keys.End)]
	}
	return matches, len(matches) <= maxCount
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
	keyOrder := make([]uint16, len(b.events))
	for i := range keyOrder {
		keyOrder[i] = uint16(i)
	}
	slices.SortFunc(keyOrder, func(i, j uint16) int { return bytes.Compare(b.events[i].Version.Key, b.events[j].Version.Key) })
	b.keyOrder.Store(&keyOrder)
}
