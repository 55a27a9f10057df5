package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// addedWriteLatency is what a queue for the CPUs may add to the mean latency of writes. Their p99 is about three times the mean.
	addedWriteLatency = 15 * time.Millisecond
	// The target for the CPU delay stays within these limits, so that a slow disk or another member cannot stop bulk work.
	minCPUDelayTarget = 400 * time.Microsecond
	maxCPUDelayTarget = 4 * time.Millisecond
	// In each interval the target changes by up to targetGain. The rate must have time to follow.
	targetGain = 0.05
)

// latencySum accumulates latencies without a lock.
type latencySum struct{ count, nanoseconds atomic.Int64 }

func (s *latencySum) addLatency(latency time.Duration) {
	s.nanoseconds.Add(int64(latency))
	s.count.Add(1)
}

// takeMean returns the mean since the previous call, or zero.
func (s *latencySum) takeMean() time.Duration {
	count := s.count.Swap(0)
	if count == 0 {
		return 0
	}
	return time.Duration(s.nanoseconds.Swap(0) / count)
}

// targetController finds the CPU delay at which writes take addedWriteLatency longer. It is a pure value.
//
// It sets no rate itself: all members measure about the same write latency, and only the CPU delay tells which of them causes it.
type targetController struct {
	target time.Duration
	// baseline is the mean write latency while the CPUs have no queue.
	baseline time.Duration
}

// computeNext returns the state after an interval. writeLatency is zero without writes. Nothing
// then measures what reads and the writes of other members suffer, so the target falls.
func (c targetController) computeNext(writeLatency, cpuDelay time.Duration) targetController {
	load := 2.0
	if writeLatency > 0 {
		if cpuDelay < minCPUDelayTarget/2 {
			c.baseline += (writeLatency - c.baseline) / settlingIntervalCount
		}
		load = min(max(float64(writeLatency-c.baseline)/float64(addedWriteLatency), 0), load)
	}
	// A target that the delay stays far below has not been tested.
	if load > 1 || cpuDelay > c.target/2 {
		c.target = min(max(time.Duration(float64(c.target)*math.Exp(targetGain*(1-load))), minCPUDelayTarget), maxCPUDelayTarget)
	}
	return c
}

// ObserveWriteLatency records the time from the proposal of a small write to its result.
func (s *Scheduler) ObserveWriteLatency(latency time.Duration) { s.writeLatencies.addLatency(latency) }
