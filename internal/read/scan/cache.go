package scan

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"levee.example/levee/internal/read/scan/sharing"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxPointCount limits the read points of one block.
	maxPointCount = 256
	// maxReadAheadCount is the number of blocks that a cursor requests, its current one included.
	maxReadAheadCount = 4
)

// The cache shares blocks between lists. Loads run on the scheduler's workers, and
// each serves the read points of all cursors that have the block ahead of them.
type cache struct {
	scanner        *Scanner
	blockSizeBytes int
	pageSizeBytes  int
	builders       sync.Pool

	loadContext context.Context
	cancelLoads context.CancelFunc
	loads       sync.WaitGroup

	// mutex protects the fields below, and all slots, loads and cursors. It is
	// never held during a read of the store.
	mutex sync.Mutex
	// slots is ordered by key, and their ranges are disjoint.
	slots      []*slot
	limitBytes int64
	// usedBytes is the size of the blocks in slots, and of those being filled.
	usedBytes                         int64
	queuedLoadCount, runningLoadCount int
	loadQueues                        loadQueues
	runningSlots                      map[*slot]struct{}
	// startedLoadCount is the logical clock of the deadlines.
	startedLoadCount int64
	loadTurns        loadTurns
	// wasLastLoadShort allows a rankExchange.
	wasLastLoadShort bool
	// throttledCounts has the number of lists of each cohort that wait for the send rate, if that is
	// positive. deadlineTimer starts the loads that they defer.
	throttledCounts map[int64]int
	deadlineTimer   *time.Timer
	cohorts         sharing.Cohorts
	// cursors holds the lists that make progress.
	cursors map[*cursor]struct{}
	// hints holds the positions of paginated lists between two pages.
	hints   map[hintID]*hint
	sizeMap sizeMap
	plans   planCache
	// accessCount is a logical clock for slot.lastAccess.
	accessCount uint64
}

// A slot is a key range with a block, a load, or both.
type slot struct {
	// keyRange is only a start key, which the slot covers, until isPlanned.
	keyRange  mvcc.KeyRange
	isPlanned bool
	// block covers at least keyRange.
	block      *block
	load       *load
	lastAccess uint64
}

func (s *slot) containsKey(key []byte) bool {
	if s.isPlanned {
		return s.keyRange.Contains(key)
	}
	return bytes.Equal(key, s.keyRange.Start)
}

// isAbsorbable reports whether the load of a preceding slot may take over the key of s.
// Otherwise lists at nearby keys would divide a block into many small loads.
func (s *slot) isAbsorbable() bool { return !s.isPlanned && !s.load.isStarted }

// isAheadOf reports whether a list with the remaining range has yet to read from s.
func (s *slot) isAheadOf(remaining mvcc.KeyRange) bool {
	return (bytes.Compare(remaining.Start, s.keyRange.Start) <= 0 || s.containsKey(remaining.Start)) && mvcc.IsBeforeEnd(s.keyRange.Start, remaining.End)
}

func newCache(scanner *Scanner, blockSizeBytes, pageSizeBytes int) *cache {
	c := &cache{
		scanner: scanner, blockSizeBytes: blockSizeBytes, pageSizeBytes: pageSizeBytes,
		cursors: map[*cursor]struct{}{}, hints: map[hintID]*hint{}, loadTurns: newLoadTurns(), throttledCounts: map[int64]int{},
		loadQueues: loadQueues{}, runningSlots: map[*slot]struct{}{},
	}
	c.deadlineTimer = time.AfterFunc(math.MaxInt64, c.startLoads)
	c.builders.New = func() any { return &blockBuilder{previousIndexes: map[mvcc.Sequence]int{}} }
	c.loadContext, c.cancelLoads = context.WithCancel(context.Background())
	return c
}

// setLimit evicts what exceeds limitBytes, and returns the size of the rest.
func (c *cache) setLimit(limitBytes int64) (usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes, c.sizeMap.limitBytes = limitBytes-limitBytes/metadataShare-limitBytes/planShare, limitBytes/metadataShare/2
	c.plans.setLimit(limitBytes / planShare)
	if c.usedBytes > c.limitBytes {
		c.evictLocked()
	}
	return c.usedBytes + c.plans.usedBytes + c.sizeMap.usedBytes + int64(len(c.hints))*hintSizeBytes
}

func (c *cache) close() {
	c.mutex.Lock()
	c.cancelLoads()
	c.deadlineTimer.Stop()
	c.startLoadsLocked()
	c.mutex.Unlock()
	c.loads.Wait()
}

// findSlotLocked returns the slot that contains key, or nil, and the index of the first slot that starts after key.
func (c *cache) findSlotLocked(key []byte) (found *slot, nextIndex int) {
	nextIndex = sort.Search(len(c.slots), func(index int) bool { return bytes.Compare(c.slots[index].keyRange.Start, key) > 0 })
	if nextIndex > 0 && c.slots[nextIndex-1].containsKey(key) {
		return c.slots[nextIndex-1], nextIndex
	}
	return nil, nextIndex
}

