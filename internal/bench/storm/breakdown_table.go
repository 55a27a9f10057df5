package storm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/bench/clients"
)

// markdown is a document of paragraphs and tables.
type markdown struct{ text strings.Builder }

func (m *markdown) addParagraph(format string, arguments ...any) {
	fmt.Fprintf(&m.text, "\n"+format+"\n", arguments...)
}

func (m *markdown) addRow(cells ...string) {
	fmt.Fprintf(&m.text, "| %s |\n", strings.Join(cells, " | "))
}

// addHeader begins a table whose columns after the first are aligned to the right.
func (m *markdown) addHeader(cells ...string) {
	m.text.WriteString("\n")
	m.addRow(cells...)
	m.text.WriteString("|---|" + strings.Repeat("--:|", len(cells)-1) + "\n")
}

// addFigureRow adds a row with one cell for each of columns.
func addFigureRow[Column any](m *markdown, name string, columns []Column, formatCell func(Column) string) {
	cells := []string{name}
	for _, column := range columns {
		cells = append(cells, formatCell(column))
	}
	m.addRow(cells...)
}

// FormatBreakdown returns the Markdown tables of where the first storm's time went, or "" if it has no Breakdown.
func (r *Report) FormatBreakdown() string {
	if r.Storm == nil || r.Storm.Breakdown == nil {
		return ""
	}
	m, breakdown := &markdown{}, r.Storm.Breakdown
	fmt.Fprintf(&m.text, "### Where the time goes in `%s`\n", cmp.Or(r.Name, "storm"))
	r.addBoundTable(m)
	breakdown.addStepTable(m)
	r.addRequestTable(m)
	r.addMemberTable(m)
	breakdown.addLastControllerTable(m)
	return m.text.String()
}

func (r *Report) addBoundTable(m *markdown) {
	storm, validity := r.GetStormPhase(), "valid"
	if !r.IsValid {
		validity = "invalid"
	}
	stormTime := fmt.Sprintf("not finished after %.0f", storm.Seconds)
	if r.Storm.Seconds != nil {
		stormTime = fmt.Sprintf("%.1f", *r.Storm.Seconds)
	}
	m.addHeader("Time", "s")
	m.addRow("**Storm**, "+validity, "**"+stormTime+"**")
	formatTerm := func(absence string, names ...BoundName) string {
		for _, name := range names {
			if seconds, isKnown := r.Bound.TermSeconds[name]; isKnown {
				return fmt.Sprintf("%.1f", seconds)
			}
		}
		return absence
	}
	rooflineName := "Roofline server"
	if r.Bound.TermSeconds[BoundRooflineLists] > 0 {
		rooflineName += ", lists only"
	}
	m.addRow(rooflineName, formatTerm("not run", BoundRoofline, BoundRooflineLists))
	m.addRow("Slowest client by itself", formatTerm("0", BoundClient))
	m.addRow("Reading "+humanize.Bytes(uint64(r.Bound.DiskBytes))+" from a disk once", formatTerm("no limit", BoundDisk))
	m.addRow("Sending "+humanize.Bytes(uint64(r.Bound.LinkBytes))+" over the links", formatTerm("no limit", BoundLink))
	m.addRow("Storm / bound", formatOptional("%.2f", r.GetBoundRatio()))
}

func (b *Breakdown) addStepTable(m *markdown) {
	m.addHeader("Controllers, s", "50%", "90%", "Last", "Finished")
	addStep := func(name string, d Distribution) {
		m.addRow(name, formatOptional("%.1f", d.P50Seconds), formatOptional("%.1f", d.P90Seconds), formatOptional("%.1f", d.LastSeconds), fmt.Sprintf("%d of %d", d.FinishedCount, d.Count))
	}
	addStep("Arrived", b.Arrived)
	addStep("Listed", b.Listed)
	if b.Streamed.Count > 0 && b.Paginated.Count > 0 {
		addStep("Listed by stream", b.Streamed)
		addStep("Listed by pages", b.Paginated)
	}
	addStep("Current", b.Current)
	addStep("From listed to current", b.CatchUp)
}

