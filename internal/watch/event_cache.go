package watch

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

const (
	// minimumBlockCount is the number of blocks into which a small cache is divided.
	minimumBlockCount = 32
	// maxBlocksPerVisit bounds the work for one watcher before its stream serves the next.
	maxBlocksPerVisit = 8
)

// errNotCached means that the caller must request a load and try again.
var errNotCached = errors.New("events are not cached")

// eventCache holds the metadata of events, without values, in blocks. The
// dispatcher appends the newest events to the ring. For older ones, a single
// loader reads blocks from the store, and all watchers share them. No reader can
// keep a block in the cache.
type eventCache struct {
	store           Store
	pacer           *budget.Pacer
	metrics         *metrics
	limitBytes      int64
	blockEventCount int
	loaderWakeup    wait.Signal
	// wokenStreams belongs to the loader.
	wokenStreams []wokenStream

	// requestMutex protects the next three fields. It precedes mutex in the lock order.
	requestMutex sync.Mutex
	requests     map[*stream]loadRequest
	requestCount uint64
	// readAhead is served when there is no other request, or is zero.
	readAhead loadRequest

	// mutex protects the fields below.
	mutex sync.RWMutex
	// tail is the ring's newest block. Only the dispatcher changes it and its contents.
	tail *eventBlock
	// blocks are complete, disjoint, in ascending order, and before tail.
	blocks []*eventBlock
	// sizeBytes is the size of blocks.
	sizeBytes int64
	// spare is an evicted block whose buffers the next block reuses.
	spare *eventBlock
	// tick counts the insertions into blocks.
	tick uint64
	// insertedBytes is the size of the insertions since the last beginLoad, those of the ring included.
	insertedBytes int64
	// Events up to reclaimedRevision that are not in blocks no longer exist.
	reclaimedRevision mvcc.Revision
}

func newEventCache(store Store, pacer *budget.Pacer, metrics *metrics, sizeBytes int64, first mvcc.Sequence) *eventCache {
	eventCount := min(max(int(sizeBytes/minimumBlockCount)/blockBytesPerEvent, 1), maxBlockEventCount)
	cache := &eventCache{
		store: store, pacer: pacer, metrics: metrics,
		// The tail, the spare and the block being loaded are not in blocks.
		limitBytes:      sizeBytes - int64(3*eventCount*blockBytesPerEvent),
		blockEventCount: eventCount,
		loaderWakeup:    wait.NewSignal(),
		requests:        map[*stream]loadRequest{},
	}
	cache.tail = cache.newBlockLocked(first)
	return cache
}

func (c *eventCache) newBlockLocked(first mvcc.Sequence) *eventBlock {
	contents := blockContents{first: first, end: first}
	if c.spare != nil {
		contents.events, contents.keys = c.spare.events[:0], c.spare.keys[:0]
		c.spare = nil
	} else {
		contents.events, contents.keys = make([]mvcc.Event, 0, c.blockEventCount), make([]byte, 0, c.blockEventCount*blockKeyBytesPerEvent)
	}
	return &eventBlock{blockContents: contents}
}

// findBlockLocked returns the index of the first block that ends after sequence.
func (c *eventCache) findBlockLocked(sequence mvcc.Sequence) int {
	return sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].end.Compare(sequence) > 0 })
}

// getBlockFromLocked returns the block that contains sequence, or else the next one.
func (c *eventCache) getBlockFromLocked(sequence mvcc.Sequence) *eventBlock {
	if index := c.findBlockLocked(sequence); index < len(c.blocks) {
		return c.blocks[index]
	}
	return c.tail
}

func (c *eventCache) isCachedLocked(sequence mvcc.Sequence) bool {
	return c.getBlockFromLocked(sequence).first.Compare(sequence) <= 0
}

