package scan

import (
	"bytes"
	"context"
	"time"

	"levee.example/levee/internal/admission"
	"levee.example/levee/internal/scan/sharing"
)

// Loads start in the order of their deadlines, which followers postpone. A load starts before its
// deadline only while the member has capacity to spare, so a delay idles no resource.
const (
	// groupInterval is how long the counts of a group stay valid.
	groupInterval = 20 * time.Millisecond
)

// maxLoadDelay guarantees every list a minimum rate.
var maxLoadDelay = time.Duration(sharing.Knob("MAXD", 5)) * time.Second
var earlyMode = sharing.Knob("EARLY", 1)
var hintMode = sharing.Knob("HINT", 1)

// queueLoadLocked gives target a load whose first requester is requester.
func (c *cache) queueLoadLocked(target *slot, requester *cursor) {
	target.load = &load{requesters: []*cursor{requester}, requestTime: time.Now(), requestIndex: c.startedLoadCount, done: make(chan struct{})}
	c.countGroupLocked(target, target.load.requestTime)
	c.queuedLoadCount++
}

// countGroupLocked counts the lists that have the slot of a load ahead of them.
func (c *cache) countGroupLocked(target *slot, now time.Time) {
	pending, first := target.load, target.load.requesters[0]
	pending.group, pending.groupTime = sharing.Group{}, now
	windowStart := c.sizeMap.findKeyBefore(target.keyRange.Start, sharing.ComputeWindowBytes(c.limitBytes))
	for list := range c.visitPositionsLocked {
		switch {
		case !target.isAheadOf(list.remaining):
		case list.isRemote && hintMode == 0:
		case bytes.Compare(list.remaining.Start, windowStart) >= 0 || list == &first.position:
			pending.group.SharerCount++
		case list.isLong && list.generation == first.position.generation:
			pending.group.FollowerCount++
		}
	}
}

// computeDeadline returns a value of startedLoadCount. A short list, or one of an older generation, waits for no follower.
func (l *load) computeDeadline(now time.Time) int64 {
	if l.group.FollowerCount == 0 || now.Sub(l.requestTime) >= maxLoadDelay {
		return l.requestIndex
	}
	for _, requester := range l.requesters {
		if !requester.position.isLong || requester.position.generation < l.requesters[0].position.generation {
			return l.requestIndex
		}
	}
	return l.requestIndex + l.group.ComputeDelay()
}

// startLoadsLocked starts queued loads on the free workers.
func (c *cache) startLoadsLocked() {
	// After the cache is closed, every load starts and fails at once.
	isClosed := c.loadContext.Err() != nil
	for c.queuedLoadCount > 0 && (isClosed || c.runningLoadCount < c.scanner.scheduler.GetWorkerCount()) {
		earliest, deadline := c.findEarliestLoadLocked()
		if earliest == nil {
			return
		}
		if deadline > c.startedLoadCount && !isClosed && !c.hasSpareCapacityLocked() {
			c.deadlineTimer.Reset(groupInterval)
			return
		}
		earliest.load.isStarted = true
		c.queuedLoadCount--
		c.runningLoadCount++
		c.startedLoadCount++
		c.loads.Go(func() { c.runLoad(earliest) })
	}
}

// hasSpareCapacityLocked reports whether one more load would delay no other list.
func (c *cache) hasSpareCapacityLocked() bool {
	isSaturated := false
	if s, ok := c.scanner.scheduler.(interface{ IsSaturated() bool }); ok && earlyMode > 0 {
		isSaturated = s.IsSaturated()
	}
	return c.throttledCount == 0 && c.runningLoadCount < c.scanner.scheduler.GetWorkerCount() && (c.runningLoadCount == 0 && earlyMode != 2 || !isSaturated)
}

func (c *cache) hasSpareCapacity() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasSpareCapacityLocked()
}

// findEarliestLoadLocked returns the slot of the queued load with the earliest deadline, or nil.
// It skips the slots that a running load may absorb.
func (c *cache) findEarliestLoadLocked() (earliest *slot, earliestDeadline int64) {
	followsUnplannedLoad, now := false, time.Now()
	for _, candidate := range c.slots {
		if !candidate.isAbsorbable() {
			followsUnplannedLoad = !candidate.isPlanned
		}
		pending := candidate.load
		if pending == nil || pending.isStarted || followsUnplannedLoad {
			continue
		}
		if pending.group.FollowerCount > 0 && now.Sub(pending.groupTime) >= groupInterval {
			c.countGroupLocked(candidate, now)
		}
		if deadline := pending.computeDeadline(now); earliest == nil || deadline < earliestDeadline {
			earliest, earliestDeadline = candidate, deadline
		}
	}
	return earliest, earliestDeadline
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
