package storm

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/tools/localcluster"
)

// Latency summarizes a distribution, with an error of at most 1%.
type Latency struct {
	Count            int64   `json:"count"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

// SummarizeLatency takes a histogram of microseconds.
func SummarizeLatency(histogram *hdrhistogram.Histogram) Latency {
	if histogram.TotalCount() == 0 {
		return Latency{}
	}
	getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{histogram.TotalCount(), getMilliseconds(50), getMilliseconds(99), getMilliseconds(99.9), getMilliseconds(100)}
}

// WriteSummary describes the writes that were scheduled in a window.
type WriteSummary struct {
	// OfferedCount is the sum of the other two counts.
	OfferedCount      int `json:"offered"`
	AcknowledgedCount int `json:"acknowledged"`
	FailedCount       int `json:"failed"`
	// Latency counts from the scheduled time. A failed write counts as at least clients.WriteTimeout.
	Latency Latency `json:"latency"`
	// SendDelay is the part of Latency before the writer sent the request, which no server causes.
	SendDelay Latency `json:"send_delay"`
}

// GetFailedPercent returns zero if no write was offered.
func (s WriteSummary) GetFailedPercent() float64 {
	return 100 * float64(s.FailedCount) / float64(max(1, s.OfferedCount))
}

func summarizeWrites(writes []clients.OfferedWrite) WriteSummary {
	summary := WriteSummary{OfferedCount: len(writes)}
	histogram, sendDelays := clients.NewLatencyHistogram(), clients.NewLatencyHistogram()
	for _, write := range writes {
		_ = sendDelays.RecordValue(max(0, write.SendTime-write.ScheduledTime).Microseconds()) // The histogram's range exceeds any run.
		latency := write.EndTime - write.ScheduledTime
		if write.IsAcknowledged {
			summary.AcknowledgedCount++
		} else {
			summary.FailedCount++
			latency = max(latency, clients.WriteTimeout)
		}
		_ = histogram.RecordValue(max(0, latency).Microseconds()) // The histogram's range exceeds any run.
	}
	summary.Latency, summary.SendDelay = SummarizeLatency(histogram), SummarizeLatency(sendDelays)
	return summary
}

// summarizeReads covers the reads that began from startTime until before endTime.
func summarizeReads(reads []clients.TimedRead, startTime, endTime time.Duration) (_ Latency, failedCount int) {
	histogram := clients.NewLatencyHistogram()
	for _, read := range reads {
		if read.Record.StartTime >= startTime && read.Record.StartTime < endTime {
			_ = histogram.RecordValue(read.Duration.Microseconds()) // The histogram's range exceeds any run.
			if read.IsFailed {
				failedCount++
			}
		}
	}
	return SummarizeLatency(histogram), failedCount
}

// findLongestWriteGap returns the longest interval without an acknowledgement
// that overlaps the window from startTime to endTime. It counts in full.
func findLongestWriteGap(writes []clients.OfferedWrite, startTime, endTime time.Duration) (longestGap time.Duration) {
	var times []time.Duration
	for _, write := range writes {
		if write.IsAcknowledged {
			times = append(times, write.EndTime)
		}
	}
	slices.Sort(times)
	if len(times) == 0 || times[0] > startTime {
		times = slices.Insert(times, 0, startTime)
	}
	times = append(times, max(endTime, times[len(times)-1]))
	for i := 1; i < len(times) && times[i-1] < endTime; i++ {
		if times[i] > startTime {
			longestGap = max(longestGap, times[i]-times[i-1])
		}
	}
	return longestGap
}

// MemoryPeak is a member's highest sampled non-reclaimable memory, and its parts at that moment.
type MemoryPeak struct {
	TotalBytes        int64 `json:"total_bytes"`
	AnonymousBytes    int64 `json:"anonymous_bytes"`
	KernelBytes       int64 `json:"kernel_bytes"`
	SocketBytes       int64 `json:"socket_bytes"`
	DirtyBytes        int64 `json:"dirty_bytes"`
	SharedMemoryBytes int64 `json:"shared_memory_bytes"`
}

func findMemoryPeaks(samples []sample) (peaks []MemoryPeak) {
	for _, sample := range samples {
		for index, usage := range sample.members {
			if index == len(peaks) {
				peaks = append(peaks, MemoryPeak{})
			}
			if total := usage.GetNonReclaimableBytes(); total > peaks[index].TotalBytes {
				peaks[index] = MemoryPeak{total, usage.AnonymousBytes, usage.KernelBytes, usage.SocketBytes, usage.DirtyBytes, usage.SharedMemoryBytes}
			}
		}
	}
	return peaks
}

// Phase holds the measurements of one window of a run.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`

	Writes WriteSummary `json:"writes"`
	// WritesPerSecond counts the acknowledgements that arrived in the window.
	WritesPerSecond        float64 `json:"writes_per_second"`
	LongestWriteGapSeconds float64 `json:"longest_write_gap_seconds"`
	// WatchLag is the time from sending a write until a long-lived watcher has its event.
	WatchLag Latency `json:"watch_lag"`

	// ReadLatency describes the read probes and the reads before writes. Both latencies include the failed reads.
	ReadLatency     Latency `json:"read_latency,omitzero"`
	FailedReadCount int     `json:"failed_reads,omitempty"`
	// A consistent read fails unless its watch has reached the store's revision within clients.ConsistentReadTimeout.
	ConsistentReadLatency     Latency `json:"consistent_read_latency,omitzero"`
	FailedConsistentReadCount int     `json:"failed_consistent_reads,omitempty"`
	// RenewalLatency describes the acknowledged renewals of the objects' leases, from their scheduled times.
	RenewalLatency Latency `json:"renewal_latency,omitzero"`

	// For a cluster that the run did not start, the server figures come from the members' metrics, which have none for the disk.
	ServerCores float64   `json:"server_cores,omitempty"`
	MemberCores []float64 `json:"member_cores,omitempty"`
	// The disk figures are sums over the members.
	DiskReadBytes           int64        `json:"disk_read_bytes,omitempty"`
	DiskWriteBytes          int64        `json:"disk_write_bytes,omitempty"`
	DiskReadBytesPerSecond  float64      `json:"disk_read_bytes_per_second,omitempty"`
	DiskWriteBytesPerSecond float64      `json:"disk_write_bytes_per_second,omitempty"`
	MemoryPeaks             []MemoryPeak `json:"memory_peaks,omitempty"`
	// PeakDiskUseBytes is the highest sampled size of a member's data directory.
	PeakDiskUseBytes int64 `json:"peak_disk_use_bytes,omitempty"`

	WriterCores     float64 `json:"writer_cores"`
	WatcherCores    float64 `json:"watcher_cores"`
	ControllerCores float64 `json:"controller_cores"`
	// Of the CPUs that the run may use, StealCores is what the hypervisor withheld, and OtherCores what programs outside the run used.
	IdleCores  float64 `json:"idle_cores"`
	StealCores float64 `json:"steal_cores"`
	OtherCores float64 `json:"other_cores"`
}

