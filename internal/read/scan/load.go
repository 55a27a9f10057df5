package scan

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// A load creates the next block of a slot.
type load struct {
	// requesters wait for the block or read ahead to it. They continue their read-ahead when the slot's
	// end is known. The block always serves the first one's point, which guarantees progress.
	requesters []*cursor
	// requestIndex was the cache's startedLoadCount at requestTime.
	requestIndex int64
	requestTime  time.Time
	// positionOffset is the sum of the load's exchanges: see rankExchange.
	positionOffset int64
	// At countTime, peerCount long lists of the first requester's cohort had the slot ahead of them, requesters included.
	peerCount int
	countTime time.Time
	// queueEntries is empty unless the load is queued.
	queueEntries map[loadQueueID]*list.Element
	// hasYielded means that a load of long lists has started while this was the next one of the short lists.
	hasYielded bool
	isStarted  bool
	// waiterCount references to block are taken for the cursors that wait on done.
	waiterCount int
	// block or err is set when done is closed, unless the slot was absorbed.
	done  chan struct{}
	block *block
	err   error
}

// runLoad takes the turn of client, so that all loads together do not count as one client in the scheduler's queue.
func (c *cache) runLoad(ctx context.Context, target *slot, class admission.Class, client budget.ClientID) {
	var loaded *block
	err := c.scanner.scheduler.RunStep(ctx, class, client, func() (err error) {
		startTime := time.Now()
		loaded, err = c.loadBlock(target, true)
		if errors.Is(err, errTooManyVersions) || errors.Is(err, errValueNotCacheable) || errors.Is(err, mvcc.ErrCompacted) {
			// The cause may be the point of another cursor.
			loaded, err = c.loadBlock(target, false)
		}
		c.scanner.metrics.blockLoads.Inc()
		c.scanner.metrics.loadSeconds.Add(time.Since(startTime).Seconds())
		return err
	})
	if err != nil && c.loadContext.Err() != nil {
		err = mvcc.ErrClosed
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	finished := target.load
	finished.block, finished.err = loaded, err
	if loaded != nil {
		c.dropBlockLocked(target)
		target.block = loaded
		loaded.referenceCount.Add(int32(finished.waiterCount))
	}
	c.removeLoadLocked(target)
	delete(c.runningSlots, target)
	c.runningLoadCount--
	c.startLoadsLocked()
}

// removeLoadLocked wakes the waiters of target's load, and removes target if it has no block.
func (c *cache) removeLoadLocked(target *slot) {
	close(target.load.done)
	target.load = nil
	if target.block == nil {
		_, nextIndex := c.findSlotLocked(target.keyRange.Start)
		c.slots = slices.Delete(c.slots, nextIndex-1, nextIndex)
	}
}

// loadBlock returns a block with one reference, which is already counted in usedBytes.
func (c *cache) loadBlock(target *slot, isShared bool) (*block, error) {
	builder := c.builders.Get().(*blockBuilder)
	defer c.builders.Put(builder)

	c.mutex.Lock()
	keyRange, sizeBytes := target.keyRange, c.blockSizeBytes
	var absorbable []*slot
	if target.isPlanned {
		// The slack keeps a slightly grown range in one block.
		sizeBytes += sizeBytes / 2
	} else {
		first := target.load.requesters[0]
		sizeBytes, _ = c.computeReadAheadLocked(len(target.load.requesters), target.load.getPriority())
		end, firstIndex, endIndex := c.findFreeRangeLocked(mvcc.KeyRange{Start: keyRange.Start, End: first.rangeEnd})
		keyRange.End, absorbable = end, c.slots[firstIndex:endIndex]
		if len(absorbable) == 0 && mvcc.CompareEnds(first.readAheadEnd, end) < 0 && c.countListsLocked(target, anyCohort) <= 1 {
			// Nobody needs the keys after a page whose successor goes to another member.
			keyRange.End = first.readAheadEnd
		}
	}
	points := []mvcc.Sequence{target.load.requesters[0].point}
	var encodings encodingSet
	encodings[target.load.requesters[0].position.encoding] = true
	if isShared {
		points = c.selectPointsLocked(points[0], target, absorbable, &encodings)
	}
	previous := target.block
	if previous != nil {
		defer previous.addReference().removeReference()
	}
	c.mutex.Unlock()

	planned, err := builder.planBlock(c.scanner, keyRange, points, sizeBytes, c.pageSizeBytes)
	if err != nil {
		return nil, err
	}
	memoryBytes := c.publishPlan(target, planned)
	readBytes, err := builder.fillBlock(c.scanner, planned.addReference(), previous, encodings)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addUsedBytesLocked(-memoryBytes); err != nil {
		planned.removeReference()
		return nil, err
	}
	if c.addUsedBytesLocked(planned.getMemoryBytes()); c.usedBytes > c.limitBytes {
		c.evictLocked()
	}
	c.scanner.metrics.readBytes.Add(float64(readBytes))
	c.scanner.metrics.reusedBytes.Add(float64(planned.getDataSizeBytes() - readBytes))
	return planned, nil
}

// findFreeRangeLocked returns the lower of keyRange.End and the start of the first later slot
// that is not absorbable. The slots in between have the indexes [firstIndex, endIndex).
func (c *cache) findFreeRangeLocked(keyRange mvcc.KeyRange) (end []byte, firstIndex, endIndex int) {
	_, firstIndex = c.findSlotLocked(keyRange.Start)
	for endIndex = firstIndex; endIndex < len(c.slots) && keyRange.Contains(c.slots[endIndex].keyRange.Start); endIndex++ {
		if !c.slots[endIndex].isAbsorbable() {
			return c.slots[endIndex].keyRange.Start, firstIndex, endIndex
		}
	}
	return keyRange.End, firstIndex, endIndex
}

// publishPlan sets the slot's end, makes room for the block, and returns the bytes charged for it.
func (c *cache) publishPlan(target *slot, planned *block) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Another slot may have been created inside the planned range meanwhile.
	end, firstIndex, endIndex := c.findFreeRangeLocked(planned.keyRange)
	target.keyRange.End, target.isPlanned = end, true
	requesters := slices.Clone(target.load.requesters)
	for _, absorbed := range c.slots[firstIndex:endIndex] {
		requesters = append(requesters, absorbed.load.requesters...)
		c.dequeueLoadLocked(absorbed)
		close(absorbed.load.done)
	}
	c.slots = slices.Delete(c.slots, firstIndex, endIndex)
	c.accessCount++
	target.lastAccess = c.accessCount
	c.sizeMap.recordRange(planned.keyRange, int64(planned.getDataSizeBytes()))
	memoryBytes := planned.getMemoryBytes()
	c.addUsedBytesLocked(memoryBytes)
	if c.usedBytes > c.limitBytes {
		c.evictLocked()
	}
	for _, reader := range requesters {
		reader.sharerCount = len(requesters)
		c.readAheadLocked(reader)
	}
	c.startLoadsLocked()
	return memoryBytes
}

