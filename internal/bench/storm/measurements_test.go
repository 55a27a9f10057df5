package storm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/clients"
)

func TestFindLongestWriteGap(t *testing.T) {
	writes := []clients.OfferedWrite{{EndTime: 12}}
	for _, endTime := range []time.Duration{20, 1, 9, 10, 14, 15} {
		writes = append(writes, clients.OfferedWrite{EndTime: endTime, IsAcknowledged: true})
	}
	for _, test := range []struct{ startTime, endTime, expected time.Duration }{
		{9, 15, 4},  // The failed write does not end the gap.
		{8, 15, 8},  // A gap that began before the window counts in full,
		{9, 16, 5},  // and so does one that ends after it.
		{9, 30, 10}, // Writes never resume.
	} {
		require.Equal(t, test.expected, findLongestWriteGap(writes, test.startTime, test.endTime), "%+v", test)
	}
	require.Equal(t, time.Duration(5), findLongestWriteGap(nil, 10, 15))
}

func TestFailedWritesCountAsTimeoutsAndLatencyCountsFromTheSchedule(t *testing.T) {
	summary := summarizeWrites([]clients.OfferedWrite{
		{ScheduledTime: time.Second, EndTime: 3 * time.Second, IsAcknowledged: true},
		{ScheduledTime: time.Second, EndTime: time.Second},
	})
	require.Equal(t, []int{2, 1, 1}, []int{summary.OfferedCount, summary.AcknowledgedCount, summary.FailedCount})
	require.InEpsilon(t, 2000, summary.Latency.P50Milliseconds, 0.01)
	require.InEpsilon(t, clients.WriteTimeout.Milliseconds(), summary.Latency.MaxMilliseconds, 0.01)
}

func TestEachLimitOfAValidRunIsApplied(t *testing.T) {
	for expectedReason, exceedLimit := range map[string]func(*Report){
		"":               func(*Report) {},
		"writes failed":  func(r *Report) { r.Phases[0].Writes.FailedCount++ },
		"write p99":      func(r *Report) { r.Phases[0].Writes.Latency.P99Milliseconds++ },
		"watch lag p99":  func(r *Report) { r.Phases[0].WatchLag.P99Milliseconds++ },
		"leader changes": func(r *Report) { r.LeaderChangeCount++ },
		"compaction":     func(r *Report) { r.watcherRelistCount++ },
	} {
		s := &session{}
		report := s.newReport(Phase{
			Writes:   WriteSummary{OfferedCount: 10_000, FailedCount: 10, Latency: Latency{P99Milliseconds: 1000}},
			WatchLag: Latency{P99Milliseconds: 2000},
		})
		exceedLimit(report)
		report.checkUndisturbedService()
		if expectedReason == "" {
			require.Empty(t, report.InvalidReasons)
			continue
		}
		require.Len(t, report.InvalidReasons, 1, expectedReason)
		require.Contains(t, report.InvalidReasons[0], expectedReason)
	}
}
