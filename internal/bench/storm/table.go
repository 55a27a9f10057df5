package storm

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// table is rows of tab-separated cells. An empty row starts new columns.
type table struct{ rows []string }

func (t *table) addRow(format string, arguments ...any) {
	t.rows = append(t.rows, fmt.Sprintf(format, arguments...))
}

// formatText aligns the columns, with at least paddingWidth spaces between them.
func (t *table) formatText(paddingWidth int) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, paddingWidth, ' ', 0)
	// Writing to a strings.Builder cannot fail.
	_, _ = fmt.Fprintln(writer, strings.Join(t.rows, "\n"))
	_ = writer.Flush()
	return text.String()
}

// FormatTable returns the report as text for a terminal.
func (r *Report) FormatTable() string {
	t := &table{}
	if r.Storm != nil {
		r.Storm.addRows(t, r.Traffic.ControllerCount)
		r.addStormRows(t)
	} else {
		r.CatchUp.addRows(t)
	}
	t.addRow("")
	r.addPhaseRows(t, r.Phases[:len(r.Phases)-2*len(r.Repeats)])
	t.addRow("")
	for index, repeat := range r.Repeats {
		repeat.addRows(t, r.Traffic.ControllerCount)
		t.addRow("")
		r.addPhaseRows(t, r.Phases[2+2*index:][:2])
		t.addRow("")
	}
	t.addRow("Load\t%d objects in %.1f s", r.Traffic.ObjectCount, r.LoadSeconds)
	if len(r.MemoryPeaks) > 0 {
		t.addRow("Peak non-reclaimable memory\t%s", r.formatMemoryPeak())
	}
	if r.MemoryLimitBytes > 0 {
		t.addRow("OOM kills\t%d", r.OOMKillCount)
	}
	if r.DatabaseSizeBytes > 0 {
		t.addRow("Database size\t%s", humanize.Bytes(uint64(r.DatabaseSizeBytes)))
	}
	if r.Traffic.WatcherLeaseTTL > 0 || r.Traffic.LeaseCount > 0 {
		t.addRow("Expired leases\t%d", r.ExpiredLeaseCount)
	}
	t.addRow("Leader changes\t%d", r.LeaderChangeCount)
	t.addRow("Compactions, relists\t%d, %d", r.CompactionCount, r.RelistCount)
	t.addRow("Verified\t%d writes, %d lists with %d keys, %d watches with %d events",
		r.Verified.WriteCount, r.Verified.ListCount, r.Verified.KeyValueCount, r.Verified.WatchCount, r.Verified.EventCount)
	if r.Verified.ReadCount > 0 {
		t.addRow("Verified reads of one key\t%d", r.Verified.ReadCount)
	}
	t.addRow("Seed\t%d", r.Traffic.Seed)
	t.addRow("")

	var text strings.Builder
	if breakdown := r.FormatBreakdown(); breakdown != "" {
		text.WriteString(breakdown + "\n")
	}
	text.WriteString(t.formatText(3))
	for _, message := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(&text, "error (%d times): %s\n", r.ErrorCounts[message], message)
	}
	for _, answer := range r.WrongAnswers {
		fmt.Fprintf(&text, "WRONG ANSWER: %s\n", answer)
	}
	for _, reason := range r.InvalidReasons {
		fmt.Fprintf(&text, "INVALID: %s\n", reason)
	}
	if r.IsValid {
		text.WriteString("VALID" + r.formatMemoryCaveat() + "\n")
	}
	return text.String()
}

// formatMemoryCaveat qualifies the verdict of a run whose members no cgroup limited.
func (r *Report) formatMemoryCaveat() string {
	if r.ServerCommand != nil && r.MemoryLimitBytes == 0 {
		return ", but memory was not judged: the members had no limit"
	}
	return ""
}