func (l Latency) formatTypicalAndSlowest() string {
	if l.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f, %.0f", l.P50Milliseconds, l.P99Milliseconds)
}

func (r *Report) addRequestTable(m *markdown) {
	phases := []Phase{r.GetWarmUpPhase(), r.GetStormPhase()}
	m.addHeader("Requests: p50, p99 in ms", "Warm-up", "Storm")
	addRequests := func(name string, getLatency func(Phase) (_ Latency, failedCount int)) {
		if latency, _ := getLatency(r.GetStormPhase()); latency.Count == 0 {
			return
		}
		addFigureRow(m, name, phases, func(phase Phase) string {
			latency, failedCount := getLatency(phase)
			if failedCount == 0 {
				return latency.formatTypicalAndSlowest()
			}
			return fmt.Sprintf("%s; %d of %d failed", latency.formatTypicalAndSlowest(), failedCount, latency.Count)
		})
	}
	addRequests("Write", func(p Phase) (Latency, int) { return p.Writes.Latency, p.Writes.FailedCount })
	addRequests("Event of a long-lived watcher", func(p Phase) (Latency, int) { return p.WatchLag, 0 })
	addRequests("Read of one key", func(p Phase) (Latency, int) { return p.ReadLatency, p.FailedReadCount })
	addRequests(fmt.Sprintf("Consistent read, limit %s", clients.ConsistentReadTimeout), func(p Phase) (Latency, int) { return p.ConsistentReadLatency, p.FailedConsistentReadCount })
	addRequests("Lease renewal", func(p Phase) (Latency, int) { return p.RenewalLatency, 0 })
	if pages := r.Storm.Breakdown.PageLatency; pages.Count > 0 {
		m.addRow("Page", "-", pages.formatTypicalAndSlowest())
	}
}

func (r *Report) addMemberTable(m *markdown) {
	breakdown := r.Storm.Breakdown
	header := []string{fmt.Sprintf("Members, first %.0f s", breakdown.WindowSeconds)}
	for index, member := range breakdown.Members {
		name := fmt.Sprint(index)
		if member.IsLeader {
			name += ", leader"
		}
		if member.CPULimitCores > 0 {
			name += fmt.Sprintf(", %.2g cores", member.CPULimitCores)
		}
		header = append(header, name)
	}
	m.addHeader(header...)
	addRow := func(name, format string, getFigures func(MemberBreakdown) []any) {
		addFigureRow(m, name, breakdown.Members, func(member MemberBreakdown) string { return fmt.Sprintf(format, getFigures(member)...) })
	}
	isLocal := r.ServerCommand != nil
	if isLocal {
		addRow("Computing: cores in user mode", "%.2f", func(b MemberBreakdown) []any { return []any{b.UserCores} })
		addRow("Sending and I/O: cores in the kernel", "%.2f", func(b MemberBreakdown) []any { return []any{b.KernelCores} })
	} else {
		addRow("Computing and sending: cores", "%.2f", func(b MemberBreakdown) []any { return []any{b.UserCores} })
	}
	addRow("Sent to controllers: lists, events in MB/s", "%.0f, %.0f", func(b MemberBreakdown) []any { return []any{b.ListBytesPerSecond / 1e6, b.WatchBytesPerSecond / 1e6} })
	if isLocal {
		addRow("On disk: threads", "%.2f", func(b MemberBreakdown) []any { return []any{b.DiskWaitThreads} })
		addRow("Disk reads, writes in MB/s", "%.0f, %.0f", func(b MemberBreakdown) []any {
			return []any{b.DiskReadBytesPerSecond / 1e6, b.DiskWriteBytesPerSecond / 1e6}
		})
		addRow("Waiting for a core or the quota: threads", "%.2f", func(b MemberBreakdown) []any { return []any{b.CPUWaitThreads} })
	}
	addRow("Waiting for a list request: % of the time", "%.0f", func(b MemberBreakdown) []any { return []any{100 * b.IdleFraction} })
	if r.Storm.MemberCounters == (MemberCounters{}) {
		addRow("Open lists", "%.1f", func(b MemberBreakdown) []any { return []any{b.OpenListCount} })
	} else {
		addRow("Open lists; of those waiting for a slot", "%.1f; %.1f", func(b MemberBreakdown) []any { return []any{b.OpenListCount, b.QueuedListCount} })
		addRow("Bulk work limited for CPU, disk, link: % of the time", "%.0f, %.0f, %.0f", func(b MemberBreakdown) []any {
			return []any{100 * b.CPULimitedFraction, 100 * b.DiskLimitedFraction, 100 * b.LinkLimitedFraction}
		})
	}
	if breakdown.PageLatency.Count > 0 {
		addRow("Whole storm: page p50, p99 in ms", "%s", func(b MemberBreakdown) []any { return []any{b.PageLatency.formatTypicalAndSlowest()} })
	}
	if slices.ContainsFunc(breakdown.Members, func(b MemberBreakdown) bool { return b.FailedListCount > 0 }) {
		addRow("Whole storm: failed or refused list calls", "%d", func(b MemberBreakdown) []any { return []any{b.FailedListCount} })
	}
	if isLocal {
		addRow("Whole storm: disk bytes read per stored byte of values", "%.1f", func(b MemberBreakdown) []any { return []any{b.ReadAmplification} })
	}
	m.addParagraph("The clients used %.1f cores, and %.1f of this machine's %d were idle.", breakdown.ClientCores, breakdown.IdleCores, r.CPUCount)
}

