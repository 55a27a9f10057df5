package history

import (
	"slices"
	"sort"
	"sync"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/storage/mvcc"
)

// The newest blocks are evicted last while they take at most 1/recentShareDivisor
// of the cache, so that catch-up does not displace the events of current watchers.
const recentShareDivisor = 4

// cache holds blocks, and evicts the least recently used. Only pinned blocks make it exceed its limit.
type cache struct {
	mutex sync.RWMutex
	// blocks are disjoint and in ascending order. The last is the tail.
	blocks                []*block
	sizeBytes, limitBytes int64
	// tick counts the insertions.
	tick uint64
	// segments and ranges count towards limitBytes too.
	segments segmentCache
	ranges   rangeCache
}

// findBlockLocked returns the index of the block that contains sequence, or else of the next one.
func (c *cache) findBlockLocked(sequence mvcc.Sequence) int {
	return sort.Search(len(c.blocks)-1, func(i int) bool { return c.blocks[i].end.Compare(sequence) > 0 })
}

// pinBlock returns the block that contains sequence. If there is none, it returns the start of the next block.
func (c *cache) pinBlock(sequence mvcc.Sequence) (_ *block, gapEnd mvcc.Sequence) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.pinBlockLocked(sequence)
}

func (c *cache) pinBlockLocked(sequence mvcc.Sequence) (_ *block, gapEnd mvcc.Sequence) {
	b := c.blocks[c.findBlockLocked(sequence)]
	if invariants.Enabled {
		invariants.Assert(sequence.Compare(b.end) < 0, "sequence %s is not before the tail's end %s", sequence, b.end)
	}
	if b.first.Compare(sequence) > 0 {
		return nil, b.first
	}
	if b.lastUseTick.Load() != c.tick {
		b.lastUseTick.Store(c.tick)
	}
	b.pinCount.Add(1)
	return b, gapEnd
}

// insertBlock adds a new block with metadata, and returns the pinned block that contains
// its first event. Another loader may have inserted some of the events meanwhile.
func (c *cache) insertBlock(b *block, metadata blockMetadata) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	existing, gapEnd := c.pinBlockLocked(metadata.first)
	if existing != nil {
		return existing
	}
	if gapEnd.Compare(metadata.end) < 0 {
		metadata.setEnd(gapEnd)
	}
	c.insertLocked(c.findBlockLocked(metadata.first), b)
	c.updateBlockLocked(b, func() { b.setMetadataLocked(metadata) })
	return b
}

func (c *cache) insertLocked(index int, b *block) {
	c.tick++
	b.lastUseTick.Store(c.tick)
	c.blocks = slices.Insert(c.blocks, index, b)
}

// replaceTail completes tail, which is nil at first, and returns an empty one at first.
func (c *cache) replaceTail(tail *block, first mvcc.Sequence) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tail != nil && len(tail.events) > 0 {
		c.updateBlockLocked(tail, func() { tail.isTail = false })
		tail.unpin()
		tail = nil
	}
	if tail == nil {
		tail = newBlock(first)
		c.insertLocked(len(c.blocks), tail)
	}
	c.updateBlockLocked(tail, func() { tail.first, tail.end, tail.isTail = first, first, true })
	return tail
}

// updateBlock runs updateLocked under the mutexes of c and of b, which is pinned, and accounts for the block's new size.
func (c *cache) updateBlock(b *block, updateLocked func()) {
	if b.isRange {
		updateLocked()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateBlockLocked(b, updateLocked)
}

func (c *cache) updateBlockLocked(b *block, updateLocked func()) {
	b.mutex.Lock()
	updateLocked()
	c.sizeBytes -= b.sizeBytes
	b.sizeBytes = b.computeSizeBytesLocked()
	c.sizeBytes += b.sizeBytes
	b.mutex.Unlock()
	c.evictBlocksLocked()
}

// setLimit is a budget.ResizeFunc.
func (c *cache) setLimit(limitBytes int64) (usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes = limitBytes
	c.segments.setLimit(limitBytes / segmentShareDivisor)
	c.evictBlocksLocked()
	return c.getUsedBytesLocked()
}

func (c *cache) getLimitBytes() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.limitBytes
}

func (c *cache) getUsedBytesLocked() int64 {
	return c.sizeBytes + c.ranges.sizeBytes + c.segments.sizeBytes.Load()
}

func (c *cache) insertSegment(s *segment) {
	c.segments.insertSegment(s)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictBlocksLocked()
}

func (c *cache) evictBlocksLocked() {
	c.ranges.evictBlocks(c.limitBytes / rangeShareDivisor)
	for c.getUsedBytesLocked() > c.limitBytes {
		index := c.selectEvictionLocked()
		if index < 0 {
			break
		}
		evicted := c.blocks[index]
		c.blocks = slices.Delete(c.blocks, index, index+1)
		c.sizeBytes -= evicted.sizeBytes
		evicted.recycle()
	}
	if invariants.Enabled {
		c.checkInvariantsLocked()
	}
}

// selectEvictionLocked returns the index of the block to evict, or -1 if all are pinned.
func (c *cache) selectEvictionLocked() int {
	selectedIndex, isSelectedRecent := -1, true
	var newerBytes int64
	for index, b := range slices.Backward(c.blocks) {
		newerBytes += b.sizeBytes
		if b.pinCount.Load() == 0 && (isSelectedRecent || b.lastUseTick.Load() <= c.blocks[selectedIndex].lastUseTick.Load()) {
			selectedIndex, isSelectedRecent = index, newerBytes <= c.limitBytes/recentShareDivisor
		}
	}
	return selectedIndex
}

func (c *cache) checkInvariantsLocked() {
	var end mvcc.Sequence
	var sizeBytes int64
	for _, b := range c.blocks {
		invariants.Assert(b.first.Compare(end) >= 0 && b.pinCount.Load() >= 0, "block at %s with %d pins follows one that ends at %s", b.first, b.pinCount.Load(), end)
		end, sizeBytes = b.end, sizeBytes+b.sizeBytes
	}
	invariants.Assert(sizeBytes == c.sizeBytes, "blocks have %d bytes, but sizeBytes is %d", sizeBytes, c.sizeBytes)
}
