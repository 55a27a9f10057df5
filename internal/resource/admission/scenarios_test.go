package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/fairqueue"
)

const gigabit = 125e6

// Without the scheduler, these scenarios fill the CPUs, or delay the disk or the link by up to 25 times the target.
func TestBottleneckStaysBusyWithAShortQueue(t *testing.T) {
	for _, s := range []scenario{
		{name: "2 cores", coreCount: 2, foregroundCores: 1},
		{name: "8 cores", coreCount: 8, foregroundCores: 4},
		{name: "five members and clients on 32 cores", coreCount: 32, memberCount: 5, foregroundCores: 20, hasLocalClients: true},
		{name: "1,000 lists without sharing", coreCount: 4, foregroundCores: 2, listCount: 1000, chunksPerLoad: 4},
		{name: "1 Gbit", coreCount: 8, linkBytesPerSecond: gigabit},
		{name: "1 Gbit at 30 ms", coreCount: 8, linkBytesPerSecond: gigabit, roundTrip: 30 * time.Millisecond},
		{name: "1 Gbit at 80 ms", coreCount: 8, linkBytesPerSecond: gigabit, roundTrip: 80 * time.Millisecond},
		{name: "10 Gbit at 80 ms", coreCount: 8, linkBytesPerSecond: 10 * gigabit, roundTrip: 80 * time.Millisecond, listCount: 300},
		{name: "25 Gbit", coreCount: 16, linkBytesPerSecond: 25 * gigabit, listCount: 600},
		{name: "cloud disk", coreCount: 8, diskBytesPerSecond: 100e6, chunksPerLoad: 8},
		{name: "slow disk", coreCount: 8, diskBytesPerSecond: 40e6, chunksPerLoad: 8},
		{name: "cloud disk with a slow fsync", coreCount: 8, diskBytesPerSecond: 100e6, syncDuration: 60 * time.Millisecond, chunksPerLoad: 8},
		{name: "link with a slow fsync", coreCount: 8, linkBytesPerSecond: 3 * gigabit, syncDuration: 100 * time.Millisecond},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			result := simulateScenario(t, s)
			require.Greater(t, slices.Max(result.utilization[:]), 0.85)
			require.Less(t, slices.Max(result.delay[:]), 4.0)
			require.Less(t, result.utilization[CPU], 0.97)
			require.Greater(t, result.fairness, 0.5)
		})
	}
}

// Without a limit, the steps of all members wait for five times the target.
func TestMembersThatShareADiskKeepItsQueueShort(t *testing.T) {
	result := simulateScenario(t, scenario{
		coreCount: 32, memberCount: 5, sharesDisk: true, diskBytesPerSecond: 400e6, syncDuration: time.Millisecond, listCount: 20, chunksPerLoad: 4, durationFactor: 2,
	})
	require.Greater(t, result.utilization[Disk], 0.85)
	require.Less(t, result.delay[Disk], 3.0)
}

// Lists form convoys when steps of 3 ms share half a core, and each controller then sees the bursts that the others cause.
func TestThreeEqualBottlenecksStayBusy(t *testing.T) {
	result := simulateScenario(t, scenario{coreCount: 2, foregroundCores: 1.5, linkBytesPerSecond: 3 * gigabit, diskBytesPerSecond: 100e6, chunksPerLoad: 16})
	require.Greater(t, slices.Max(result.utilization[:]), 0.75)
	require.Less(t, result.delay[Disk], 2.0)
}

// A send costs twice its tokens here, so a convoy of sends fills the CPUs for single intervals. Only the mean is bounded.
func TestLocalClientsOnFewCoresLeaveIdleTime(t *testing.T) {
	result := simulateScenario(t, scenario{coreCount: 4, foregroundCores: 2, hasLocalClients: true, durationFactor: 3})
	require.InDelta(t, 0.88, result.utilization[CPU], 0.07)
}

func TestDelayThatBulkWorkDoesNotCauseIsTolerated(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond} {
		result := simulateScenario(t, scenario{coreCount: 8, linkBytesPerSecond: 400e6, roundTrip: 30 * time.Millisecond, jitter: jitter, durationFactor: 3})
		require.Greater(t, result.utilization[Link], 0.75, "jitter=%s", jitter)
	}
}

func TestSlowClientsAreNotSlowedFurther(t *testing.T) {
	result := simulateScenario(t, scenario{coreCount: 8, linkBytesPerSecond: 10 * gigabit, diskBytesPerSecond: 100e6, clientBytesPerSecond: 2e6, listCount: 200})
	require.Greater(t, result.sentBytesPerSecond, 0.95*200*2e6)
}

func TestHighPriorityListOvertakesAStormAndLowPriorityListProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMembers(t, scenario{coreCount: 2, foregroundCores: 1, listCount: 300, chunksPerLoad: 60})[0]
		m.startLists(t)
		time.Sleep(settlingTime)
		measureList := func(priority fairqueue.Priority) time.Duration {
			ctx, startTime := fairqueue.AttachTenant(t.Context(), fairqueue.Tenant{Name: "tenant", Priority: priority}), time.Now()
			for range 60 << 20 / chunkBytes {
				require.NoError(t, m.scheduler.WaitToSend(ctx, List, 1, chunkBytes))
			}
			return time.Since(startTime)
		}
		require.Less(t, measureList(fairqueue.High), 500*time.Millisecond)
		require.Less(t, measureList(fairqueue.Low), 5*time.Second)
	})
}

func TestMaintenanceYieldsToListsUntilItsBacklogGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMembers(t, scenario{coreCount: 2, foregroundCores: 1, listCount: 60, chunksPerLoad: 60})[0]
		m.startLists(t)
		var stepCount atomic.Int64
		var maintenance sync.WaitGroup
		t.Cleanup(maintenance.Wait)
		maintenance.Go(func() {
			for t.Context().Err() == nil {
				_ = m.scheduler.RunStep(t.Context(), Maintenance, 0, func() error { stepCount.Add(1); return nil })
			}
		})
		measureCores := func(backlog float64) float64 {
			m.scheduler.SetMaintenanceBacklog(backlog)
			time.Sleep(settlingTime)
			stepCount.Store(0)
			time.Sleep(measuredTime)
			return float64(stepCount.Load()) * 4 * chunkBytes * loadSecondsPerByte / measuredTime.Seconds()
		}
		require.InDelta(t, 0.08, measureCores(0), 0.04)
		require.InDelta(t, 0.3, measureCores(0.5), 0.1)
		require.Greater(t, measureCores(1), 0.8)
	})
}