func (b *Breakdown) addLastControllerTable(m *markdown) {
	groups := []ControllerGroup{b.All, b.Last}
	m.addHeader("Mean controller", fmt.Sprintf("All %d", b.All.Count), fmt.Sprintf("Last %d", b.Last.Count))
	addFigureRow(m, "Paginated, slow, restarted: count", groups, func(g ControllerGroup) string {
		return fmt.Sprintf("%d, %d, %d", g.PaginatedCount, g.SlowCount, g.RestartedCount)
	})
	addFigureRow(m, "Listed MB", groups, func(g ControllerGroup) string { return fmt.Sprintf("%.0f", g.ListedBytes/1e6) })
	var cause string
	var maxExcessSeconds float64
	addStep := func(name string, getSeconds func(ControllerGroup) float64) {
		addFigureRow(m, name+", s", groups, func(g ControllerGroup) string { return fmt.Sprintf("%.1f", getSeconds(g)) })
		if excessSeconds := getSeconds(b.Last) - getSeconds(b.All); excessSeconds > maxExcessSeconds {
			cause, maxExcessSeconds = strings.ToLower(name), excessSeconds
		}
	}
	addStep("Arrival", func(g ControllerGroup) float64 { return g.ArrivalSeconds })
	addStep("Own reading", func(g ControllerGroup) float64 { return g.ReadingSeconds })
	addStep("Waiting for the list", func(g ControllerGroup) float64 { return g.ListWaitSeconds })
	addStep("Catch-up", func(g ControllerGroup) float64 { return g.CatchUpSeconds })
	addFigureRow(m, "List calls by member, s", groups, func(g ControllerGroup) string { return strings.Trim(fmt.Sprintf("%.0f", g.ListSeconds), "[]") })
	addFigureRow(m, "Watches by member: count", groups, func(g ControllerGroup) string { return strings.Trim(fmt.Sprint(g.WatchCounts), "[]") })
	if cause != "" {
		m.addParagraph("The last controllers lost most to %s: %.1f s more than the mean.", cause, maxExcessSeconds)
	}
}
