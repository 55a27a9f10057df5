package overload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/overload/load"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// maxServiceGap is the longest time for which all writes, or all reads, of the well-behaved client may fail.
	maxServiceGap = 10 * time.Second
	// Live memory may exceed accounted memory by maxUnaccountedPercent of the budget plus
	// runtimeBaseBytes. It includes the garbage that was allocated during a collection.
	maxUnaccountedPercent = 10
	runtimeBaseBytes      = 16 << 20
	maxReportedRoundCount = 5
)

// RandomResult is the outcome of the random case.
type RandomResult struct {
	Seed            uint64           `json:"seed"`
	MemberCount     int              `json:"members"`
	UsesTLS         bool             `json:"tls"`
	FirstRoundIndex int              `json:"first_round"`
	LastRoundIndex  int              `json:"last_round"`
	Counters        map[string]int64 `json:"counters"`
	Conditions      []Condition      `json:"conditions"`

	hasMemoryLimit bool
}

// roundResult holds the measurements of one round, or the worst of several.
type roundResult struct {
	memory                             memorySummary
	counters                           map[string]int64
	serviceGap                         time.Duration
	wrongAnswers, failures             []string
	completionErr, releaseErr, exitErr error
}

func (r *roundResult) addCounters(counters map[string]int64) {
	for name, count := range counters {
		r.counters[name] += count
	}
}

func (r *roundResult) evaluateConditions(budgetBytes int64) []Condition {
	maxUnaccountedBytes := budgetBytes*maxUnaccountedPercent/100 + runtimeBaseBytes
	return []Condition{
		newErrorCondition("no member exits", r.exitErr, ""),
		newMemoryCondition([]storm.MemoryPeak{r.memory.peak}, budgetBytes),
		newCondition(fmt.Sprintf("live memory at most %d MiB above accounted", maxUnaccountedBytes>>20), r.memory.unaccountedBytes <= maxUnaccountedBytes,
			"%d MiB above; peaks of %d MiB accounted, %d live", r.memory.unaccountedBytes>>20, r.memory.accountedBytes>>20, r.memory.liveBytes>>20),
		newCondition("no wrong answer", len(r.wrongAnswers) == 0, "%s", strings.Join(r.wrongAnswers, "; ")),
		newCondition("no call hangs, and every refusal is retryable", len(r.failures) == 0, "%s", strings.Join(r.failures, "; ")),
		newSpeedCondition(fmt.Sprintf("the well-behaved client is served every %s", maxServiceGap), r.serviceGap <= maxServiceGap, "longest gap %.1f s", r.serviceGap.Seconds()),
		newSpeedCondition("health checks answer", r.counters[load.HealthFailureCounter] == 0, "%d of %d failed", r.counters[load.HealthFailureCounter], r.counters[load.HealthCheckCounter]),
		newErrorCondition("every reservation is released", r.releaseErr, ""),
		newErrorCondition("the run completes", r.completionErr, ""),
	}
}

// randomRun is the random case on its own cluster.
type randomRun struct {
	options   Options
	cluster   *localcluster.Cluster
	startTime time.Time
}

