package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

func TestPressureFollowsTheMeasuredMemory(t *testing.T) {
	plan, err := NewPlan(1000*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	ledger := LedgerStatus{SharedBytes: 320 * mebibyte, BorrowedBytes: 200 * mebibyte, UnusedSharedBytes: 30 * mebibyte}
	usage := memoryUsage{usableBytes: plan.TotalBytes, anonymousBytes: 450 * mebibyte, runtimeBytes: 200 * mebibyte}
	require.Equal(t, pressureState{runtimeLimitBytes: 510 * mebibyte}, plan.computePressure(pressureState{}, usage, ledger))

	usage.cgroup = cgroupstat.Memory{AnonymousBytes: 450 * mebibyte, SocketBytes: 100 * mebibyte, DirtyBytes: 40 * mebibyte}
	require.EqualValues(t, 400*mebibyte, plan.computePressure(pressureState{}, usage, ledger).runtimeLimitBytes, "the heap yields to the kernel")

	usage.liveBytes, usage.collectionCount = 370*mebibyte, 1
	state := plan.computePressure(pressureState{}, usage, ledger)
	require.Equal(t, pressureState{runtimeLimitBytes: 400 * mebibyte, withheldBytes: 60 * mebibyte, collectionCount: 1}, state)
	require.Equal(t, state, plan.computePressure(state, usage, ledger), "withheldBytes changes only after a collection")
	usage.collectionCount = 2
	require.True(t, plan.computePressure(state, usage, ledger).isShedding)
	usage.liveBytes = 100 * mebibyte
	require.Zero(t, plan.computePressure(state, usage, ledger).withheldBytes)

	usage.cgroup.SocketBytes = 360 * mebibyte
	require.EqualValues(t, 40*mebibyte, plan.computePressure(pressureState{}, usage, ledger).withheldBytes)
	usage.isCgroupShared = true
	require.Zero(t, plan.computePressure(pressureState{}, usage, ledger).withheldBytes)
}

func TestSmallestBudgetHasRoomForABurst(t *testing.T) {
	plan, err := NewPlan(MinimumBytes, 2*mebibyte)
	require.NoError(t, err)
	const foreignBytes, kernelBytes, burstBytes = 24 * mebibyte, 8 * mebibyte, 10 * mebibyte
	for _, liveBytes := range []int64{20 * mebibyte, 45 * mebibyte, 60 * mebibyte} {
		usage := memoryUsage{usableBytes: plan.TotalBytes, anonymousBytes: liveBytes + foreignBytes, runtimeBytes: liveBytes, liveBytes: liveBytes, cgroup: cgroupstat.Memory{KernelBytes: kernelBytes}}
		limitBytes := plan.getCollectionLimitBytes(plan.computePressure(pressureState{}, usage, plan.GetStatus()), usage)
		require.LessOrEqual(t, limitBytes+foreignBytes+kernelBytes+burstBytes, plan.TotalBytes*85/100)
		require.Greater(t, limitBytes, liveBytes)

		usage.anonymousBytes = limitBytes + foreignBytes
		growthBytes := int64(plan.getMonitorInterval(usage).Seconds() * burstBytesPerSecond)
		require.LessOrEqual(t, usage.anonymousBytes+kernelBytes+growthBytes, plan.TotalBytes*85/100)
	}
}

func TestSocketsCountOnceWhetherOrNotTheCgroupReportsThem(t *testing.T) {
	const socketBytes = 16 * mebibyte
	plan, err := NewPlan(MinimumBytes, 2*mebibyte)
	require.NoError(t, err)
	getRuntimeLimitBytes := func(usage memoryUsage) int64 {
		usage.usableBytes = plan.TotalBytes
		return plan.computePressure(pressureState{}, usage, plan.GetStatus()).runtimeLimitBytes
	}
	reported := memoryUsage{cgroup: cgroupstat.Memory{SocketBytes: socketBytes}}
	expectedBytes := getRuntimeLimitBytes(reported)
	require.Less(t, expectedBytes, getRuntimeLimitBytes(memoryUsage{}))

	plan.SetSocketQueueBytes(socketBytes)
	for _, usage := range []memoryUsage{reported, {}, {cgroup: cgroupstat.Memory{SocketBytes: 10 * socketBytes}, isCgroupShared: true}} {
		require.Equal(t, expectedBytes, getRuntimeLimitBytes(usage), "%+v", usage)
	}
}

// A collection can take seconds on saturated cores. See journal/bugs/memory-above-its-plan.md.
func TestLedgerLendsNothingAboveThePlanDuringACollection(t *testing.T) {
	t.Parallel()
	plan, err := NewPlan(MinimumBytes, 2<<20)
	require.NoError(t, err)
	usage := memoryUsage{usableBytes: plan.TotalBytes, anonymousBytes: plan.TotalBytes * 84 / 100, runtimeBytes: plan.TotalBytes * 70 / 100, liveBytes: plan.TotalBytes / 2, collectionCount: 1}
	plan.SetWithheldBytes(plan.computePressure(pressureState{collectionCount: 1}, usage, plan.GetStatus()).withheldBytes)
	borrowableBytes := plan.WriteBuffers.GetAvailableBytes()
	require.LessOrEqual(t, usage.anonymousBytes+borrowableBytes, plan.TotalBytes*85/100, "the pools may still borrow more than is left")
}
