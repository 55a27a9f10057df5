package admission

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// copiesPerSend is the CPU cost of sending bytes through gRPC and TCP, relative to copying them within the CPU's cache.
const copiesPerSend = 30

// machine is what a Scheduler measures. The simulation replaces it.
type machine interface {
	getCoreCount() int
	getSendSecondsPerByte() float64
	// measureCPUDelay returns the mean wait for a CPU since its previous call. Only one goroutine calls it.
	measureCPUDelay() time.Duration
	measureStep(step func()) cost
}

type realMachine struct {
	totals     schedulingTotals
	totalsTime time.Time
}

func (*realMachine) getCoreCount() int { return runtime.GOMAXPROCS(0) }

func (*realMachine) getSendSecondsPerByte() float64 {
	return copiesPerSend * measureCopySecondsPerByte()
}

// measureCopySecondsPerByte takes the fastest of several copies, which the machine's load does not change.
var measureCopySecondsPerByte = sync.OnceValue(func() float64 {
	const sizeBytes, copyCount = 128 << 10, 50
	buffer, fastest := make([]byte, 2*sizeBytes), time.Second
	for range copyCount {
		startTime := time.Now()
		copy(buffer, buffer[sizeBytes:])
		copy(buffer[sizeBytes:], buffer)
		fastest = min(fastest, time.Since(startTime))
	}
	return fastest.Seconds() / (2 * sizeBytes)
})

// schedulingTotals holds counters of the Go and kernel schedulers. The first
// shows when this process has more work than threads. The second shows when the
// machine has more threads than CPUs, which the first does not notice.
type schedulingTotals struct {
	goroutineSampleCount, goroutineWaitSeconds float64
	threadSliceCount, threadWaitSeconds        float64
}

// measureCPUDelay returns the larger of the two schedulers' waits, and zero after a pause in the measurements.
func (m *realMachine) measureCPUDelay() time.Duration {
	start, startTime := m.totals, m.totalsTime
	end := readSchedulingTotals()
	if m.totals, m.totalsTime = end, time.Now(); m.totalsTime.Sub(startTime) > maxIntervalDuration {
		return 0
	}
	goroutineWait := (end.goroutineWaitSeconds - start.goroutineWaitSeconds) / max(end.goroutineSampleCount-start.goroutineSampleCount, 1)
	threadWait := (end.threadWaitSeconds - start.threadWaitSeconds) / max(end.threadSliceCount-start.threadSliceCount, 1)
	return time.Duration(max(goroutineWait, threadWait) * float64(time.Second))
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