// insertLocked adds a complete block and evicts the least recently used ones.
// The newest quarter is exempt, so catch-up does not displace the ring.
func (c *eventCache) insertLocked(block *eventBlock) {
	c.sizeBytes += block.getSizeBytes()
	c.insertedBytes += block.getSizeBytes()
	for c.sizeBytes > c.limitBytes && len(c.blocks) > 0 {
		oldestIndex := 0
		for i, candidate := range c.blocks[:len(c.blocks)-len(c.blocks)/4] {
			if candidate.lastUseTick.Load() < c.blocks[oldestIndex].lastUseTick.Load() {
				oldestIndex = i
			}
		}
		evicted := c.blocks[oldestIndex]
		c.blocks = slices.Delete(c.blocks, oldestIndex, oldestIndex+1)
		c.sizeBytes -= evicted.getSizeBytes()
		if evicted.readerCount.Load() == 0 && cap(evicted.keys) == c.blockEventCount*blockKeyBytesPerEvent {
			c.spare = evicted
		}
	}
	c.tick++
	block.lastUseTick.Store(c.tick)
	c.blocks = slices.Insert(c.blocks, c.findBlockLocked(block.first), block)
}

// getRingEnd returns the sequence after the ring's newest event. Only the dispatcher calls it.
func (c *eventCache) getRingEnd() mvcc.Sequence { return c.tail.end }

// restartRing continues the ring at first, in an empty block. Only the dispatcher calls it.
func (c *eventCache) restartRing(first mvcc.Sequence) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.tail.events) == 0 {
		c.tail.first, c.tail.end = first, first
		return
	}
	full := c.tail
	c.tail = c.newBlockLocked(first)
	c.insertLocked(full)
}

// extendRing appends at most one block of events, up to revision through, and
// returns them. They are valid until the next call. Only the dispatcher calls it.
func (c *eventCache) extendRing(through mvcc.Revision) ([]mvcc.Event, error) {
	previousCount := len(c.tail.events)
	contents, err := c.tail.readEvents(c.store, mvcc.Sequence{Revision: through + 1})
	if err != nil {
		return nil, err
	}
	if len(contents.events) == previousCount && contents.end.Revision <= through {
		c.restartRing(c.tail.end)
		return c.extendRing(through)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tail.blockContents = contents
	return contents.events[previousCount:], nil
}

// acquireBlock returns the block that contains sequence, which must be before
// the ring's end. The caller decrements its readerCount.
func (c *eventCache) acquireBlock(sequence mvcc.Sequence) (blockView, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	block := c.getBlockFromLocked(sequence)
	if block.first.Compare(sequence) > 0 {
		if sequence.Revision <= c.reclaimedRevision {
			return blockView{}, mvcc.ErrCompacted
		}
		return blockView{}, errNotCached
	}
	if block.lastUseTick.Load() != c.tick {
		block.lastUseTick.Store(c.tick)
	}
	block.readerCount.Add(1)
	return blockView{blockContents: block.blockContents, block: block, isComplete: block != c.tail}, nil
}

// visitResult describes where visitEvents stopped.
type visitResult struct {
	// next is the first sequence that was not consumed.
	next mvcc.Sequence
	// isHistorical reports that some of the events were older than the ring.
	isHistorical bool
}

// visitEvents calls visit, in order, for the cached events of w in [from, last].
// visit must not block, and returns false to leave its event unconsumed and stop.
// The visit may also stop earlier. If from itself is not cached, the error is
// errNotCached or mvcc.ErrCompacted.
func (c *eventCache) visitEvents(w *watcher, from, last mvcc.Sequence, visit func(*mvcc.Event) bool) (visitResult, error) {
	result, end := visitResult{next: from}, last.GetSuccessor()
	for i := 0; i < maxBlocksPerVisit && result.next != end; i++ {
		view, err := c.acquireBlock(result.next)
		if err != nil {
			if i == 0 {
				return result, err
			}
			break
		}
		result.isHistorical = result.isHistorical || view.block.isHistorical
		unconsumed := view.visitEvents(w.group.keyRange, result.next, end, func(event *mvcc.Event) bool {
			return !w.passesFilters(event) || visit(event)
		})
		switch {
		case unconsumed != nil:
			result.next = unconsumed.Version.Sequence
		case view.end.Compare(end) < 0:
			result.next = view.end
		default:
			result.next = end
		}
		view.block.readerCount.Add(-1)
		if unconsumed != nil {
			break
		}
	}
	return result, nil
}
