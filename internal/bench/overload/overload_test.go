package overload

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/overload/load"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/tools/localcluster/binarytest"
)

const budgetBytes = verifytest.BudgetBytes

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

// newTestOptions runs the clients in levee-bench, because under the race detector
// they would be too slow to overload a member.
func newTestOptions(t *testing.T, cases ...Case) Options {
	t.Parallel()
	binary, err := binarytest.BuildCommand(t.Context(), t.TempDir(), "levee-bench")
	require.NoError(t, err)
	traffic := workload.NewDefaultTraffic(1)
	// The writes fill the window of a stalled watcher within a second.
	traffic.ObjectCount, traffic.MeanObjectSizeBytes, traffic.WritesPerSecond, traffic.HeartbeatFraction = 2000, 20_000, 300, 0.5
	traffic.WatcherCount, traffic.PrefixWatcherCount, traffic.WriteClientCount, traffic.ChurnFraction, traffic.WarmUp = 30, 3, 2, 0.2, time.Second
	return Options{
		Options: storm.Options{
			Traffic: traffic,
			Cluster: localcluster.Options{
				Command: verifytest.GetServerCommand(t), MemberCount: 3, MemoryLimitBytes: budgetBytes,
				ExtraArguments: []string{"--memory-budget=128MiB", "--witness-directory=" + t.TempDir()},
			},
			ClientCommand: []string{binary, "client-process"},
			Timeout:       verifytest.Timeout, DrainTimeout: verifytest.Timeout, Progress: t.Output(),
		},
		LoadCommand: []string{binary, "load-process"}, Cases: cases, Duration: 4 * time.Second,
	}
}

// requireConditions ignores the conditions that depend on the machine's speed.
func requireConditions(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := RunCases(t.Context(), options)
	require.NoError(t, err)
	t.Log("\n" + report.FormatTable())
	require.Empty(t, slices.DeleteFunc(report.GetFailedConditions(), func(condition Condition) bool { return condition.DependsOnSpeed }))
	var caseCount int
	for _, cluster := range report.Clusters {
		caseCount += len(cluster.Cases)
	}
	if report.Random != nil {
		caseCount++
	}
	require.Len(t, options.Cases, caseCount)
	return report
}

// canThrottleDisks reports whether this process may create disk cgroups.
func canThrottleDisks(t *testing.T, options Options) bool {
	cluster, err := localcluster.New(options.Cluster)
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	return cluster.GetMembers()[0].ThrottleDisk(0) == nil
}

func TestEveryCase(t *testing.T) {
	t.Parallel()
	const groupCount = 3
	cases := GetCases(0.02, budgetBytes)
	for group := range groupCount {
		t.Run(cases[group].Name+" and others", func(t *testing.T) {
			options := newTestOptions(t)
			slowsDisks := canThrottleDisks(t, options)
			for index := group; index < len(cases); index += groupCount {
				selected := cases[index]
				// The regression tests slow the disks down without cgroups.
				selected.SlowsDisks = selected.SlowsDisks && slowsDisks
				options.Cases = append(options.Cases, selected)
			}
			requireConditions(t, options)
		})
	}
}

// https://github.com/etcd-io/etcd/issues/12342: about 100 simultaneous lists exhausted a member's memory.
func TestConcurrentLargeRanges(t *testing.T) {
	const listCount = 200
	options := newTestOptions(t, Case{Name: "lists", Loads: []load.Specification{{Kind: load.CompleteLists, Count: listCount}}, DurationFactor: 1})
	options.Duration = verifytest.Timeout
	options.Traffic.ObjectCount, options.Traffic.WritesPerSecond = budgetBytes*3/4/options.Traffic.MeanObjectSizeBytes, 50
	cluster := requireConditions(t, options).Clusters[0]
	require.GreaterOrEqual(t, cluster.Traffic.Verified.ListCount, listCount)
	require.Positive(t, cluster.Traffic.Phases[1].Writes.AcknowledgedCount)
}

// https://github.com/etcd-io/etcd/issues/16839: 20 lagging watch streams with 1 MB values took 15 GB.
// The normal traffic's watchers are the unrestricted ones.
func TestWatchersSlowerThanTheWriteRate(t *testing.T) {
	t.Parallel()
	t.Run("large values", func(t *testing.T) {
		options := newTestOptions(t, Case{Name: "slow", Loads: []load.Specification{{Kind: load.SlowWatchers, Count: 20}}})
		traffic := &options.Traffic
		traffic.ObjectCount, traffic.MeanObjectSizeBytes, traffic.ObjectSizeSkew = 16, workload.MaxValueSizeBytes, 0
		traffic.WritesPerSecond, traffic.HeartbeatFraction, traffic.ChurnFraction, traffic.WatcherCount, traffic.PrefixWatcherCount = 20, 0, 0, 4, 4
		writeDuration := 5 * budgetBytes / workload.MaxValueSizeBytes * time.Second / time.Duration(traffic.WritesPerSecond)
		options.Cases[0].DurationFactor = float64(writeDuration) / float64(options.Duration)
		require.Positive(t, requireConditions(t, options).Clusters[0].Cases[0].sumCounter("events"))
	})
	t.Run("stalled watchers", func(t *testing.T) {
		options := newTestOptions(t, Case{Name: "stalled", Loads: []load.Specification{{Kind: load.StalledWatchers, Count: 1000}}, DurationFactor: 2})
		// These streams need more than the smallest budget.
		options.Cluster.MemoryLimitBytes, options.Cluster.ExtraArguments[0] = 512<<20, "--memory-budget=512MiB"
		options.Traffic.MeanObjectSizeBytes, options.Traffic.HeartbeatFraction, options.Cases[0].EvictsAll = 3000, 0, true
		requireConditions(t, options)
	})
}