// measurePhase requires that startTime and endTime are whole seconds.
func (s *session) measurePhase(name string, startTime, endTime time.Duration) Phase {
	phase := Phase{Name: name, Seconds: (endTime - startTime).Seconds()}
	var scheduledWrites []clients.OfferedWrite
	for _, write := range s.offeredWrites {
		if write.ScheduledTime >= startTime && write.ScheduledTime < endTime {
			scheduledWrites = append(scheduledWrites, write)
		}
		if write.IsAcknowledged && write.EndTime >= startTime && write.EndTime < endTime {
			phase.WritesPerSecond += 1 / phase.Seconds
		}
	}
	phase.Writes = summarizeWrites(scheduledWrites)
	phase.LongestWriteGapSeconds = findLongestWriteGap(s.offeredWrites, startTime, endTime).Seconds()

	lags := clients.NewLatencyHistogram()
	for second := int(startTime / time.Second); second < int(endTime/time.Second); second++ {
		if snapshot := s.watcherResult.LagBySecond[second]; snapshot != nil {
			lags.Merge(hdrhistogram.Import(snapshot))
		}
	}
	phase.WatchLag = SummarizeLatency(lags)

	phase.ReadLatency, phase.FailedReadCount = summarizeReads(s.pointReads, startTime, endTime)
	phase.ConsistentReadLatency, phase.FailedConsistentReadCount = summarizeReads(s.consistentReads, startTime, endTime)

	phase.RenewalLatency = summarizeWrites(slices.DeleteFunc(slices.Clone(s.renewals), func(renewal clients.OfferedWrite) bool {
		return renewal.ScheduledTime < startTime || renewal.ScheduledTime >= endTime
	})).Latency

	samples := s.samples[s.findSampleIndex(startTime) : s.findSampleIndex(endTime)+1]
	phase.MemoryPeaks = findMemoryPeaks(samples)
	for _, sample := range samples {
		phase.PeakDiskUseBytes = max(phase.PeakDiskUseBytes, sample.diskUseBytes)
	}
	first, last := samples[0], samples[len(samples)-1]
	seconds := max(last.time-first.time, pollInterval).Seconds()
	for index, usage := range last.members {
		var earlier localcluster.Usage
		if index < len(first.members) {
			earlier = first.members[index]
		}
		cores := (usage.CPUTime - earlier.CPUTime).Seconds() / seconds
		phase.MemberCores = append(phase.MemberCores, cores)
		phase.ServerCores += cores
		phase.DiskReadBytes += usage.DiskReadBytes - earlier.DiskReadBytes
		phase.DiskWriteBytes += usage.DiskWriteBytes - earlier.DiskWriteBytes
	}
	phase.DiskReadBytesPerSecond, phase.DiskWriteBytesPerSecond = float64(phase.DiskReadBytes)/seconds, float64(phase.DiskWriteBytes)/seconds
	phase.WriterCores = (last.writerCPUTime - first.writerCPUTime).Seconds() / seconds
	phase.WatcherCores = (last.watchers.CPUTime - first.watchers.CPUTime).Seconds() / seconds
	phase.ControllerCores = last.getControllerCPUTimeSince(first).Seconds() / seconds
	phase.IdleCores = (last.host.idleSeconds - first.host.idleSeconds) / seconds
	phase.StealCores = (last.host.stealSeconds - first.host.stealSeconds) / seconds
	if s.cluster != nil && s.joined == nil {
		phase.OtherCores = max(0, (last.host.busySeconds-first.host.busySeconds-last.getClientCPUTimeSince(first).Seconds())/seconds-phase.ServerCores)
	}
	return phase
}
