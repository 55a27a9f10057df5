package history

import "slices"

const (
	// Range blocks take at most 1/rangeShareDivisor of the cache.
	rangeShareDivisor = 4
	// rangeOverheadBytes is the memory of a range block's entries in a rangeCache, and of the watcher group that its selection retains.
	rangeOverheadBytes = 512
)

// rangeCache holds the range blocks. Such a block has only the events of one selection, and every part that the
// selection needs is encoded or compacted. So it is immutable, and no read of it misses. cache.mutex protects a rangeCache.
type rangeCache struct {
	// blocks has those of each selection, oldest first. They can overlap.
	blocks map[selection][]*block
	// evictionQueue has all blocks in the order of their insertion.
	evictionQueue []rangeEntry
	// sizeBytes includes the large blocks that are being built.
	sizeBytes int64
}

type rangeEntry struct {
	selection selection
	block     *block
}

// getRangeSelection omits CompactedRevision, which reads apply.
func (q *Query) getRangeSelection() selection {
	selected := selection{keys: q.Keys, filter: q.Filter}
	selected.filter.CompactedRevision = 0
	return selected
}

// pinBlock returns a block of the selection of query that contains its From, or nil.
func (r *rangeCache) pinBlock(query *Query) *block {
	if len(r.evictionQueue) == 0 {
		return nil
	}
	for _, b := range slices.Backward(r.blocks[query.getRangeSelection()]) {
		if b.containsSequence(query.From) {
			b.pinCount.Add(1)
			return b
		}
	}
	return nil
}

func (c *cache) pinRangeBlock(query *Query) *block {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.ranges.pinBlock(query)
}

// pinQueryBlock returns a block of either kind that has the events of query at its From, or nil.
func (c *cache) pinQueryBlock(query *Query) *block {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	b := c.ranges.pinBlock(query)
	if b == nil {
		b, _ = c.pinBlockLocked(query.From)
	}
	return b
}

// chargeRangeBytes accounts for a block that is being built, or with a negative addedBytes for its end.
func (c *cache) chargeRangeBytes(addedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ranges.sizeBytes += int64(addedBytes)
	c.evictBlocksLocked()
}

// insertRangeBlock adds b, which is pinned and complete.
func (c *cache) insertRangeBlock(selected selection, b *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.ranges
	if r.blocks == nil {
		r.blocks = map[selection][]*block{}
	}
	b.sizeBytes = b.computeSizeBytesLocked() + int64(rangeOverheadBytes+len(selected.keys.Start)+len(selected.keys.End))
	r.blocks[selected], r.evictionQueue, r.sizeBytes = append(r.blocks[selected], b), append(r.evictionQueue, rangeEntry{selected, b}), r.sizeBytes+b.sizeBytes
	c.evictBlocksLocked()
}

// evictBlocks evicts the oldest blocks that are not pinned, down to limitBytes.
func (r *rangeCache) evictBlocks(limitBytes int64) {
	for index := 0; r.sizeBytes > limitBytes && index < len(r.evictionQueue); {
		if r.evictionQueue[index].block.pinCount.Load() > 0 {
			index++
		} else {
			r.evictBlock(index)
		}
	}
}

func (r *rangeCache) evictBlock(index int) {
	evicted := r.evictionQueue[index]
	// The entries before index are few, so they move instead of those after it.
	copy(r.evictionQueue[1:], r.evictionQueue[:index])
	r.evictionQueue[0], r.evictionQueue = rangeEntry{}, r.evictionQueue[1:]
	if remaining := slices.DeleteFunc(r.blocks[evicted.selection], func(b *block) bool { return b == evicted.block }); len(remaining) > 0 {
		r.blocks[evicted.selection] = remaining
	} else {
		delete(r.blocks, evicted.selection)
	}
	if r.sizeBytes -= evicted.block.sizeBytes; len(r.evictionQueue) == 0 {
		r.blocks, r.evictionQueue = nil, nil
	}
	evicted.block.recycle()
}
