package history

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc"
)

// Segments take at most 1/segmentShareDivisor of the cache.
const segmentShareDivisor = 8

// segmentCache holds a reference to each of the newest segments.
type segmentCache struct {
	// sizeBytes changes under mutex.
	sizeBytes atomic.Int64

	// mutex protects the fields below. It is a leaf in the lock order.
	mutex sync.Mutex
	// segments has those of each selection in ascending order. They are disjoint.
	segments map[selection][]*segment
	// evictionQueue has all segments in the order of their insertion.
	evictionQueue []*segment
	limitBytes    int64
}

func findSegment(segments []*segment, revision mvcc.Revision) int {
	return sort.Search(len(segments), func(index int) bool { return segments[index].end > revision })
}

// acquireSegment returns a reference to the segment that contains revision. If there is none, it returns the start of the next one.
func (c *segmentCache) acquireSegment(selected selection, revision mvcc.Revision) (_ *segment, gapEnd mvcc.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	segments := c.segments[selected]
	switch index := findSegment(segments, revision); {
	case index == len(segments):
		return nil, math.MaxInt64
	case segments[index].first > revision:
		return nil, segments[index].first
	default:
		segments[index].referenceCount.Add(1)
		return segments[index], 0
	}
}

// recordEmptyGap extends the segment at gapEnd, if there is one, over the revisions from first on.
func (c *segmentCache) recordEmptyGap(selected selection, first, gapEnd mvcc.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	segments := c.segments[selected]
	if index := findSegment(segments, first); index < len(segments) && segments[index].first == gapEnd {
		segments[index].first = first
	}
}

// insertSegment requires that s lies in a gap.
func (c *segmentCache) insertSegment(s *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.segments == nil {
		c.segments = map[selection][]*segment{}
	}
	s.referenceCount.Add(1)
	segments := c.segments[s.selection]
	c.segments[s.selection], c.evictionQueue = slices.Insert(segments, findSegment(segments, s.first), s), append(c.evictionQueue, s)
	c.sizeBytes.Add(int64(s.getMemoryBytes()))
	c.evictSegmentsLocked()
}

func (c *segmentCache) setLimit(limitBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes = limitBytes
	c.evictSegmentsLocked()
}

func (c *segmentCache) evictSegmentsLocked() {
	for c.sizeBytes.Load() > c.limitBytes {
		evicted := c.evictionQueue[0]
		c.evictionQueue[0], c.evictionQueue = nil, c.evictionQueue[1:]
		if segments := c.segments[evicted.selection]; len(segments) == 1 {
			delete(c.segments, evicted.selection)
		} else {
			index := findSegment(segments, evicted.first)
			c.segments[evicted.selection] = slices.Delete(segments, index, index+1)
		}
		c.sizeBytes.Add(-int64(evicted.getMemoryBytes()))
		evicted.releaseReference()
	}
}