func TestEachConditionCanFail(t *testing.T) {
	slow := map[string]storm.Latency{load.ReadOperation: {P99Milliseconds: 300}}
	result := &CaseResult{
		Name:       "case",
		definition: Case{ChecksLatency: true, ReachesLimit: true, EvictsAll: true, FillsDisk: true, PeakLoad: load.Specification{Kind: load.LargeWrites}},
		Loads: []LoadResult{
			{Latencies: slow, Counters: map[string]int64{load.HealthCheckCounter: 9, load.HealthFailureCounter: 1}},
			{Seconds: 1, Counters: map[string]int64{load.AcknowledgedCounter: 79, load.EvictedCounter: 4, load.ResumedCounter: 4}, failures: []string{"failed"}},
		},
		peak:          LoadResult{Seconds: 1, Counters: map[string]int64{load.AcknowledgedCounter: 100}},
		electionCount: 1, evictionCount: 5, recoveryErr: errors.New("a pool is not empty"),
	}
	peaks := []storm.MemoryPeak{{TotalBytes: 10}, {TotalBytes: 86}}
	report := &Report{BudgetBytes: 100}
	report.addCluster(&storm.Report{
		Phases: []storm.Phase{{Name: "case", MemoryPeaks: peaks}}, MemoryPeaks: peaks, OOMKillCount: 1, WrongAnswers: []string{"a gap"},
		ErrorCounts: map[string]int{"watch: evicted; last_delivered_revision=N; resume": 1},
	}, []*CaseResult{result}, errors.New("a pool is not empty"))
	require.Len(t, result.Conditions, 10)
	require.Len(t, report.GetFailedConditions(), len(result.Conditions)+len(report.Clusters[0].Conditions))
	require.NotContains(t, report.FormatTable(), "  ok  ")
}

func TestCapacityConditionsJudgeTheSuccessfulRate(t *testing.T) {
	getVerdicts := func(result LoadResult) (verdicts []bool) {
		for _, condition := range evaluateCapacityConditions(result) {
			verdicts = append(verdicts, condition.IsMet)
		}
		return verdicts
	}
	lowOffered, lowSuccessful := load.GetRateCounters(1.5)
	highOffered, highSuccessful := load.GetRateCounters(4)
	counters := map[string]int64{load.CapacityCounter: 100, lowOffered: 150, lowSuccessful: 80, highOffered: 400, highSuccessful: 79}
	result := LoadResult{Kind: load.TimedReads, Counters: counters}
	require.Equal(t, []bool{true, false, true}, getVerdicts(result))
	counters[lowOffered], counters[highSuccessful], counters[load.RecoveryFailureCounter] = 100, 80, 1
	require.Equal(t, []bool{false, true, false}, getVerdicts(result))

	result.Kind, result.Latencies = load.UnfairWrites, map[string]storm.Latency{load.FairOperation: {P99Milliseconds: 299}}
	require.Equal(t, []bool{true}, getVerdicts(result))
	counters[load.FairFailureCounter] = 1
	require.Equal(t, []bool{false}, getVerdicts(result))
	counters[load.FairFailureCounter], result.Latencies[load.FairOperation] = 0, storm.Latency{P99Milliseconds: 300}
	require.Equal(t, []bool{false}, getVerdicts(result))
}

func TestUnknownCaseIsRefused(t *testing.T) {
	_, err := SelectCases(GetCases(1, budgetBytes), []string{"slow-disk", "slow"})
	require.ErrorContains(t, err, `case ("slow") must be one of`)
}

func TestRunWithoutAMemoryLimitHasNoMemoryVerdict(t *testing.T) {
	for _, limitBytes := range []int64{0, 100} {
		report := &Report{BudgetBytes: 100, IsValid: true}
		report.addCluster(&storm.Report{MemoryLimitBytes: limitBytes, MemoryPeaks: []storm.MemoryPeak{{TotalBytes: 10}}}, nil, nil)
		for _, verdict := range []string{"no OOM kill", "non-reclaimable memory at most", "VALID\n"} {
			require.Equal(t, limitBytes > 0, strings.Contains(report.FormatTable(), verdict), verdict)
		}
	}
}
