package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

const mebibyte = 1 << 20

func TestPlanNamesTheMinimumBudget(t *testing.T) {
	_, err := NewPlan(64<<20, 2<<20)
	require.ErrorContains(t, err, "the minimum is 128 MiB")
	_, err = NewPlan(MinimumBytes, 2<<20)
	require.NoError(t, err)
	_, err = NewPlan(MinimumBytes, 10<<20)
	require.ErrorContains(t, err, "the minimum is 601 MiB")
}

func TestAllPartsOfAPlanFitInTheBudget(t *testing.T) {
	for _, sizes := range [][2]int64{{128, 2}, {256, 2}, {512, 2}, {602, 10}, {2048, 2}, {2048, 32}, {65536, 2}} {
		plan, err := NewPlan(sizes[0]*mebibyte, sizes[1]*mebibyte)
		require.NoError(t, err)
		var floorBytes int64
		for _, pool := range plan.pools {
			floorBytes += pool.floorBytes + pool.expressBytes
		}
		for _, cache := range plan.caches {
			floorBytes += cache.floorBytes
		}
		t.Logf("budget %d MiB: fixed %d, floors %d, shared %d", sizes[0], plan.fixedBytes/mebibyte, floorBytes/mebibyte, plan.sharedBytes/mebibyte)
		garbageAndKernelBytes := plan.TotalBytes * (garbagePercent + totalPercent - processPercent) / 100
		require.LessOrEqual(t, plan.fixedBytes+floorBytes+plan.sharedBytes+garbageAndKernelBytes, plan.TotalBytes*85/100)
		require.Greater(t, plan.sharedBytes, plan.TotalBytes/10)
	}
}

func TestPressureFollowsTheMeasuredMemory(t *testing.T) {
	plan, err := NewPlan(1000*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	ledger := LedgerStatus{SharedBytes: 320 * mebibyte, BorrowedBytes: 200 * mebibyte, UnusedSharedBytes: 30 * mebibyte}
	usage := memoryUsage{anonymousBytes: 450 * mebibyte, runtimeBytes: 200 * mebibyte}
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

func TestOnlyACgroupOfTheMemberAloneCounts(t *testing.T) {
	plan, err := NewPlan(1000*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	usage := memoryUsage{anonymousBytes: 450 * mebibyte, cgroup: cgroupstat.Memory{AnonymousBytes: 455 * mebibyte}}
	require.False(t, plan.isCgroupShared(usage, 1100*mebibyte))
	require.True(t, plan.isCgroupShared(usage, 8000*mebibyte))
	require.True(t, plan.isCgroupShared(usage, cgroupstat.NoLimit))
	usage.cgroup.AnonymousBytes *= 2
	require.True(t, plan.isCgroupShared(usage, 1100*mebibyte))
}
