package storm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/tools/localcluster/binarytest"
)

func newFullSizeStorms(names ...string) []StormOptions {
	return NewStormSet(names, StormOptions{Fault: FaultNone, Options: Options{
		Traffic: workload.NewDefaultTraffic(1), Cluster: localcluster.Options{MemberCount: 5, MemoryLimitBytes: 2 << 30},
		Timeout: time.Minute, DrainTimeout: time.Minute,
	}}, 1)
}

func newSmallStorms(t *testing.T, names ...string) []StormOptions {
	plain := StormOptions{Options: newTestOptions(t), Fault: FaultNone}
	storms := NewStormSet(names, plain, 0.003)
	for index := range storms {
		storms[index].Traffic.WarmUp, storms[index].FaultDuration = plain.Traffic.WarmUp, time.Second
	}
	return storms
}

func TestStormsShareOneCluster(t *testing.T) {
	set, err := RunSet(t.Context(), newSmallStorms(t, "plain", "namespaces", "object-writes"))
	require.NoError(t, err)
	controllerListCount := 0
	for _, report := range set.Storms {
		requireCorrectRun(t, report, err)
		require.Equal(t, set.Storms[0].Endpoints, report.Endpoints)
		require.Equal(t, report.Traffic.ControllerCount, report.Storm.ListedCount)
		require.LessOrEqual(t, *report.Storm.MedianControllerSeconds, *report.Storm.Seconds+0.001)
		require.Positive(t, report.Storm.MemberCounters.SentEventCount)
		// A schedule that outlived its storm would double the writes.
		warmUp := report.GetWarmUpPhase()
		require.InEpsilon(t, report.Traffic.WritesPerSecond, float64(warmUp.Writes.OfferedCount)/warmUp.Seconds, 0.3)
		controllerListCount += report.Traffic.ControllerCount * max(1, report.Traffic.SmallRangeCount)
	}
	require.Greater(t, set.Storms[0].Verified.ListCount, controllerListCount)
}

func TestProductionStorms(t *testing.T) {
	storms := newSmallStorms(t, "production", "production-leader-kill")
	for index := range storms {
		storms[index].Traffic.ControllersPerProcess, storms[index].Traffic.PageSize, storms[index].Traffic.WatcherLeaseTTL = 4, 50, 10*time.Minute
	}
	set, err := RunSet(t.Context(), storms)
	require.NoError(t, err)
	for _, report := range set.Storms {
		requireCorrectRun(t, report, err)
	}
	require.Positive(t, set.Storms[1].LeaderChangeCount)

	result := set.Storms[0].Storm
	require.Equal(t, result.ListedCount, result.Breakdown.Current.FinishedCount)
	require.InDelta(t, *result.ListsSeconds, *result.Breakdown.Listed.LastSeconds, 0.001)
	var pageCount int64
	for _, member := range result.Breakdown.Members {
		pageCount += member.PageLatency.Count
	}
	require.Positive(t, pageCount)
	require.Equal(t, result.Breakdown.PageLatency.Count, pageCount, "a page was not attributed to a member")
}

func TestSlowMemberStormLimitsOneFollower(t *testing.T) {
	options := StormOptions{Options: newTestOptions(t), Fault: FaultNone, SlowFollowerCores: 0.5}
	require.NoError(t, options.RoundTrips.Set("2ms"))
	report, err := RunStorm(t.Context(), options)
	if report == nil && strings.Contains(err.Error(), "has no cgroup") {
		t.Skip("this process may not create cgroups")
	}
	requireCorrectRun(t, report, err)
	limited := slices.DeleteFunc(report.Storm.Breakdown.Members, func(member MemberBreakdown) bool { return member.CPULimitCores == 0 })
	require.Len(t, limited, 1)
	require.Equal(t, options.SlowFollowerCores, limited[0].CPULimitCores)
}

func TestStormWithAStoppedFollower(t *testing.T) {
	report, err := RunStorm(t.Context(), StormOptions{Options: newTestOptions(t), Fault: FaultNone, FollowerStopDuration: 2 * time.Second})
	requireCorrectRun(t, report, err)
	require.NotNil(t, report.CatchUp.Seconds)
	require.Equal(t, "follower stopped", report.Phases[1].Name)
	require.Equal(t, 2.0, report.Phases[1].Seconds)
}

