package scan

import (
	"cmp"
	"context"
	"slices"
	"time"

	"levee.example/levee/internal/read/scan/sharing"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

// Loads start in the order of their deadlines, which followers postpone. A load starts before its
// deadline only if that delays no list as old as its own, so waiting for followers idles no resource.
// The tenants of one priority exchange their positions in that order by loadTurns.
const (
	// recountInterval is how long the follower count of a load stays valid, at least.
	recountInterval = 50 * time.Millisecond
	// Recounts visit at most maxRecountVisitCount cursors and hints for one choice of a load, and on average in one recountInterval.
	maxRecountVisitCount = 1 << 16
	// maxLoadDelay guarantees every list a minimum rate.
	maxLoadDelay = 5 * time.Second
	// minRunningLoadCount loads keep a limiting disk or CPU busy. More early ones would queue ahead of those that are due.
	minRunningLoadCount = 2
	// loadsPerPriority later loads may overtake one whose priority is one step lower.
	loadsPerPriority = 1024
)

func (c *cache) countPeersLocked(target *slot, now time.Time) {
	target.load.peerCount, target.load.countTime = c.countListsLocked(target, target.load.getCohort()), now
}

// countListsLocked counts the lists of cohort and of the priority of its load, or all for anyCohort, that have target ahead of them.
func (c *cache) countListsLocked(target *slot, cohort int64) (listCount int) {
	priority := target.load.getPriority()
	for list := range c.visitPositionsLocked {
		if (cohort == anyCohort || cohort == list.cohort && priority == list.priority) && !list.isUncertain && target.isAheadOf(list.remaining) {
			listCount++
		}
	}
	return listCount
}

func (l *load) getCohort() int64 { return l.requesters[0].position.cohort }

// findTopRequester returns the first requester of the highest priority and weight.
func (l *load) findTopRequester() *cursor {
	return slices.MaxFunc(l.requesters, func(a, b *cursor) int {
		return cmp.Or(cmp.Compare(a.position.priority, b.position.priority), cmp.Compare(getWeight(a.tenant), getWeight(b.tenant)))
	})
}

func (l *load) getPriority() fairqueue.Priority { return l.findTopRequester().position.priority }

func (l *load) getGroup() sharing.Group {
	return sharing.Group{SharerCount: len(l.requesters), FollowerCount: max(l.peerCount-len(l.requesters), 0)}
}

// computeDeadline returns a value of startedLoadCount. A short list, or one of an older cohort, waits for no follower.
func (l *load) computeDeadline(now time.Time) int64 {
	if now.Sub(l.requestTime) >= maxLoadDelay {
		return l.requestIndex
	}
	followerDelay := l.getGroup().ComputeDelay()
	for _, requester := range l.requesters {
		if !requester.position.isLong || requester.position.cohort < l.getCohort() {
			followerDelay = 0
		}
	}
	return l.requestIndex + l.computeRankDelay(now) + followerDelay
}

// computeRankDelay returns the part of the deadline that the lowest rank of the requesters causes.
func (l *load) computeRankDelay(now time.Time) int64 {
	if now.Sub(l.requestTime) >= maxLoadDelay {
		return 0
	}
	return int64(slices.MinFunc(l.requesters, func(a, b *cursor) int { return cmp.Compare(a.rank, b.rank) }).rank) * loadsPerRank
}

func (l *load) hasShortRequester() bool {
	return slices.ContainsFunc(l.requesters, func(requester *cursor) bool { return !requester.position.isLong && !requester.position.wasLong })
}

// startLoadsLocked starts queued loads on the free workers.
func (c *cache) startLoadsLocked() {
	// After the cache is closed, every load starts and fails at once.
	isClosed := c.loadContext.Err() != nil
	for c.queuedLoadCount > 0 && (isClosed || c.runningLoadCount < c.scanner.scheduler.GetWorkerCount()) {
		candidates, shortCandidates := c.findLoadCandidatesLocked()
		if len(candidates) == 0 {
			return
		}
		earliest := candidates.findEarliest()
		if earliest.deadline > c.startedLoadCount && !isClosed && !c.canStartEarlyLocked(earliest.target.load) {
			c.deadlineTimer.Reset(recountInterval)
			return
		}
		earliest = shortCandidates.preferShortLoad(earliest, func(tenant fairqueue.Tenant) bool { return tenant.Priority > earliest.tenant.Priority })
		chosen := c.loadTurns.takeTurn(candidates, earliest)
		if candidates.hasOtherPriorityBefore(chosen) {
			// After this exchange, as many loads as before precede that of the other priority.
			earliest.postponeLoad(chosen.deadline - earliest.deadline)
		}
		chosen = shortCandidates.preferShortLoad(chosen, func(tenant fairqueue.Tenant) bool { return tenant == chosen.tenant })
		chosen.exchange.exchangePositions()
		target := chosen.target
		target.load.isStarted, c.wasLastLoadShort = true, target.load.hasShortRequester()
		c.dequeueLoadLocked(target)
		c.runningSlots[target] = struct{}{}
		c.runningLoadCount++
		c.startedLoadCount++
		requester := target.load.findTopRequester()
		ctx := fairqueue.AttachTenant(c.loadContext, requester.tenant)
		class, client := getListClass(requester.position.isLong), requester.client
		c.loads.Go(func() { c.runLoad(ctx, target, class, client) })
	}
}

func (c *cache) canStartEarlyLocked(pending *load) bool {
	return !c.wouldDelayThrottledListLocked(pending) && c.canLoadMoreLocked()
}

// wouldDelayThrottledListLocked reports whether a list at least as old as that of pending waits for the send rate.
func (c *cache) wouldDelayThrottledListLocked(pending *load) bool {
	for cohort := range c.throttledCounts {
		if cohort <= pending.getCohort() {
			return true
		}
	}
	return false
}

// canLoadMoreLocked reports whether one more load would wait for neither a worker nor tokens.
func (c *cache) canLoadMoreLocked() bool {
	scheduler := c.scanner.scheduler
	return c.runningLoadCount < scheduler.GetWorkerCount() &&
		(c.runningLoadCount < minRunningLoadCount || !scheduler.IsLimiting(admission.CPU) && !scheduler.IsLimiting(admission.Disk))
}

// hasSpareCapacity reports whether one more list would wait for neither a load nor the send rate.
func (c *cache) hasSpareCapacity() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.throttledCounts) == 0 && c.canLoadMoreLocked()
}

