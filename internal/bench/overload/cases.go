package overload

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"levee.example/levee/internal/bench/overload/load"
)

// Case is one kind of overload. It ends after its duration, or when all its loads have ended.
type Case struct {
	Name  string
	Loads []load.Specification
	// DurationFactor multiplies Options.Duration.
	DurationFactor float64

	// PeakLoad, if it has a kind, runs first and measures the throughput that the case must keep.
	PeakLoad load.Specification
	// ChecksLatency is set for read and watch overload.
	ChecksLatency bool
	// EvictsAll means that the case stalls every watcher of its loads beyond the stall timeout.
	EvictsAll bool
	// ReachesLimit means that a member must refuse or delay a part of the load.
	ReachesLimit bool

	// SlowsDisks throttles a majority of the members, and PausesMajority stops
	// one for the last two thirds of the case. Neither includes the leader.
	SlowsDisks, PausesMajority bool
	// FillsDisk needs a cluster with a quota and a short retention.
	FillsDisk bool
	// IsRandom selects rounds of random clients, on a cluster without the normal traffic.
	IsRandom bool
}

// GetCases returns every case. scale multiplies the numbers of clients and
// keys. The floods are sized to pass the limits of budgetBytes.
func GetCases(scale float64, budgetBytes int64) []Case {
	scaleCount := func(count int) int { return max(int(math.Round(float64(count)*scale)), min(count, 8)) }
	newLoads := func(kind load.Kind, count, totalCount int) []load.Specification {
		return []load.Specification{{Kind: kind, Count: count, TotalCount: totalCount}}
	}
	budgetMiB := int(budgetBytes >> 20)
	largeWriteCount := scaleCount(2000)
	smallWrites := newLoads(load.SmallWrites, scaleCount(30_000), 0)
	// Two processes can open more connections than a member with the same limit of file descriptors.
	connections := slices.Repeat(newLoads(load.Connections, getFloodConnectionCount(budgetMiB)/2, 0), 2)
	cases := []Case{
		{Name: "large-range", Loads: newLoads(load.LargeRange, 1, 0), DurationFactor: 1, ChecksLatency: true},
		{Name: "unary-ranges", Loads: newLoads(load.UnaryRanges, scaleCount(300), 0), DurationFactor: 1, ChecksLatency: true},
		{Name: "sorted-ranges", Loads: newLoads(load.SortedRanges, scaleCount(100), 0), DurationFactor: 0.5, ChecksLatency: true},
		{Name: "txn-ranges", Loads: newLoads(load.TxnRanges, scaleCount(100), 0), DurationFactor: 0.5, ChecksLatency: true},
		{Name: "abandoned-lists", Loads: newLoads(load.AbandonedLists, scaleCount(600), 0), DurationFactor: 0.75, ChecksLatency: true},
		{Name: "stalled-watchers", Loads: newLoads(load.StalledWatchers, scaleCount(500), 0), DurationFactor: 1, ChecksLatency: true, EvictsAll: true},
		{Name: "stopped-watchers", Loads: newLoads(load.StoppedWatchers, scaleCount(500), 0), DurationFactor: 1, ChecksLatency: true, EvictsAll: true},
		{Name: "slow-watchers", Loads: newLoads(load.SlowWatchers, scaleCount(50), 0), DurationFactor: 1, ChecksLatency: true},
		{Name: "past-watchers", Loads: newLoads(load.PastWatchers, scaleCount(4000), 0), DurationFactor: 0.5, ChecksLatency: true},
		{Name: "connection-flood", Loads: connections, DurationFactor: 0.5, ChecksLatency: true, ReachesLimit: true},
		{Name: "stream-flood", Loads: newLoads(load.Streams, 48*budgetMiB, 0), DurationFactor: 0.5, ChecksLatency: true, ReachesLimit: true},
		{Name: "watch-flood", Loads: newLoads(load.WatchCreations, scaleCount(100), 2000*budgetMiB), DurationFactor: 0.75, ChecksLatency: true, ReachesLimit: true},
		{Name: "lease-flood", Loads: newLoads(load.Leases, 256, 120*budgetMiB), DurationFactor: 0.5, ReachesLimit: true},
		{Name: "complex-txns", Loads: newLoads(load.ComplexTxns, scaleCount(200), 0), DurationFactor: 0.25},
		{
			Name: "large-writes", Loads: newLoads(load.LargeWrites, largeWriteCount, largeWriteCount), DurationFactor: 1,
			PeakLoad: newLoads(load.LargeWrites, scaleCount(32), largeWriteCount/2)[0],
		},
		{Name: "write-flood", Loads: smallWrites, DurationFactor: 0.25, PeakLoad: newLoads(load.SmallWrites, scaleCount(2000), 0)[0]},
		{Name: "large-revision", Loads: newLoads(load.LargeRevision, 8, scaleCount(1_000_000)), DurationFactor: 2},
		{Name: "no-compaction", Loads: newLoads(load.ManyVersions, 8, scaleCount(10_000_000)), DurationFactor: 1},
		{Name: "slow-disk", Loads: smallWrites, DurationFactor: 0.5, SlowsDisks: true},
	}
	var allLoads []load.Specification
	for _, single := range cases {
		// The large range needs gigabytes of client memory, and adds nothing to the unary ranges.
		if !single.SlowsDisks && single.Loads[0].Kind != load.LargeRange {
			allLoads = append(allLoads, single.Loads...)
		}
	}
	filler, timedKeyCount := newLoads(load.FillDisk, 8, 0), scaleCount(100_000)
	return append(cases,
		Case{Name: "write-overload", Loads: newLoads(load.TimedWrites, 1, timedKeyCount), DurationFactor: 1},
		Case{Name: "read-overload", Loads: newLoads(load.TimedReads, 1, timedKeyCount), DurationFactor: 1},
		Case{Name: "write-fairness", Loads: newLoads(load.UnfairWrites, scaleCount(4000), timedKeyCount), DurationFactor: 1},
		Case{Name: "all-loads", Loads: allLoads, DurationFactor: 1},
		Case{
			Name: "no-quorum", DurationFactor: 3, PausesMajority: true,
			Loads: slices.Concat(smallWrites, newLoads(load.LargeWrites, largeWriteCount/4, largeWriteCount/4), newLoads(load.UnaryRanges, scaleCount(100), 0)),
		},
		Case{Name: "full-disk", Loads: filler, DurationFactor: 0.5, FillsDisk: true},
		Case{Name: "all-loads-and-faults", Loads: slices.Concat(allLoads, filler), DurationFactor: 1.5, SlowsDisks: true, PausesMajority: true, FillsDisk: true},
		Case{Name: "random", IsRandom: true},
	)
}

// getFloodConnectionCount exceeds a member's memory, or the limit of file descriptors that it inherits.
func getFloodConnectionCount(budgetMiB int) int {
	count := uint64(64 * budgetMiB)
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && limit.Max < count {
		count = limit.Max + limit.Max/4
	}
	return int(count)
}

// SelectCases returns the cases with the given names, in that order, or all cases if there is no name.
func SelectCases(cases []Case, names []string) (selected []Case, err error) {
	if len(names) == 0 {
		return cases, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(cases, func(candidate Case) bool { return candidate.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("case (%q) must be one of %q", name, GetCaseNames())
		}
		selected = append(selected, cases[index])
	}
	return selected, nil
}

// GetCaseNames returns the names of GetCases.
func GetCaseNames() (names []string) {
	for _, named := range GetCases(1, 0) {
		names = append(names, named.Name)
	}
	return names
}