func (r *Report) addStormRows(t *table) {
	if r.Bound.Seconds > 0 {
		var terms []string
		for _, name := range slices.Sorted(maps.Keys(r.Bound.TermSeconds)) {
			terms = append(terms, fmt.Sprintf("%s %.1f s", name, r.Bound.TermSeconds[name]))
		}
		t.addRow("Bound (s)\t%s (%s)", r.Bound, strings.Join(terms, ", "))
	}
	if roofline := r.RooflinePhase; roofline.Name != "" {
		t.addRow("Roofline server\twrite p99 %.0f ms, watch lag p99 %.0f ms, %.1f%% failed writes",
			roofline.Writes.Latency.P99Milliseconds, roofline.WatchLag.P99Milliseconds, roofline.Writes.GetFailedPercent())
	}
	if r.MemoryLimitBytes > 0 {
		memberBytes := r.Storm.ListedBytes / int64(r.controllerMemberCount)
		t.addRow("Listed from each member\t%s, %.1f times its memory limit", humanize.Bytes(uint64(memberBytes)), float64(memberBytes)/float64(r.MemoryLimitBytes))
	}
	if r.CatchUp != nil {
		t.addRow("Stopped follower's catch-up\t%s (%s, %d writes behind)", formatSeconds(r.CatchUp.Seconds), r.CatchUp.Member, r.CatchUp.FaultWriteCount)
	}
	if stalled := r.Storm.StalledWatchers; stalled.Count > 0 {
		t.addRow("Stalled watchers\t%d, of which %d were evicted and %d resumed", stalled.Count, stalled.EvictedCount, stalled.ResumedCount)
	}
	if len(r.Storm.Tenants) > 0 {
		t.addRow("Tenants\t%s", formatTenants(r.Storm.Tenants))
	}
	t.addRow("Parameters\t%s", strings.Join(r.Parameters, ", "))
}

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return "not finished"
	}
	return fmt.Sprintf("%.1f s", *seconds)
}

func (r *StormResult) addRows(t *table, controllerCount int) {
	t.addRow("Storm time\t%s", formatSeconds(r.Seconds))
	t.addRow("Lists only\t%s (%d of %d controllers, %s)", formatSeconds(r.ListsSeconds), r.ListedCount, controllerCount, humanize.Bytes(uint64(r.ListedBytes)))
	t.addRow("Wire bytes\t%s of lists, %s of their watches", humanize.Bytes(uint64(r.ListWireBytes)), humanize.Bytes(uint64(r.WatchWireBytes)))
	t.addRow("Restarted lists\t%d", r.RestartedListCount)
	t.addRow("Median controller\t%s", formatSeconds(r.MedianControllerSeconds))
	if r.ServerCPUSecondsPerGB != 0 {
		t.addRow("Server CPU for lists\t%.2f s/GB (%.2f with the writes and watches)", r.NetServerCPUSecondsPerGB, r.ServerCPUSecondsPerGB)
	}
	t.addRow("Controller CPU\t%.2f s/GB", r.ControllerCPUSecondsPerGB)
	if r.MemberCounters != (MemberCounters{}) {
		t.addRow("Members' metrics\t%s", r.MemberCounters)
	}
	if r.Fault != FaultNone {
		t.addRow("Fault\t%s", r.Fault)
	}
}

func (r *CatchUpResult) addRows(t *table) {
	t.addRow("Catch-up time\t%s (%s, %s)", formatSeconds(r.Seconds), r.Member, r.Scenario)
	if r.Scenario == ScenarioJoin {
		t.addRow("Interruption\t%s", r.Interruption)
	} else {
		t.addRow("Writes during the fault\t%d", r.FaultWriteCount)
	}
	if r.DiskLimitBytesPerSecond > 0 {
		t.addRow("Disk limit\t%s/s", humanize.Bytes(r.DiskLimitBytesPerSecond))
	}
	if r.RevisionLag != nil {
		t.addRow("Revisions behind\t%d", *r.RevisionLag)
	}
	if r.SnapshotCount == nil {
		t.addRow("Snapshots sent\tno member exports a count")
	} else {
		t.addRow("Snapshots sent\t%d", *r.SnapshotCount)
	}
}

func (l Latency) formatPercentiles() string {
	if l.Count == 0 {
		return "not measured"
	}
	return fmt.Sprintf("%.1f, %.1f, %.0f, %.0f", l.P50Milliseconds, l.P99Milliseconds, l.P999Milliseconds, l.MaxMilliseconds)
}

func formatPeaks(peaks []MemoryPeak) string {
	var cells []string
	for _, peak := range peaks {
		cells = append(cells, fmt.Sprint(peak.TotalBytes/humanize.MiByte))
	}
	return strings.Join(cells, " ")
}

