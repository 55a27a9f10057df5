package verify

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/bench/verify/check"
)

// HistoryFileName is the file in Report.Directory that holds the failed round.
const HistoryFileName = "history.json.gz"

// Snapshots counts the snapshots that members installed, from their metrics.
const Snapshots check.Counter = "snapshots installed"

// GetRequiredCounters returns what a run must exercise to count as a pass. The
// limits of a cluster that Run did not start are unknown, and etcd has none that
// make it evict or refuse.
func GetRequiredCounters(options Options) []check.Counter {
	counters := []check.Counter{
		check.AcknowledgedWrites, check.RegisterOperations, check.Reads, check.StreamedRanges, check.CompactedStreams,
		check.WatchEvents, check.ProgressResponses, check.WatchCatchUps, check.LeaseExpiries,
	}
	if len(options.Endpoints) == 0 && len(options.Faults) == 0 {
		counters = append(counters, Snapshots)
	}
	if len(options.Endpoints) == 0 && !options.Cluster.IsEtcd {
		counters = append(counters, check.Evictions, check.Refusals)
	}
	return counters
}

// Report is the outcome of a run.
type Report struct {
	Seed         uint64
	RoundCount   int
	LoadDuration time.Duration
	Counts       check.Counts
	FaultCounts  map[string]int
	// PeakMemoryBytes is 0 for a cluster that Run did not start.
	PeakMemoryBytes int64
	Violations      []check.Violation
	// MissingCounters holds the required counters that stayed at zero.
	MissingCounters []check.Counter
	// SkippedFaults gives the reason for each fault that this machine cannot inject.
	SkippedFaults []string
	// Directory holds the history, logs and data of a failed run.
	Directory string
}

// IsPassed reports whether the run exercised everything and found no violation.
func (r *Report) IsPassed() bool { return len(r.Violations) == 0 && len(r.MissingCounters) == 0 }

func (r *Report) findMissingCounters(required []check.Counter) {
	r.MissingCounters = slices.DeleteFunc(slices.Clone(required), func(counter check.Counter) bool { return r.Counts[counter] > 0 })
}

// WriteText writes the counts as a table, followed by the verdict.
func (r *Report) WriteText(output io.Writer) error {
	var lines []string
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	for _, counter := range slices.Sorted(maps.Keys(r.Counts)) {
		addLine("%s\t%s", counter, humanize.Comma(r.Counts[counter]))
	}
	for _, name := range slices.Sorted(maps.Keys(r.FaultCounts)) {
		addLine("fault %s\t%d", name, r.FaultCounts[name])
	}
	for _, reason := range r.SkippedFaults {
		addLine("SKIPPED fault %s", reason)
	}
	if r.PeakMemoryBytes > 0 {
		addLine("peak non-reclaimable memory\t%s", humanize.IBytes(uint64(r.PeakMemoryBytes)))
	}
	for _, violation := range r.Violations {
		addLine("VIOLATION of %v", violation)
	}
	switch {
	case len(r.Violations) > 0:
		addLine("FAIL: round %d broke a promise", r.RoundCount)
	case len(r.MissingCounters) > 0:
		addLine("FAIL: the run did not exercise %q", r.MissingCounters)
	default:
		addLine("PASS: no violation in %d rounds", r.RoundCount)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.Join(lines, "\n")); err != nil {
		return err
	}
	return table.Flush()
}
