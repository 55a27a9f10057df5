package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

const (
	unlimitedWorkerCount = -1
	// limitingDuration is how long a resource counts as limiting after work has waited for it.
	limitingDuration = 500 * time.Millisecond
)

// Scheduler admits the bulk work of one member. It is safe for concurrent use.
// It limits nothing but the number of workers unless AdjustRates runs. A request waits as the tenant of its context.
type Scheduler struct {
	machine     machine
	workerCount int
	// A ShortRangeRead holds one of rangeReadWorkers while it waits for, and holds, one of pointReadWorkers.
	pointReadWorkers, rangeReadWorkers *fairqueue.Semaphore
	cachedReadWorkers                  *fairqueue.Semaphore
	readGates                          readGates
	// unwrittenReads limits the tickets of ReadTicket.ReleaseAfterWrite.
	unwrittenReads    *semaphore.Weighted
	recentKeys        recentKeys
	linkProbeRequests chan struct{}
	// getSocketWriters is lazy, because the number of threads is set after the member has started.
	getSocketWriters             func() *fairqueue.Semaphore
	writeLatencies, socketDelays latencySum
	// hasCPUQueue means that the CPU delay of the last interval exceeded minCPUDelayTarget.
	hasCPUQueue atomic.Bool

	// mutex protects the fields below, and the flows.
	mutex     sync.Mutex
	buckets   [resourceCount]bucket
	cpuTarget targetController
	// flows holds stepFlows and sendFlows.
	flows                []*flow
	stepFlows, sendFlows [classCount]*flow
	// virtualTime is the highest with which a flow has started a request.
	virtualTime        float64
	maintenanceBacklog float64
	// timer runs handleTimer at dispatchTime, unless that is zero.
	timer         *time.Timer
	dispatchTime  time.Time
	linkProbeTime time.Time
}

// NewScheduler returns a scheduler with workerCount workers for each class, so that no class waits behind another's steps.
func NewScheduler(workerCount int) *Scheduler { return newScheduler(workerCount, &realMachine{}) }

func newScheduler(workerCount int, machine machine) *Scheduler {
	pointReadWorkerCount := int64(budget.GetPointReadWorkerCount(workerCount))
	rangeReadWorkerCount := pointReadWorkerCount * 2 / 3
	s := &Scheduler{
		machine: machine, workerCount: workerCount,
		pointReadWorkers: fairqueue.NewSemaphore(pointReadWorkerCount), rangeReadWorkers: fairqueue.NewSemaphore(rangeReadWorkerCount),
		cachedReadWorkers: fairqueue.NewSemaphore(int64(workerCount)), recentKeys: newRecentKeys(workerCount),
		unwrittenReads:    semaphore.NewWeighted(rangeReadWorkerCount * 7 / 8),
		readGates:         newReadGates(int64(workerCount), pointReadWorkerCount, rangeReadWorkerCount),
		linkProbeRequests: make(chan struct{}), cpuTarget: targetController{target: minCPUDelayTarget},
	}
	s.getSocketWriters = sync.OnceValue(s.newSocketWriters)
	for resource := range s.buckets {
		s.buckets[resource] = bucket{controller: newController(delayTargets[resource], 0), startTime: time.Now()}
	}
	addFlow := func(class Class, freeWorkerCount int, expectedCost cost) *flow {
		added := &flow{class: class, freeWorkerCount: freeWorkerCount, expectedCost: expectedCost, requests: fairqueue.NewQueue[grant]()}
		s.flows = append(s.flows, added)
		return added
	}
	for class := range classCount {
		s.stepFlows[class] = addFlow(class, workerCount, cost{})
		s.sendFlows[class] = addFlow(class, unlimitedWorkerCount, cost{CPU: machine.getSendSecondsPerByte(), Link: 1})
	}
	s.timer = time.AfterFunc(time.Hour, s.handleTimer)
	s.timer.Stop()
	return s
}

// GetWorkerCount returns the number of workers of each class.
func (s *Scheduler) GetWorkerCount() int { return s.workerCount }

// RunStep calls step on the caller's goroutine, as a worker of the class, and charges the CPU time and
// the disk bytes of that goroutine. A step is short, does not call the Scheduler, and never waits for a client.
func (s *Scheduler) RunStep(ctx context.Context, class Class, client budget.ClientID, step func() error) (err error) {
	switch class {
	case CachedRead:
		return runOnWorker(ctx, s.cachedReadWorkers, client, step)
	case PointRead:
		return runOnWorker(ctx, s.pointReadWorkers, client, step)
	case ShortRangeRead:
		return runOnWorker(ctx, s.rangeReadWorkers, client, func() error { return runOnWorker(ctx, s.pointReadWorkers, client, step) })
	}
	running := s.stepFlows[class]
	chargedCost, err := s.waitForGrant(ctx, running, client, 1)
	if err != nil {
		return err
	}
	used := s.machine.measureStep(func() { err = step() })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.refillTokensLocked(now)
	var correction cost
	for resource, tokens := range used {
		correction[resource] = tokens - chargedCost[resource]
		// Work that finds its data in memory does not wait for the disk.
		running.expectedCost[resource] = min((running.expectedCost[resource]+tokens)/2, 2*tokens)
	}
	s.chargeLocked(running, fairqueue.GetTenant(ctx).Priority, correction)
	running.freeWorkerCount++
	s.dispatchLocked(now)
	return err
}

func runOnWorker(ctx context.Context, workers *fairqueue.Semaphore, client budget.ClientID, step func() error) error {
	if err := workers.Acquire(ctx, fairqueue.Request{Client: client, Cost: 1}); err != nil {
		return err
	}
	defer workers.Release(1)
	return step()
}

// WaitToSend delays sizeBytes of a bulk response while the CPUs or the link have a queue.
// Sending is most of a list's CPU cost, and happens on transport goroutines that no worker covers.
func (s *Scheduler) WaitToSend(ctx context.Context, class Class, client budget.ClientID, sizeBytes int) error {
	_, err := s.waitForGrant(ctx, s.sendFlows[class], client, sizeBytes)
	return err
}

// TrySend is WaitToSend if that would not wait. Otherwise it returns false, and charges nothing.
func (s *Scheduler) TrySend(class Class, sizeBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	canStart := s.canStartLocked(s.sendFlows[class], fairqueue.Normal, now)
	if canStart {
		s.startRequestLocked(s.sendFlows[class], fairqueue.Normal, int64(sizeBytes), now)
	}
	return canStart
}

// IsLimiting reports whether bulk work has recently waited for the resource.
func (s *Scheduler) IsLimiting(resource Resource) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.buckets[resource].waitTime) < limitingDuration
}

// SetMaintenanceBacklog raises the share of Maintenance as fraction goes from 0 to 1. From 1 on, it waits for no tokens.
func (s *Scheduler) SetMaintenanceBacklog(fraction float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maintenanceBacklog = fraction
	s.dispatchLocked(time.Now())
}
