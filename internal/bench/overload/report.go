package overload

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/HdrHistogram/hdrhistogram-go"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/overload/load"
	"levee.example/levee/internal/bench/storm"
	verifyhistory "levee.example/levee/internal/bench/verify/history"
)

// The limits of a valid run.
const (
	maxMemoryPercent     = 85
	maxP99Milliseconds   = 250
	minThroughputPercent = 80
)

// Condition is one requirement, and what was measured for it.
type Condition struct {
	Name   string `json:"name"`
	IsMet  bool   `json:"met"`
	Detail string `json:"detail"`
	// DependsOnSpeed is set if a slow or busy machine can miss the condition.
	DependsOnSpeed bool `json:"depends_on_speed"`
	// needsMemoryLimit is set if a member that no cgroup limits can miss the condition, but cannot show that it holds.
	needsMemoryLimit bool
}

// LoadResult is what one load did.
type LoadResult struct {
	Kind        load.Kind                `json:"kind"`
	Count       int                      `json:"count"`
	Seconds     float64                  `json:"seconds"`
	Counters    map[string]int64         `json:"counters"`
	Latencies   map[string]storm.Latency `json:"latencies,omitempty"`
	ErrorCounts map[string]int           `json:"errors,omitempty"`

	records  clients.ReaderResult
	failures []string
}

func newLoadResult(specification load.Specification, result load.Result) LoadResult {
	converted := LoadResult{
		Kind: specification.Kind, Count: specification.Count, Seconds: result.Duration.Seconds(), Counters: result.Counters,
		Latencies: map[string]storm.Latency{}, ErrorCounts: result.Records.Problems.ErrorCounts, records: result.Records, failures: result.Failures,
	}
	for operation, snapshot := range result.Latencies {
		converted.Latencies[operation] = storm.SummarizeLatency(hdrhistogram.Import(snapshot))
	}
	return converted
}

func (r LoadResult) getRate(counter string) float64 { return float64(r.Counters[counter]) / r.Seconds }

// CaseResult is the outcome of one case.
type CaseResult struct {
	Name       string      `json:"name"`
	Conditions []Condition `json:"conditions"`
	// Loads begins with the well-behaved client.
	Loads           []LoadResult     `json:"loads"`
	RefusalCounts   map[string]int64 `json:"refusals_by_pool"`
	LeaderMemory    MemoryComparison `json:"leader_memory"`
	RecoverySeconds float64          `json:"recovery_seconds"`

	definition Case
	// peak is the result of definition.PeakLoad.
	peak                         LoadResult
	electionCount, evictionCount int64
	// closureCount is the number of connections that were closed because their clients did not read. Their streams get no status.
	closureCount int64
	// waiterCount is the highest number of reservations that waited on the leader.
	waiterCount int64
	recoveryErr error
}

func (r *CaseResult) compareMetrics(before, after metrics) {
	r.electionCount = int64(after.getTotal(termMetric) - before.getTotal(termMetric))
	r.evictionCount = int64(after.getTotal(evictionMetric) - before.getTotal(evictionMetric))
	r.closureCount = int64(after.getTotal(closureMetric) - before.getTotal(closureMetric) + after.getTotal(resetMetric) - before.getTotal(resetMetric))
	r.RefusalCounts = map[string]int64{}
	for pool, count := range after[refusalsMetric] {
		if count > before[refusalsMetric][pool] {
			r.RefusalCounts[pool] = int64(count - before[refusalsMetric][pool])
		}
	}
}

func (r *CaseResult) sumCounter(counter string) (total int64) {
	for _, result := range r.Loads {
		total += result.Counters[counter]
	}
	return total
}

func newCondition(name string, isMet bool, format string, arguments ...any) Condition {
	return Condition{Name: name, IsMet: isMet, Detail: fmt.Sprintf(format, arguments...)}
}

func newSpeedCondition(name string, isMet bool, format string, arguments ...any) Condition {
	condition := newCondition(name, isMet, format, arguments...)
	condition.DependsOnSpeed = true
	return condition
}