// recountFollowersLocked updates the follower counts of the examined loads, within maxRecountVisitCount.
func (c *cache) recountFollowersLocked(now time.Time) {
	positionCount := max(len(c.cursors)+len(c.hints), 1)
	maxRecountCount := max(maxRecountVisitCount/positionCount, 1)
	interval := max(recountInterval, recountInterval*time.Duration(c.loadQueues.countExaminedSlots())/time.Duration(maxRecountCount))
	recountCount := 0
	for target := range c.loadQueues.visitExaminedSlots {
		if pending := target.load; pending.getGroup().FollowerCount > 0 && now.Sub(pending.countTime) >= interval && now.Sub(pending.requestTime) < maxLoadDelay {
			c.countPeersLocked(target, now)
			if recountCount++; recountCount == maxRecountCount {
				return
			}
		}
	}
}

// findAbsorbableRangesLocked returns the key ranges of the slots that running loads may absorb, up to maxExaminedLoadCount slots for each.
func (c *cache) findAbsorbableRangesLocked() (ranges []mvcc.KeyRange) {
	for running := range c.runningSlots {
		if running.isPlanned {
			continue
		}
		keyRange := mvcc.KeyRange{Start: running.keyRange.Start, End: running.load.requesters[0].rangeEnd}
		if _, nextIndex := c.findSlotLocked(keyRange.Start); nextIndex+maxExaminedLoadCount < len(c.slots) {
			if limitKey := c.slots[nextIndex+maxExaminedLoadCount].keyRange.Start; keyRange.Contains(limitKey) {
				keyRange.End = limitKey
			}
		}
		keyRange.End, _, _ = c.findFreeRangeLocked(keyRange)
		ranges = append(ranges, keyRange)
	}
	return ranges
}

// findLoadCandidatesLocked skips the slots that a running load may absorb. shortCandidates considers only the loads of short lists.
func (c *cache) findLoadCandidatesLocked() (candidates, shortCandidates loadCandidates) {
	now, absorbableRanges := time.Now(), c.findAbsorbableRangesLocked()
	c.recountFollowersLocked(now)
	exchanges := map[fairqueue.Priority]rankExchange{}
	for candidate := range c.loadQueues.visitExaminedSlots {
		if slices.ContainsFunc(absorbableRanges, func(keyRange mvcc.KeyRange) bool { return keyRange.Contains(candidate.keyRange.Start) }) {
			continue
		}
		pending := candidate.load
		deadline := pending.computeDeadline(now)
		added := c.newCandidateLocked(candidate, deadline)
		candidates.addLoad(added)
		if priority := added.tenant.Priority; pending.hasShortRequester() {
			shortCandidates.addLoad(added)
		} else {
			exchanges[priority] = exchanges[priority].addLoad(candidate, deadline, deadline-pending.computeRankDelay(now)+pending.positionOffset)
		}
	}
	for _, exchange := range exchanges {
		if len(shortCandidates) > 0 && c.wasLastLoadShort && exchange.displacedPosition < exchange.preferredDeadline && !c.wouldDelayThrottledListLocked(exchange.preferred.load) {
			added := c.newCandidateLocked(exchange.preferred, exchange.displacedPosition)
			added.exchange = exchange
			candidates.addLoad(added)
		}
	}
	return candidates, shortCandidates
}

func (c *cache) newCandidateLocked(target *slot, deadline int64) loadCandidate {
	tenant := target.load.findTopRequester().tenant
	return loadCandidate{target: target, tenant: tenant, deadline: deadline - int64(tenant.Priority)*loadsPerPriority, isDue: deadline <= c.startedLoadCount}
}

func (c *cache) startLoads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startLoadsLocked()
}

// waitToSend waits until the scheduler's rates allow sizeBytes of a list of cohort.
func (c *cache) waitToSend(ctx context.Context, class admission.Class, client budget.ClientID, cohort int64, sizeBytes int) error {
	scheduler := c.scanner.scheduler
	if scheduler.TrySend(class, sizeBytes) {
		return nil
	}
	c.addThrottledCount(cohort, 1)
	defer c.addThrottledCount(cohort, -1)
	return scheduler.WaitToSend(ctx, class, client, sizeBytes)
}

func (c *cache) addThrottledCount(cohort int64, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.throttledCounts[cohort] += delta; c.throttledCounts[cohort] == 0 {
		delete(c.throttledCounts, cohort)
		c.startLoadsLocked()
	}
}
