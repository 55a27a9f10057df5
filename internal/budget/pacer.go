package budget

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// WorkClass is a kind of bulk work. Each class has its own workers, so that no
// class waits behind another.
type WorkClass int

// The classes of bulk work.
const (
	WorkList WorkClass = iota
	WorkWatchCatchUp
	WorkReplication
	WorkMaintenance
	// WorkPointRead is not bulk work. Its workers never idle, and only bound the working memory of short reads.
	WorkPointRead
	workClassCount
)

const (
	// BulkWorkerCount is a member's number of workers for each class of bulk work.
	BulkWorkerCount = 4
	// pointReadWorkerFactor gives short reads more workers, because they wait for the disk.
	pointReadWorkerFactor = 4
	maxWorkerCount        = BulkWorkerCount * (int64(WorkPointRead) + pointReadWorkerFactor)
)

const (
	// latencyTarget is the average commit latency up to which bulk work runs at full speed.
	latencyTarget = 40 * time.Millisecond
	// latencyTimeConstant is the time in which an observation loses 63% of its weight.
	latencyTimeConstant = 500 * time.Millisecond
	// minimumSleep avoids a timer per step: shorter idle periods accumulate.
	minimumSleep = 2 * time.Millisecond
)

// computeIdleRatio returns how long a worker idles per unit of working time.
// The ratio is capped, because commit latency can be high for reasons that bulk
// work does not cause, and replication and maintenance must outrun the writes.
func computeIdleRatio(class WorkClass, commitLatency time.Duration) float64 {
	maximum := 1.0
	if class == WorkList {
		maximum = 3
	}
	return min(max(float64(commitLatency-latencyTarget)/float64(latencyTarget), 0), maximum)
}

// Pacer runs bulk work on a bounded number of workers, and makes them idle when
// writes slow down.
type Pacer struct {
	// workers holds, for each free worker of a class, the idle time that it owes.
	workers [workClassCount]chan time.Duration
	sends   sendLimiter
	link    *linkLimiter

	// mutex protects the fields below.
	mutex           sync.Mutex
	averageLatency  float64
	observationTime time.Time
}

// NewPacer returns a pacer with workerCount workers in each class.
func NewPacer(workerCount int) *Pacer {
	pacer := &Pacer{sends: sendLimiter{limiter: rate.NewLimiter(rate.Inf, sendBurstBytes)}, link: newLinkLimiter()}
	for class := range pacer.workers {
		if WorkClass(class) == WorkPointRead {
			workerCount *= pointReadWorkerFactor
		}
		pacer.workers[class] = make(chan time.Duration, workerCount)
		for range workerCount {
			pacer.workers[class] <- 0
		}
	}
	return pacer
}

// GetWorkerCount returns the number of workers in each class.
func (p *Pacer) GetWorkerCount() int { return cap(p.workers[WorkList]) }

// Run calls step on the caller's goroutine once a worker of the class is free,
// in FIFO order. A step is short, does not call Run, and never waits for a client.
func (p *Pacer) Run(ctx context.Context, class WorkClass, step func() error) error {
	var idleTime time.Duration
	select {
	case idleTime = <-p.workers[class]:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { p.workers[class] <- idleTime }()
	if class == WorkPointRead {
		return step()
	}
	if idleTime >= minimumSleep {
		select {
		case <-time.After(idleTime):
			idleTime = 0
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	startTime := time.Now()
	err := step()
	idleTime += time.Duration(float64(min(time.Since(startTime), time.Second)) * computeIdleRatio(class, p.GetCommitLatency()))
	return err
}

// ObserveCommitLatency records the time from a proposal to its application.
func (p *Pacer) ObserveCommitLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	weight := p.getRemainingWeightLocked(now)
	p.averageLatency = p.averageLatency*weight + float64(latency)*(1-weight)
	p.observationTime = now
}

// GetCommitLatency returns the moving average of the observed latencies. It
// decays to zero when there are no writes.
func (p *Pacer) GetCommitLatency() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(p.averageLatency * p.getRemainingWeightLocked(time.Now()))
}

func (p *Pacer) getRemainingWeightLocked(now time.Time) float64 {
	return math.Exp(-float64(now.Sub(p.observationTime)) / float64(latencyTimeConstant))
}
