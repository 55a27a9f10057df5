package watch

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"levee.example/levee/internal/mvcc"
)

const (
	// maxBlockEventCount keeps an event's index within a uint16.
	maxBlockEventCount = 4096
	// blockKeyBytesPerEvent sizes a block's key buffer. Longer keys fill a block earlier.
	blockKeyBytesPerEvent = 64
	eventSizeBytes        = int(unsafe.Sizeof(mvcc.Event{}))
	blockBytesPerEvent    = eventSizeBytes + blockKeyBytesPerEvent + int(unsafe.Sizeof(uint16(0)))
	// Sorting a block by key costs about as much as this many linear scans of it.
	scanCountBeforeSort = 16
)

// blockContents is the metadata of every event in [first, end). Its slices only
// grow, within their capacity, so a copy stays valid while the block is extended.
type blockContents struct {
	first, end mvcc.Sequence
	events     []mvcc.Event
	// keys holds the bytes of the events' keys.
	keys []byte
}

// eventBlock is the unit of the eventCache, whose mutex protects its plain fields.
type eventBlock struct {
	blockContents
	// isHistorical marks a block that was loaded for catch-up, and not by the dispatcher.
	isHistorical bool

	// lastUseTick is eventCache.tick at the last read.
	lastUseTick atomic.Uint64
	// readerCount increases only under the cache's mutex. A block with readers is not reused.
	readerCount atomic.Int32
	// scannedEventCount decides when keyOrder is built.
	scannedEventCount atomic.Int64
	// keyOrder holds the indexes of a complete block's events, sorted by key.
	keyOrder atomic.Pointer[[]uint16]
}

func (c *blockContents) getSizeBytes() int64 {
	return int64(cap(c.events)*(blockBytesPerEvent-blockKeyBytesPerEvent) + cap(c.keys))
}

// readEvents returns c extended towards end, as far as its capacity allows. An
// empty block always accepts one event.
func (c blockContents) readEvents(store Store, end mvcc.Sequence) (blockContents, error) {
	err := store.VisitEvents(c.end, end.GetPredecessor().Revision, func(event *mvcc.Event) bool {
		version := &event.Version
		if version.Sequence.Compare(end) >= 0 {
			return false
		}
		if len(c.events) == cap(c.events) || len(c.events) > 0 && len(c.keys)+len(version.Key) > cap(c.keys) {
			end = version.Sequence
			return false
		}
		c.events, c.keys = appendEvent(c.events, c.keys, event)
		return true
	})
	c.end = end
	return c, err
}

// appendEvent appends a copy of event to events, and its key to keys.
func appendEvent(events []mvcc.Event, keys []byte, event *mvcc.Event) ([]mvcc.Event, []byte) {
	keys = append(keys, event.Version.Key...)
	events = append(events, *event)
	clone := &events[len(events)-1]
	clone.Version.Key = keys[len(keys)-len(event.Version.Key):]
	clone.Previous.Key = clone.Version.Key
	return events, keys
}

// findEvent returns the index of the first event at or after sequence.
func (c *blockContents) findEvent(sequence mvcc.Sequence) int {
	switch {
	case sequence.Compare(c.first) <= 0:
		return 0
	case sequence.Compare(c.end) >= 0:
		return len(c.events)
	}
	return sort.Search(len(c.events), func(i int) bool { return c.events[i].Version.Sequence.Compare(sequence) >= 0 })
}

// blockView is a reader's reference to a block.
type blockView struct {
	blockContents
	block *eventBlock
	// isComplete is false for the ring's newest block, which still grows.
	isComplete bool
}

// visitEvents calls visit, in order, for the events of [from, end) with a key
// in keyRange. It returns the event for which visit returned false, if any.
func (v *blockView) visitEvents(keyRange mvcc.KeyRange, from, end mvcc.Sequence, visit func(*mvcc.Event) bool) *mvcc.Event {
	startIndex, endIndex := v.findEvent(from), v.findEvent(end)
	if matches, isSelective := v.findKeyRange(keyRange, (endIndex-startIndex)/2); isSelective {
		if len(matches) == 0 {
			return nil
		}
		var bitmap [maxBlockEventCount / 64]uint64
		for _, index := range matches {
			bitmap[index/64] |= 1 << (index % 64)
		}
		for wordIndex, word := range bitmap {
			for ; word != 0; word &= word - 1 {
				index := wordIndex*64 + bits.TrailingZeros64(word)
				if index >= startIndex && index < endIndex && !visit(&v.events[index]) {
					return &v.events[index]
				}
			}
		}
		return nil
	}
	for index := startIndex; index < endIndex; index++ {
		if event := &v.events[index]; keyRange.Contains(event.Version.Key) && !visit(event) {
			v.recordScan(index - startIndex)
			return event
		}
	}
	v.recordScan(endIndex - startIndex)
	return nil
}

// findKeyRange returns the indexes of the events in keyRange, if the block is
// sorted and they are fewer than maxCount.
func (v *blockView) findKeyRange(keyRange mvcc.KeyRange, maxCount int) (matches []uint16, isSelective bool) {
	keyOrder := v.block.keyOrder.Load()
	if keyOrder == nil || !v.isComplete {
		return nil, false
	}
	findKey := func(key []byte) int {
		return sort.Search(len(matches), func(i int) bool { return bytes.Compare(v.events[matches[i]].Version.Key, key) >= 0 })
	}
	matches = *keyOrder
	matches = matches[findKey(keyRange.Start):]
	// Most blocks have no event of a narrow range, which saves the second search.
	if len(matches) == 0 || !mvcc.IsBeforeEnd(v.events[matches[0]].Version.Key, keyRange.End) {
		return nil, true
	}
	if keyRange.End != nil {
		matches = matches[:findKey(keyRange.End)]
	}
	return matches, len(matches) < maxCount
}

// recordScan sorts the block once linear scans have cost as much as sorting it.
func (v *blockView) recordScan(eventCount int) {
	if !v.isComplete {
		return
	}
	threshold := int64(scanCountBeforeSort * len(v.events))
	if total := v.block.scannedEventCount.Add(int64(eventCount)); total < threshold || total-int64(eventCount) >= threshold {
		return
	}
	keyOrder := make([]uint16, len(v.events))
	for i := range keyOrder {
		keyOrder[i] = uint16(i)
	}
	slices.SortFunc(keyOrder, func(a, b uint16) int { return bytes.Compare(v.events[a].Version.Key, v.events[b].Version.Key) })
	v.block.keyOrder.Store(&keyOrder)
}