func newErrorCondition(name string, err error, detail string) Condition {
	if err != nil {
		detail = strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	return newCondition(name, err == nil, "%s", detail)
}

func (c Condition) withMemoryLimitNeeded() Condition {
	c.needsMemoryLimit = true
	return c
}

// omitUnprovenConditions returns the conditions that a run with or without a memory limit can judge.
func omitUnprovenConditions(conditions []Condition, hasMemoryLimit bool) []Condition {
	return slices.DeleteFunc(conditions, func(condition Condition) bool {
		return condition.needsMemoryLimit && condition.IsMet && !hasMemoryLimit
	})
}

func newMemoryCondition(peaks []storm.MemoryPeak, budgetBytes int64) Condition {
	var peak storm.MemoryPeak
	for _, candidate := range peaks {
		if candidate.TotalBytes > peak.TotalBytes {
			peak = candidate
		}
	}
	return newCondition(fmt.Sprintf("non-reclaimable memory at most %d%%", maxMemoryPercent), peak.TotalBytes*100 <= budgetBytes*maxMemoryPercent,
		"%.1f%%: %d MiB anonymous, %d socket, %d dirty, %d kernel", 100*float64(peak.TotalBytes)/float64(budgetBytes),
		peak.AnonymousBytes>>20, peak.SocketBytes>>20, peak.DirtyBytes>>20, peak.KernelBytes>>20).withMemoryLimitNeeded()
}

// evaluateConditions takes the phases of the normal traffic, by name.
func (r *CaseResult) evaluateConditions(phases map[string]storm.Phase, budgetBytes int64) {
	add := func(condition Condition) { r.Conditions = append(r.Conditions, condition) }
	phase, client := phases[r.Name], r.Loads[0]
	add(newMemoryCondition(phase.MemoryPeaks, budgetBytes))
	if !r.definition.PausesMajority {
		add(newSpeedCondition("no leader change", r.electionCount == 0, "%d elections", r.electionCount))
	}
	add(newSpeedCondition("health checks answer", client.Counters[load.HealthCheckCounter] > 0 && client.Counters[load.HealthFailureCounter] == 0,
		"%d of %d failed", client.Counters[load.HealthFailureCounter], client.Counters[load.HealthCheckCounter]))
	if r.definition.ChecksLatency {
		write, read := client.Latencies[load.WriteOperation].P99Milliseconds, client.Latencies[load.ReadOperation].P99Milliseconds
		traffic := phase.Writes.Latency.P99Milliseconds
		add(newSpeedCondition(fmt.Sprintf("p99 under %d ms", maxP99Milliseconds), max(write, read, traffic) < maxP99Milliseconds,
			"writes %.0f ms, point reads %.0f ms, normal traffic %.0f ms", write, read, traffic))
	}
	if r.definition.PeakLoad.Kind != "" {
		flood := r.Loads[1]
		rate, peakRate, offered := flood.getRate(load.AcknowledgedCounter), r.peak.getRate(load.AcknowledgedCounter), ""
		if flood.Kind == load.SmallWrites {
			rate, peakRate = rate+phase.WritesPerSecond, peakRate+phases[r.Name+peakSuffix].WritesPerSecond
			offered = fmt.Sprintf(", with %.0f sent", flood.getRate(load.OfferedCounter)+float64(phase.Writes.OfferedCount)/phase.Seconds)
		}
		add(newSpeedCondition(fmt.Sprintf("throughput above %d%% of the peak", minThroughputPercent), rate*100 > peakRate*minThroughputPercent,
			"%.0f%%: %.0f of %.0f writes/s%s", 100*rate/peakRate, rate, peakRate, offered))
	}
	if evictedCount, resumedCount := r.sumCounter(load.EvictedCounter), r.sumCounter(load.ResumedCounter); r.definition.EvictsAll {
		learnedCount := evictedCount + r.sumCounter(load.FinalEvictionCounter)
		add(newCondition("evicted watchers learn their revision and resume", evictedCount > 0 && learnedCount >= r.evictionCount && resumedCount == evictedCount && r.closureCount == 0,
			"%d watchers, %d evictions, %d learned, %d resumed, %d disconnected", r.Loads[1].Count, r.evictionCount, learnedCount, resumedCount, r.closureCount))
	}
	if r.definition.ReachesLimit {
		// A full lease table is no refusal of a pool, and a watch that waits is refused only after 30 s.
		isReached := len(r.RefusalCounts) > 0 || r.sumCounter(load.RefusedCounter) > 0 || r.waiterCount > 0
		add(newSpeedCondition("the flood reaches a limit", isReached, "up to %d reservations waited", r.waiterCount))
	}
	if r.definition.FillsDisk && !r.definition.SlowsDisks {
		refusedCount := r.sumCounter(load.NoSpaceCounter)
		add(newSpeedCondition("a full disk refuses writes", refusedCount > 0, "%d refusals", refusedCount))
	}
	var failures []string
	for _, result := range r.Loads {
		failures = append(failures, result.failures...)
		r.Conditions = append(r.Conditions, evaluateCapacityConditions(result)...)
	}
	add(newCondition("the loads' own checks pass", len(failures) == 0, "%s", strings.Join(failures, "; ")))
	add(newErrorCondition("returns to normal", r.recoveryErr, fmt.Sprintf("after %.1f s", r.RecoverySeconds)))
}

// ClusterResult holds the cases that shared one cluster, and the conditions that cover them all.
type ClusterResult struct {
	Cases      []*CaseResult `json:"cases"`
	Conditions []Condition   `json:"conditions"`
	Traffic    *storm.Report `json:"normal_traffic"`
}

// Report is the result of a run.
type Report struct {
	IsValid bool `json:"valid"`
	// LacksMemoryLimit is set if no cgroup limited the members. The conditions on their memory then appear only if they failed.
	LacksMemoryLimit bool            `json:"lacks_memory_limit"`
	BudgetBytes      int64           `json:"budget_bytes"`
	Clusters         []ClusterResult `json:"clusters"`
	Random           *RandomResult   `json:"random,omitempty"`
}

func (r *Report) addCluster(run *storm.Report, cases []*CaseResult, idleErr error) {
	hasMemoryLimit := run.MemoryLimitBytes > 0
	r.LacksMemoryLimit = r.LacksMemoryLimit || !hasMemoryLimit
	phases := map[string]storm.Phase{}
	for _, phase := range run.Phases {
		phases[phase.Name] = phase
	}
	for _, result := range cases {
		result.evaluateConditions(phases, r.BudgetBytes)
		result.Conditions = omitUnprovenConditions(result.Conditions, hasMemoryLimit)
	}
	var evictedCount int
	for message, count := range run.ErrorCounts {
		// The messages have N in place of each long number.
		if _, isEviction := verifyhistory.ParseLastDeliveredRevision(strings.ReplaceAll(message, "=N", "=0")); isEviction {
			evictedCount += count
		}
	}
	verified := run.Verified
	conditions := []Condition{
		newCondition("no OOM kill", run.OOMKillCount == 0, "%d", run.OOMKillCount).withMemoryLimitNeeded(),
		newMemoryCondition(run.MemoryPeaks, r.BudgetBytes),
		newCondition("no wrong answer", len(run.WrongAnswers) == 0 && verified.WriteCount > 0, "verified %d writes, %d lists with %d keys, %d watches with %d events%s",
			verified.WriteCount, verified.ListCount, verified.KeyValueCount, verified.WatchCount, verified.EventCount, strings.Join(append([]string{""}, run.WrongAnswers...), "; ")),
		newSpeedCondition("watchers that keep up are never evicted", evictedCount == 0, "%d evictions among %d watchers", evictedCount, run.Traffic.WatcherCount),
		newErrorCondition("every reservation is released", idleErr, "all pools are empty"),
		newCondition("the run completes", run.IsValid, "%s", strings.Join(run.InvalidReasons, "; ")),
	}
	r.Clusters = append(r.Clusters, ClusterResult{Cases: cases, Traffic: run, Conditions: omitUnprovenConditions(conditions, hasMemoryLimit)})
}

// GetFailedConditions returns the conditions that are not met, with their case in the name.
func (r *Report) GetFailedConditions() (failed []Condition) {
	addFailed := func(scope string, conditions []Condition) {
		for _, condition := range conditions {
			if !condition.IsMet {
				condition.Name = scope + ": " + condition.Name
				failed = append(failed, condition)
			}
		}
	}
	for _, cluster := range r.Clusters {
		for _, result := range cluster.Cases {
			addFailed(result.Name, result.Conditions)
		}
		addFailed(wholeRunName, cluster.Conditions)
	}
	if r.Random != nil {
		addFailed("random", r.Random.Conditions)
	}
	return failed
}

func formatCounts[Count int | int64](counts map[string]Count) string {
	var cells []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		cells = append(cells, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(cells, ", ")
}
