package scan

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// planShare is the inverse of the fraction of the cache that holds plans.
	planShare = 64
	// blocksPerPlan makes one plan cover a typical page.
	blocksPerPlan = 2
)

// A planCache holds plans, which are blocks that have entries but no data. A page needs its length before
// its blocks are requested. Without plans, each list that arrives before a load ends would walk the same index rows.
type planCache struct {
	limitBytes, usedBytes int64
	// byKey is ordered by start key, without duplicates. byAge holds the same plans, the oldest first.
	byKey, byAge []*block
}

// findIndexAfter returns the index in byKey of the first plan that starts after key.
func (c *planCache) findIndexAfter(key []byte) int {
	return sort.Search(len(c.byKey), func(index int) bool { return bytes.Compare(c.byKey[index].keyRange.Start, key) > 0 })
}

// findPlan returns a plan that contains key and has point, or nil.
func (c *planCache) findPlan(key []byte, point mvcc.Sequence) *block {
	if index := c.findIndexAfter(key) - 1; index >= 0 && c.byKey[index].keyRange.Contains(key) && c.byKey[index].hasPoint(point) {
		return c.byKey[index]
	}
	return nil
}

// findUnplannedEnd returns the start of the first plan inside keyRange that has point, or else keyRange.End.
func (c *planCache) findUnplannedEnd(keyRange mvcc.KeyRange, point mvcc.Sequence) []byte {
	for _, later := range c.byKey[c.findIndexAfter(keyRange.Start):] {
		if !keyRange.Contains(later.keyRange.Start) {
			break
		}
		if later.hasPoint(point) {
			return later.keyRange.Start
		}
	}
	return keyRange.End
}

// addPlan replaces the plans that start inside added.
func (c *planCache) addPlan(added *block) {
	index := c.findIndexAfter(added.keyRange.Start)
	if index > 0 && added.keyRange.Contains(c.byKey[index-1].keyRange.Start) {
		index--
	}
	for index < len(c.byKey) && added.keyRange.Contains(c.byKey[index].keyRange.Start) {
		c.removePlan(index)
	}
	c.byKey, c.byAge = slices.Insert(c.byKey, index, added), append(c.byAge, added)
	c.usedBytes += added.getMemoryBytes()
	c.setLimit(c.limitBytes)
}

func (c *planCache) removePlan(keyIndex int) {
	ageIndex := slices.Index(c.byAge, c.byKey[keyIndex])
	c.usedBytes -= c.byKey[keyIndex].getMemoryBytes()
	c.byKey, c.byAge = slices.Delete(c.byKey, keyIndex, keyIndex+1), slices.Delete(c.byAge, ageIndex, ageIndex+1)
}

// setLimit evicts the oldest plans until the others fit in limitBytes.
func (c *planCache) setLimit(limitBytes int64) {
	for c.limitBytes = limitBytes; len(c.byAge) > 0 && c.usedBytes > limitBytes; {
		c.removePlan(c.findIndexAfter(c.byAge[0].keyRange.Start) - 1)
	}
}

// findBlockOrPlan returns a block or a plan that contains key and has point, or nil. Only its entries may be read.
func (c *cache) findBlockOrPlan(key []byte, point mvcc.Sequence) *block {
	if cached := c.getCachedBlock(key, point); cached != nil {
		return cached
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.plans.findPlan(key, point)
}

// canSharePlan reports whether keyRange at point continues a long paginated list, and another list has its start ahead.
func (c *cache) canSharePlan(keyRange mvcc.KeyRange, point mvcc.Sequence) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := c.hints[hintID{point, string(keyRange.End)}]
	if own == nil || !own.isLong {
		return false
	}
	for other := range c.visitPositionsLocked {
		if other != &own.listPosition && other.remaining.Contains(keyRange.Start) {
			return true
		}
	}
	return false
}

// buildPlan caches a plan of the start of keyRange, for point and the points of the lists that have it ahead of them.
func (c *cache) buildPlan(keyRange mvcc.KeyRange, point mvcc.Sequence) error {
	if c.findBlockOrPlan(keyRange.Start, point) != nil {
		return nil
	}
	builder := c.builders.Get().(*blockBuilder)
	defer c.builders.Put(builder)
	c.mutex.Lock()
	keyRange = mvcc.KeyRange{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(c.plans.findUnplannedEnd(keyRange, point))}
	points := c.selectPointsLocked(point, &slot{keyRange: keyRange}, nil, &encodingSet{})
	c.mutex.Unlock()

	planned, err := builder.planBlock(c.scanner, keyRange, points, blocksPerPlan*c.blockSizeBytes, c.pageSizeBytes)
	if err != nil {
		return err
	}
	planned.encodings = encodingSet{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plans.addPlan(planned)
	return nil
}

// walkSharedKeys is walkCachedKeys that builds the missing plans if other lists can use them.
func (r *reader) walkSharedKeys(keyRange mvcc.KeyRange, point mvcc.Sequence, visit func(key []byte, pairSizeBytes int) bool) (remaining mvcc.KeyRange, isStopped bool) {
	remaining, isStopped = r.walkCachedKeys(keyRange, point, visit)
	for !isStopped && !remaining.IsEmpty() && r.scanner.cache.canSharePlan(remaining, point) {
		unplanned := remaining
		// The cause of an error may be the point of another list. Otherwise the caller's own walk repeats it.
		if r.scanner.scheduler.RunStep(r.ctx, admission.List, r.client, func() error { return r.scanner.cache.buildPlan(unplanned, point) }) != nil {
			break
		}
		if remaining, isStopped = r.walkCachedKeys(unplanned, point, visit); bytes.Equal(remaining.Start, unplanned.Start) {
			break
		}
	}
	return remaining, isStopped
}