func (r *Report) addPhaseRows(t *table, phases []Phase) {
	addPhaseRow := func(name string, formatCell func(Phase) string) {
		for _, phase := range phases {
			name += "\t" + formatCell(phase)
		}
		t.addRow("%s", name)
	}
	addPhaseRow("", func(p Phase) string { return fmt.Sprintf("%s (%.0f s)", p.Name, p.Seconds) })
	addPhaseRow("Writes/s", func(p Phase) string { return fmt.Sprintf("%.0f", p.WritesPerSecond) })
	addPhaseRow("Failed writes", func(p Phase) string { return fmt.Sprintf("%d of %d", p.Writes.FailedCount, p.Writes.OfferedCount) })
	addPhaseRow("Write p50, p99, p99.9, max (ms)", func(p Phase) string { return p.Writes.Latency.formatPercentiles() })
	addPhaseRow("Of that, before the writer sent (ms)", func(p Phase) string { return p.Writes.SendDelay.formatPercentiles() })
	addPhaseRow("Watch lag p50, p99, p99.9, max (ms)", func(p Phase) string { return p.WatchLag.formatPercentiles() })
	if r.Traffic.ReadProbeInterval > 0 || r.Traffic.UsesKubernetesWrites {
		addPhaseRow("Read p50, p99, p99.9, max (ms)", func(p Phase) string { return p.ReadLatency.formatPercentiles() })
	}
	if r.Traffic.ConsistentReadInterval > 0 {
		addPhaseRow("Failed consistent reads", func(p Phase) string {
			return fmt.Sprintf("%d of %d", p.FailedConsistentReadCount, p.ConsistentReadLatency.Count)
		})
	}
	if r.Traffic.LeaseCount > 0 {
		addPhaseRow("Renewals/s", func(p Phase) string { return fmt.Sprintf("%.0f", float64(p.RenewalLatency.Count)/p.Seconds) })
		addPhaseRow("Renewal p50, p99, p99.9, max (ms)", func(p Phase) string { return p.RenewalLatency.formatPercentiles() })
	}
	addPhaseRow("Longest write gap (s)", func(p Phase) string { return fmt.Sprintf("%.3f", p.LongestWriteGapSeconds) })
	addPhaseRow("Writer, watcher, controller cores", func(p Phase) string {
		return fmt.Sprintf("%.1f, %.1f, %.1f", p.WriterCores, p.WatcherCores, p.ControllerCores)
	})
	addPhaseRow("Idle cores", func(p Phase) string { return fmt.Sprintf("%.1f", p.IdleCores) })
	addPhaseRow("Steal, other programs' cores", func(p Phase) string { return fmt.Sprintf("%.1f, %.1f", p.StealCores, p.OtherCores) })
	if len(r.MemoryPeaks) == 0 {
		return
	}
	addPhaseRow("Server cores, by member", func(p Phase) string { return fmt.Sprintf("%.1f %.1f", p.ServerCores, p.MemberCores) })
	if r.ServerCommand != nil {
		addPhaseRow("Disk reads, writes (MB/s)", func(p Phase) string {
			return fmt.Sprintf("%.0f, %.0f", p.DiskReadBytesPerSecond/1e6, p.DiskWriteBytesPerSecond/1e6)
		})
		addPhaseRow("Peak disk use of a member (GB)", func(p Phase) string { return fmt.Sprintf("%.1f", float64(p.PeakDiskUseBytes)/1e9) })
	}
	addPhaseRow("Peak memory by member (MiB)", func(p Phase) string { return formatPeaks(p.MemoryPeaks) })
}

func (r *Report) formatMemoryPeak() string {
	peak := slices.MaxFunc(r.MemoryPeaks, func(a, b MemoryPeak) int { return cmp.Compare(a.TotalBytes, b.TotalBytes) })
	limit := "without a limit, so only anonymous and shared memory count"
	if r.ServerCommand == nil {
		limit = "from the members' metrics"
	} else if r.MemoryLimitBytes > 0 {
		limit = fmt.Sprintf("at most %.0f%% of %s", 100*float64(peak.TotalBytes)/float64(r.MemoryLimitBytes), humanize.IBytes(uint64(r.MemoryLimitBytes)))
	}
	return fmt.Sprintf("%s MiB, %s (anonymous %d, kernel %d, socket %d, dirty %d, shared %d)", formatPeaks(r.MemoryPeaks), limit,
		peak.AnonymousBytes/humanize.MiByte, peak.KernelBytes/humanize.MiByte, peak.SocketBytes/humanize.MiByte,
		peak.DirtyBytes/humanize.MiByte, peak.SharedMemoryBytes/humanize.MiByte)
}