func (r *randomRun) logProgress(format string, arguments ...any) {
	// A closed progress output must not end the run.
	_, _ = fmt.Fprintf(r.options.Progress, "%6.1fs  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// runRandomCase starts rounds until options.Duration has passed, or the cluster cannot continue.
func runRandomCase(ctx context.Context, options Options) (_ *RandomResult, err error) {
	seed, budgetBytes := options.Traffic.Seed, options.Cluster.MemoryLimitBytes
	if options.Cluster.UsesTLS = load.UsesTLS(seed); options.Cluster.DataDirectory != "" {
		options.Cluster.DataDirectory += "/random"
	}
	startContext, cancel := context.WithTimeout(ctx, options.DrainTimeout)
	defer cancel()
	run := &randomRun{options: options, startTime: time.Now()}
	if run.cluster, err = localcluster.Start(startContext, options.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, run.cluster.Close()) }()
	run.logProgress("case random: seed %d, members %v in %s", seed, run.cluster.GetEndpoints(), run.cluster.GetDataDirectory())

	total := roundResult{counters: map[string]int64{}}
	result := &RandomResult{Seed: seed, MemberCount: options.Cluster.MemberCount, UsesTLS: options.Cluster.UsesTLS, FirstRoundIndex: options.FirstRoundIndex, Counters: total.counters}
	failedRounds := map[string][]string{}
	for index, canContinue := options.FirstRoundIndex, true; canContinue; index = load.GetNextRoundIndex(index) {
		round := run.runRound(ctx, index)
		run.logProgress("round %d: %d%% of the budget, %d MiB unaccounted, service gap %.1f s; %s", index,
			100*round.memory.peak.TotalBytes/budgetBytes, round.memory.unaccountedBytes>>20, round.serviceGap.Seconds(), formatCounts(round.counters))
		for _, condition := range round.evaluateConditions(budgetBytes) {
			if !condition.IsMet {
				run.logProgress("round %d: FAIL: %s: %s", index, condition.Name, condition.Detail)
				failedRounds[condition.Name] = append(failedRounds[condition.Name], fmt.Sprintf("round %d: %.400s", index, condition.Detail))
			}
		}
		total.memory.addSummary(round.memory)
		total.addCounters(round.counters)
		total.serviceGap, result.LastRoundIndex = max(total.serviceGap, round.serviceGap), index
		canContinue = errors.Join(round.exitErr, round.releaseErr, round.completionErr) == nil && time.Since(run.startTime) < options.Duration
	}
	for _, condition := range total.evaluateConditions(budgetBytes) {
		if details := failedRounds[condition.Name]; len(details) > 0 {
			condition.IsMet, condition.Detail = false, fmt.Sprintf("in %d rounds; %s", len(details), strings.Join(details[:min(len(details), maxReportedRoundCount)], "; "))
		}
		result.Conditions = append(result.Conditions, condition)
	}
	result.Conditions = append(result.Conditions, newSpeedCondition("the members report accounted memory", total.memory.accountedBytes > 0, "%s", accountedMetric))
	result.hasMemoryLimit = run.cluster.HasCgroups()
	result.Conditions = omitUnprovenConditions(result.Conditions, result.hasMemoryLimit)
	return result, nil
}

func (r *randomRun) runRound(ctx context.Context, index int) roundResult {
	result := roundResult{counters: map[string]int64{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor := startMemoryMonitor(r.cluster, cancel)
	if result.completionErr = r.runClients(ctx, index, &result); result.completionErr == nil {
		result.releaseErr = waitForRelease(ctx, r.cluster, r.options.DrainTimeout, findIdleExcess)
	}
	if result.memory, result.exitErr = monitor.stopMonitoring(); result.exitErr != nil {
		// These follow from the exit.
		result.completionErr, result.releaseErr = nil, nil
	}
	return result
}

func (r *randomRun) runClients(ctx context.Context, index int, result *roundResult) error {
	specification := load.Specification{
		Count: wellBehavedKeyCount, RoundIndex: index, BudgetBytes: r.options.Cluster.MemoryLimitBytes, HealthEndpoints: r.cluster.GetEndpoints(), DrainTimeout: r.options.DrainTimeout,
		Config: clients.Config{Traffic: r.options.Traffic, Endpoints: r.cluster.GetEndpoints(), Certificate: r.cluster.GetCertificate(), Epoch: r.startTime},
	}
	members := r.cluster.GetMembers()
	specification.PeerURL = members[index%len(members)].ListenPeerURL
	round := load.DrawRandomRound(r.options.Traffic.Seed, index, specification.BudgetBytes)
	duration := min(round.Duration, r.options.Duration)
	r.logProgress("round %d for %s: %v", index, duration, round)
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout+duration+r.options.DrainTimeout)
	defer cancel()
	processes := map[load.Kind]load.Process{}
	// The well-behaved client starts and stops first.
	kinds := []load.Kind{load.WellBehaved, load.Random}
	for _, specification.Kind = range kinds {
		process, err := load.StartProcess(r.options.LoadCommand)
		if err != nil {
			return err
		}
		defer process.Close()
		if err := process.StartLoad(ctx, specification); err != nil {
			return fmt.Errorf("start the %s: %w", specification.Kind, err)
		}
		processes[specification.Kind] = process
	}
	if err := wait.SleepFor(ctx, duration); err != nil {
		return err
	}
	for _, specification.Kind = range kinds {
		stopped, err := processes[specification.Kind].StopLoad(ctx)
		if err != nil {
			return fmt.Errorf("stop the %s: %w", specification.Kind, err)
		}
		result.addCounters(stopped.Counters)
		result.wrongAnswers, result.failures = append(result.wrongAnswers, stopped.Records.Problems.Violations...), append(result.failures, stopped.Failures...)
		if gaps, isPresent := newLoadResult(specification, stopped).Latencies[load.ServiceGap]; isPresent {
			result.serviceGap = time.Duration(gaps.MaxMilliseconds * float64(time.Millisecond))
		}
		for message, count := range stopped.Records.Problems.ErrorCounts {
			r.logProgress("round %d: %d errors: %.200s", index, count, message)
		}
	}
	return nil
}
