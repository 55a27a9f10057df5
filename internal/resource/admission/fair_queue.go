package admission

import (
	"context"
	"math"
	"slices"
	"time"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

const (
	// Replication must outrun the writes. Maintenance starts at a small share, and reaches Replication's at a full backlog.
	readWeight           = 8
	replicationWeight    = 32
	minMaintenanceWeight = 1
	// highPriorityWeight replaces readWeight for the requests of a tenant with a high priority.
	highPriorityWeight = 64
	// maxAdvanceDuration is how long before its tokens such a request may start. Otherwise each would wait for the timer.
	maxAdvanceDuration = 20 * time.Millisecond
	// minTimerDelay lets one wakeup grant several requests.
	minTimerDelay = time.Millisecond
	// maxLagSeconds is the virtual time that a flow keeps while it has no request. Without
	// it, a single goroutine would lose its share during each of its own steps.
	maxLagSeconds = 0.01
)

// waitForGrant returns once the flow's turn has come, and the request has a worker and tokens.
func (s *Scheduler) waitForGrant(ctx context.Context, waiting *flow, client budget.ClientID, unitCount int) (chargedCost cost, err error) {
	tenant := fairqueue.GetTenant(ctx)
	s.mutex.Lock()
	now := time.Now()
	if s.canStartLocked(waiting, tenant.Priority, now) {
		defer s.mutex.Unlock()
		return s.startRequestLocked(waiting, tenant.Priority, int64(unitCount), now), nil
	}
	done := make(chan struct{})
	added := waiting.requests.PushRequest(tenant, fairqueue.Request{Client: client, Cost: int64(unitCount)}, grant{notify: func() { close(done) }})
	s.dispatchLocked(now)
	s.mutex.Unlock()
	select {
	case <-done:
		return added.Value.chargedCost, nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !waiting.requests.CancelEntry(added) {
		return added.Value.chargedCost, nil
	}
	return cost{}, ctx.Err()
}

// canStartLocked reports whether a worker and tokens remain for a new request after the earlier ones.
func (s *Scheduler) canStartLocked(candidate *flow, priority fairqueue.Priority, now time.Time) bool {
	s.dispatchLocked(now)
	return candidate.requests.GetLength() == 0 && candidate.freeWorkerCount != 0 && s.getTokenWaitLocked(candidate, priority, now) == 0
}

// dispatchLocked grants all requests that can start, and sets the timer for the next one.
func (s *Scheduler) dispatchLocked(now time.Time) {
	s.refillTokensLocked(now)
	for {
		var next *flow
		shortestWait := time.Duration(math.MaxInt64)
		for _, candidate := range s.flows {
			if candidate.requests.GetLength() == 0 || candidate.freeWorkerCount == 0 {
				continue
			}
			if tokenWait := s.getTokenWaitLocked(candidate, candidate.requests.PeekEntry().Tenant.Priority, now); tokenWait > 0 {
				shortestWait = min(shortestWait, tokenWait)
			} else if next == nil || candidate.virtualTime < next.virtualTime {
				next = candidate
			}
		}
		if next == nil {
			if shortestWait != math.MaxInt64 {
				s.setTimerLocked(now, max(shortestWait, minTimerDelay))
			}
			return
		}
		granted := next.requests.PopEntry()
		granted.Value.chargedCost = s.startRequestLocked(next, granted.Tenant.Priority, granted.Cost, now)
		granted.Value.notify()
	}
}

func (s *Scheduler) refillTokensLocked(now time.Time) {
	for resource := range s.buckets {
		s.buckets[resource].refillTokens(now)
	}
}

// getTokenWaitLocked returns how long the flow's next request lacks tokens, and records that it does.
func (s *Scheduler) getTokenWaitLocked(candidate *flow, priority fairqueue.Priority, now time.Time) (tokenWait time.Duration) {
	if candidate.class == Maintenance && s.maintenanceBacklog >= 1 {
		// Writes are about to wait for this work, so delaying it would not protect them.
		return 0
	}
	for resource, tokens := range candidate.expectedCost {
		if bucket := &s.buckets[resource]; tokens > 0 && bucket.tokens < 0 {
			bucket.waitTime = now
			tokenWait = max(tokenWait, bucket.getDeficitDuration())
		}
	}
	if tokenWait > 0 && tokenWait <= maxAdvanceDuration && priority == fairqueue.High && !s.exceedsShareLocked(candidate) {
		return 0
	}
	return tokenWait
}

// exceedsShareLocked reports whether candidate is ahead of a waiting flow by more than one advance of tokens.
func (s *Scheduler) exceedsShareLocked(candidate *flow) bool {
	return slices.ContainsFunc(s.flows, func(other *flow) bool {
		return other.requests.GetLength() > 0 && candidate.virtualTime-other.virtualTime > maxAdvanceDuration.Seconds()/highPriorityWeight
	})
}

func (s *Scheduler) setTimerLocked(now time.Time, delay time.Duration) {
	if dispatchTime := now.Add(delay); s.dispatchTime.IsZero() || dispatchTime.Before(s.dispatchTime) {
		s.dispatchTime = dispatchTime
		s.timer.Reset(delay)
	}
}

func (s *Scheduler) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dispatchTime = time.Time{}
	s.dispatchLocked(time.Now())
}

func (s *Scheduler) startRequestLocked(started *flow, priority fairqueue.Priority, unitCount int64, now time.Time) (chargedCost cost) {
	for resource, tokens := range started.expectedCost {
		chargedCost[resource] = tokens * float64(unitCount)
	}
	if started.freeWorkerCount != unlimitedWorkerCount {
		started.freeWorkerCount--
	}
	if chargedCost[Link] > 0 {
		s.requestLinkProbeLocked(now)
	}
	started.virtualTime = max(started.virtualTime, s.virtualTime-maxLagSeconds)
	s.virtualTime = max(s.virtualTime, started.virtualTime)
	s.chargeLocked(started, priority, chargedCost)
	return chargedCost
}

// chargeLocked advances the flow by its use of the resource that it occupies for longest.
func (s *Scheduler) chargeLocked(charged *flow, priority fairqueue.Priority, used cost) {
	var occupiedSeconds float64
	for resource, tokens := range used {
		occupiedSeconds = max(occupiedSeconds, s.buckets[resource].takeTokens(tokens))
	}
	charged.virtualTime += occupiedSeconds / s.getWeightLocked(charged.class, priority)
}

func (s *Scheduler) getWeightLocked(class Class, priority fairqueue.Priority) float64 {
	switch {
	case class == Replication:
		return replicationWeight
	case class == Maintenance:
		return minMaintenanceWeight * math.Pow(replicationWeight/minMaintenanceWeight, min(s.maintenanceBacklog, 1))
	case priority == fairqueue.High:
		return highPriorityWeight
	default:
		return readWeight
	}
}
