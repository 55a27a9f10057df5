package storm

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// FormatDiagnosis returns the figures that locate a storm's bottleneck, in at most about 1,000 characters.
func (r *Report) FormatDiagnosis() string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	result, storm := r.Storm, r.GetStormPhase()
	addLine("%s: storm %s, lists %s, median %s, bound %s, memory %d MiB", r.Name, formatSeconds(result.Seconds),
		formatSeconds(result.ListsSeconds), formatSeconds(result.MedianControllerSeconds), r.Bound, r.getPeakMemoryBytes()/humanize.MiByte)
	for _, phase := range []Phase{r.GetWarmUpPhase(), storm} {
		addLine(" %s: p50/p99 ms write %.1f/%.0f (unsent %.1f/%.0f) lag %.0f/%.0f; cores server %.1f writer %.1f watcher %.1f controller %.1f idle %.1f steal %.1f other %.1f",
			phase.Name, phase.Writes.Latency.P50Milliseconds, phase.Writes.Latency.P99Milliseconds,
			phase.Writes.SendDelay.P50Milliseconds, phase.Writes.SendDelay.P99Milliseconds, phase.WatchLag.P50Milliseconds, phase.WatchLag.P99Milliseconds,
			phase.ServerCores, phase.WriterCores, phase.WatcherCores, phase.ControllerCores, phase.IdleCores, phase.StealCores, phase.OtherCores)
	}
	addLine(" CPU s/GB: server %.2f (%.2f with writes), controllers %.2f; GB: listed %.1f, list wire %.1f, controller events %.1f, disk read %.1f",
		result.NetServerCPUSecondsPerGB, result.ServerCPUSecondsPerGB, result.ControllerCPUSecondsPerGB,
		float64(result.ListedBytes)/1e9, float64(result.ListWireBytes)/1e9, float64(result.WatchWireBytes)/1e9, float64(storm.DiskReadBytes)/1e9)
	if counters := result.MemberCounters; counters != (MemberCounters{}) {
		addLine(" members: %s", counters)
	}
	if reads := storm.ConsistentReadLatency; reads.Count > 0 {
		addLine(" consistent reads: p50/p99 ms %.0f/%.0f, %d of %d failed", reads.P50Milliseconds, reads.P99Milliseconds, storm.FailedConsistentReadCount, reads.Count)
	}
	if len(result.Tenants) > 0 {
		addLine(" tenants: %s", formatTenants(result.Tenants))
	}
	addLine(" %d restarted lists, %d relists, longest write gap %.2f s", result.RestartedListCount, r.RelistCount, storm.LongestWriteGapSeconds)
	if r.IsValid {
		addLine(" VALID%s", r.formatMemoryCaveat())
	} else {
		addLine(" INVALID: %.300s", strings.Join(r.InvalidReasons, "; "))
	}
	return text.String()
}

func (r *Report) getPeakMemoryBytes() (memoryBytes int64) {
	for _, peak := range r.MemoryPeaks {
		memoryBytes = max(memoryBytes, peak.TotalBytes)
	}
	return memoryBytes
}