// getCachedBlock returns a block that contains key and serves point, or nil. Only its entries may be read.
func (c *cache) getCachedBlock(key []byte, point mvcc.Sequence) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found, _ := c.findSlotLocked(key); found != nil && found.block.hasPoint(point) {
		return found.block
	}
	return nil
}

// requestSlotLocked returns the slot of key. It has a block that serves the requester, or a load.
func (c *cache) requestSlotLocked(key []byte, requester *cursor) (*slot, error) {
	if c.loadContext.Err() != nil {
		return nil, mvcc.ErrClosed
	}
	target, nextIndex := c.findSlotLocked(key)
	if target == nil {
		target = &slot{keyRange: mvcc.KeyRange{Start: bytes.Clone(key)}}
		c.slots = slices.Insert(c.slots, nextIndex, target)
	}
	if target.block.servesCursor(requester) {
		return target, nil
	}
	switch {
	case target.load == nil:
		c.queueLoadLocked(target, requester)
	case !slices.Contains(target.load.requesters, requester):
		c.addRequesterLocked(target, requester)
	default:
		return target, nil
	}
	c.startLoadsLocked()
	return target, nil
}

// computeReadAheadLocked returns the size of the blocks for sharerCount lists, and how many of them each requests.
// A block of one chunk goes from its load straight into a piece, so it needs no room in the cache.
func (c *cache) computeReadAheadLocked(sharerCount int, priority fairqueue.Priority) (blockSizeBytes, blockCount int) {
	sizeBytes := int(sharing.ComputeReadAheadBytes(c.limitBytes, sharerCount, c.countCompetitorsLocked(priority)))
	chunkSizeBytes := c.scanner.chunkSizeBytes
	blockSizeBytes = min(max(sizeBytes/chunkSizeBytes, 1)*chunkSizeBytes, c.blockSizeBytes)
	return blockSizeBytes, min(sizeBytes/blockSizeBytes+1, maxReadAheadCount)
}

// countCompetitorsLocked returns the number of lists with which one of priority divides the cache. A high priority ignores the others.
func (c *cache) countCompetitorsLocked(priority fairqueue.Priority) (listCount int) {
	if priority != fairqueue.High {
		return len(c.cursors)
	}
	for reader := range c.cursors {
		if reader.position.priority == priority {
			listCount++
		}
	}
	return listCount
}

// readAheadLocked requests the next blocks of a cursor. It stops at a slot whose
// end is unknown, and continues when that load has read the index.
func (c *cache) readAheadLocked(reader *cursor) {
	if _, isActive := c.cursors[reader]; !isActive {
		return
	}
	_, blockCount := c.computeReadAheadLocked(reader.sharerCount, reader.position.priority)
	key := reader.position.remaining.Start
	for range blockCount {
		target, err := c.requestSlotLocked(key, reader)
		if err != nil || !target.isPlanned || mvcc.CompareEnds(target.keyRange.End, reader.readAheadEnd) >= 0 {
			return
		}
		key = target.keyRange.End
	}
}

// acquireBlock moves the cursor to key, and returns a reference to a block that contains key and serves the cursor.
func (c *cache) acquireBlock(ctx context.Context, reader *cursor, key []byte) (*block, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader.position.remaining.Start = append(reader.position.remaining.Start[:0], key...)
	reader.position.encoding = reader.encoding
	_, isActive := c.cursors[reader]
	c.cursors[reader] = struct{}{}
	for {
		target, err := c.requestSlotLocked(key, reader)
		if err != nil {
			return nil, err
		}
		c.accessCount++
		target.lastAccess = c.accessCount
		if target.block.servesCursor(reader) {
			acquired := target.block.addReference()
			if !isActive || !bytes.Equal(reader.slotStart, target.keyRange.Start) {
				reader.slotStart = target.keyRange.Start
				c.readAheadLocked(reader)
			}
			return acquired, nil
		}
		pending := target.load
		c.readAheadLocked(reader)
		if err := c.waitForLoadLocked(ctx, pending); err != nil {
			return nil, err
		}
		if pending.block.servesCursor(reader) && pending.block.keyRange.Contains(key) {
			return pending.block, nil
		}
		pending.block.removeReference()
		if pending.err != nil && pending.requesters[0].point == reader.point {
			return nil, pending.err
		}
	}
}

// waitForLoadLocked releases the mutex while it waits. On success the caller owns a
// reference to pending.block, so an eviction cannot take the block from its waiters.
func (c *cache) waitForLoadLocked(ctx context.Context, pending *load) error {
	pending.waiterCount++
	c.mutex.Unlock()
	select {
	case <-pending.done:
	case <-ctx.Done():
	}
	c.mutex.Lock()
	select {
	case <-pending.done:
		return nil
	default:
		pending.waiterCount--
		return ctx.Err()
	}
}

func (c *cache) dropBlockLocked(target *slot) {
	if target.block != nil {
		c.addUsedBytesLocked(-target.block.getMemoryBytes())
		target.block.removeReference()
		target.block = nil
	}
}

func (c *cache) addUsedBytesLocked(deltaBytes int64) {
	c.usedBytes += deltaBytes
	c.scanner.metrics.cacheBytes.Set(float64(c.usedBytes))
}