// selectPointsLocked returns requiredPoint, those of the lists that have the
// slot ahead of them, and those of the slots that its load may absorb. It adds their encodings to encodings.
func (c *cache) selectPointsLocked(requiredPoint mvcc.Sequence, target *slot, absorbable []*slot, encodings *encodingSet) []mvcc.Sequence {
	_, compactedRevision := c.scanner.store.GetRevisions()
	var candidates []*listPosition
	for candidate := range c.visitPositionsLocked {
		if target.isAheadOf(candidate.remaining) && candidate.point.Revision >= compactedRevision {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) >= maxPointCount {
		slices.SortFunc(candidates, func(a, b *listPosition) int { return bytes.Compare(b.remaining.Start, a.remaining.Start) })
		candidates = candidates[:maxPointCount-1]
	}
	points := append(make([]mvcc.Sequence, 0, len(candidates)+1), requiredPoint)
	for _, candidate := range candidates {
		points, encodings[candidate.encoding] = append(points, candidate.point), true
	}
	for _, following := range absorbable {
		for _, requester := range following.load.requesters {
			if len(points) < maxPointCount && requester.point.Revision >= compactedRevision {
				points, encodings[requester.position.encoding] = append(points, requester.point), true
			}
		}
	}
	slices.SortFunc(points, mvcc.Sequence.Compare)
	return slices.Compact(points)
}
