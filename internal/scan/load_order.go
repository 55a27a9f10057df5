package scan

import (
	"context"
	"slices"
	"time"

	"levee.example/levee/internal/mvcc"

	"levee.example/levee/internal/admission"
)

// Lists share a block only if they reach it at about the same time, so a list must
// be slower than those behind it. A follower of a slot is a large list that has the
// slot ahead of it, and has not yet requested it. Followers postpone the deadline of
// the slot's load, and loads start in deadline order. They start before their
// deadlines only while no list waits for the send rate, so a delay idles no resource.
// See journal/list-convergence.md.
const (
	// generationDuration limits the difference in age between a list and its followers.
	// Without it, a steady arrival of lists would delay the oldest until it is compacted.
	generationDuration = 30 * time.Second
	maxGenerationCount = 32
	// delayPerFollower is divided by the number of requesters, which all suffer the delay.
	delayPerFollower = 200 * time.Millisecond
	// maxLoadDelay guarantees every list a minimum rate.
	maxLoadDelay = time.Second
)

// generations groups lists by age. It uses their revisions, because the pages of a list have no other common state.
type generations struct {
	// firstRevisions is ascending. Its last element belongs to the current generation, which started at startTime.
	firstRevisions []mvcc.Revision
	startTime      time.Time
	// newestRevision is the highest revision of any list so far.
	newestRevision mvcc.Revision
}

// assignGeneration returns the first revision of the generation of a list, or zero for a very old list.
func (g *generations) assignGeneration(listRevision mvcc.Revision, now time.Time) mvcc.Revision {
	if listRevision > g.newestRevision {
		if now.Sub(g.startTime) >= generationDuration {
			g.firstRevisions, g.startTime = append(g.firstRevisions, g.newestRevision+1), now
			g.firstRevisions = g.firstRevisions[max(len(g.firstRevisions)-maxGenerationCount, 0):]
		}
		g.newestRevision = listRevision
	}
	if nextIndex, _ := slices.BinarySearch(g.firstRevisions, listRevision+1); nextIndex > 0 {
		return g.firstRevisions[nextIndex-1]
	}
	return 0
}

// queueLoadLocked gives target a load whose first requester is requester.
func (c *cache) queueLoadLocked(target *slot, requester *cursor) {
	target.load = &load{point: requester.point, rangeEnd: requester.rangeEnd, requestTime: time.Now(), done: make(chan struct{})}
	for reader := range c.cursors {
		if reader.isLarge && reader.generation == requester.generation && target.isAheadOf(reader.getUnreadRangeLocked()) {
			target.load.followerCount++
		}
	}
	c.queuedLoadCount++
}

// addRequester updates the deadline. A small list, or one of an older generation, waits for no follower.
func (l *load) addRequester(requester *cursor) {
	l.requesters = append(l.requesters, requester)
	l.followerCount = max(l.followerCount-1, 0)
	if !requester.isLarge || requester.generation < l.requesters[0].generation {
		l.followerCount = 0
	}
	l.deadline = l.requestTime.Add(min(delayPerFollower*time.Duration(l.followerCount)/time.Duration(len(l.requesters)), maxLoadDelay))
}

// startLoadsLocked starts queued loads on the free workers.
func (c *cache) startLoadsLocked() {
	// After the cache is closed, every load starts and fails at once.
	isClosed := c.loadContext.Err() != nil
	for c.queuedLoadCount > 0 && (isClosed || c.runningLoadCount < c.scanner.scheduler.GetWorkerCount()) {
		earliest := c.findEarliestLoadLocked()
		if earliest == nil {
			return
		}
		if delay := time.Until(earliest.load.deadline); delay > 0 && c.throttledCount > 0 && !isClosed {
			c.deadlineTimer.Reset(delay)
			return
		}
		earliest.load.isStarted = true
		c.queuedLoadCount--
		c.runningLoadCount++
		c.loads.Go(func() { c.runLoad(earliest) })
	}
}

// findEarliestLoadLocked returns the slot of the queued load with the earliest deadline, or nil.
// It skips the slots that a running load may absorb.
func (c *cache) findEarliestLoadLocked() (earliest *slot) {
	followsUnplannedLoad := false
	for _, candidate := range c.slots {
		if !candidate.isAbsorbable() {
			followsUnplannedLoad = !candidate.isPlanned
		}
		if candidate.load != nil && !candidate.load.isStarted && !followsUnplannedLoad &&
			(earliest == nil || candidate.load.deadline.Before(earliest.load.deadline)) {
			earliest = candidate
		}
	}
	return earliest
}

func (c *cache) startLoads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startLoadsLocked()
}

// waitToSend waits until the scheduler's send rate allows sizeBytes.
func (c *cache) waitToSend(ctx context.Context, sizeBytes int) error {
	c.addThrottledCount(1)
	defer c.addThrottledCount(-1)
	return c.scanner.scheduler.WaitToSend(ctx, admission.List, admission.NoClient, sizeBytes)
}

func (c *cache) addThrottledCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.throttledCount += delta; c.throttledCount == 0 {
		c.startLoadsLocked()
	}
}