func TestStormWithStalledWatchers(t *testing.T) {
	options := StormOptions{Options: newTestOptions(t), Fault: FaultNone, StalledWatcherCount: 3, RepeatCount: 1, RepeatPause: 5 * time.Second}
	binary, err := binarytest.BuildCommand(t.Context(), t.TempDir(), "levee-bench")
	require.NoError(t, err)
	options.StalledWatcherCommand = []string{binary, "load-process"}
	// The writes fill the window of a stalled watcher within a second, and no compaction precedes its resumption.
	options.Traffic.MeanObjectSizeBytes, options.Traffic.CompactionInterval = 20_000, 0
	options.Cluster.ExtraArguments = append(options.Cluster.ExtraArguments, "--watch-stall-timeout=1s")
	report, err := RunStorm(t.Context(), options)
	requireCorrectRun(t, report, err)
	require.GreaterOrEqual(t, report.Verified.WatchCount, options.Traffic.WatcherCount+2*options.Traffic.ControllerCount+3)
	// The number of evictions depends on the machine's speed.
	stalled := report.Storm.StalledWatchers
	require.Equal(t, StalledWatcherResult{Count: 3, EvictedCount: stalled.EvictedCount, ResumedCount: stalled.EvictedCount}, stalled)
}

func TestPlainStormHasTheDefaultTraffic(t *testing.T) {
	require.Equal(t, workload.NewDefaultTraffic(1), newFullSizeStorms("plain")[0].Traffic)
}

func TestRandomStormsAreValidDistinctAndRepeatable(t *testing.T) {
	names := slices.Repeat([]string{"random"}, 200)
	storms, production := newFullSizeStorms(names...), definition{newFullSizeStorms("production")[0], 1}
	require.Equal(t, storms, newFullSizeStorms(names...))
	descriptions := map[string]bool{}
	for _, storm := range storms {
		require.NoError(t, storm.validate())
		require.LessOrEqual(t, (&definition{storm, 1}).estimateDiskUseBytes(), production.estimateDiskUseBytes())
		descriptions[strings.Join(storm.describeParameters(), ", ")] = true
	}
	require.Len(t, descriptions, len(storms))
}

func TestBoundIsItsLargestTerm(t *testing.T) {
	options := newFullSizeStorms("plain")[0]
	// The 6 GB are in few objects, and the writes are 1 MB/s of the log.
	traffic := &options.Traffic
	traffic.ObjectCount, traffic.WatcherCount, traffic.WritesPerSecond, traffic.HeartbeatFraction, traffic.MeanObjectSizeBytes = 6000, 0, 1000, 0, 2500
	valueSizes := slices.Repeat([]int32{1e6}, traffic.GetKeyspace().GetKeyCount())
	require.Equal(t, "-", options.computeBound(valueSizes, 5, 1).String())

	options.DiskBytesPerSecond = 101e6
	require.Equal(t, ">=24.0 disk", options.computeBound(valueSizes, 5, 1).String())
	traffic.SlowControllerFraction = 0.1
	require.Equal(t, ">=60.0 client", options.computeBound(valueSizes, 5, 1).String())
	options.LinkBytesPerSecond = 1000.8e6
	bound := options.computeBound(valueSizes, 5, 1)
	require.Equal(t, ">=90.0 link", bound.String())
	bound.addRooflineTerm(&Report{Storm: &StormResult{Seconds: new(95.0)}})
	require.Equal(t, "95.0 roofline", bound.String())
}

func TestDiagnosisAndSummaryOfAStormAreCompact(t *testing.T) {
	latency := Latency{P99Milliseconds: 100_000}
	phase := Phase{
		Name: stormPhaseName, Writes: WriteSummary{OfferedCount: 1, FailedCount: 1, Latency: latency}, WatchLag: latency,
		DiskReadBytes: 500e9, DiskWriteBytes: 500e9, PeakDiskUseBytes: 20e9, StealCores: 10, OtherCores: 10,
	}
	set := &SetReport{Storms: []*Report{{
		Name: "plain", Bound: Bound{Seconds: 300, Name: BoundRooflineLists}, Phases: []Phase{phase},
		InvalidReasons: slices.Repeat([]string{"storm: write p99 is 100000 ms, over 1000 ms"}, 100),
		Storm: &StormResult{
			Seconds: new(600.0), ListsSeconds: new(500.0), MedianControllerSeconds: new(400.0),
			MemberCounters: MemberCounters{ListReadBytes: 1e9, ListSentBytes: 4e9},
		},
	}}}
	require.Less(t, len(set.FormatDiagnoses()+set.FormatSummary()), 1800)
	require.Contains(t, set.FormatDiagnoses(), "0.25 bytes read per listed byte")
	require.Contains(t, set.FormatDiagnoses(), "INVALID: storm: write p99")
	require.Regexp(t, `\nplain +600.0 +500.0 +400.0 +>=300.0 roofline-lists +2.00 .* NO\n`, set.FormatSummary())
}
