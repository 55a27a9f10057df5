package budget

import (
	"os"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
)

// At these targets the CPUs are almost fully used, and a write, which crosses
// some twenty goroutines, is still fast. See journal/pacing.md.
const (
	// goroutineWaitTarget is the mean time that a runnable goroutine waits for a thread.
	goroutineWaitTarget = 500 * time.Microsecond
	// threadWaitTarget is the mean time that a runnable thread waits for a CPU. The ratio of
	// waiting to running time would not do: it rises as a member sends less.
	threadWaitTarget = 400 * time.Microsecond
)

// schedulingTotals holds counters of the Go and kernel schedulers. The first
// shows when this process has more work than threads. The second shows when the
// machine has more threads than CPUs, which the first does not notice.
type schedulingTotals struct {
	goroutineSampleCount, goroutineWaitSeconds float64
	threadSliceCount, threadWaitSeconds        float64
}

func readSchedulingTotals() (totals schedulingTotals) {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		totals.goroutineSampleCount += float64(count)
		totals.goroutineWaitSeconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	// Without /proc the thread counters stay zero.
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			totals.threadSliceCount += float64(statistics.RunTimeslices)
			totals.threadWaitSeconds += time.Duration(statistics.WaitingNanoseconds).Seconds()
		}
	}
	return totals
}

// computeCPULoad returns the larger of the two waits between start and end, relative to its target.
func computeCPULoad(start, end schedulingTotals) float64 {
	goroutineWait := (end.goroutineWaitSeconds - start.goroutineWaitSeconds) / max(end.goroutineSampleCount-start.goroutineSampleCount, 1)
	threadWait := (end.threadWaitSeconds - start.threadWaitSeconds) / max(end.threadSliceCount-start.threadSliceCount, 1)
	return max(goroutineWait/goroutineWaitTarget.Seconds(), threadWait/threadWaitTarget.Seconds())
}
