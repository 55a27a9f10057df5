package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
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
		t.Logf("budget %d MiB: fixed %d, floors %d, shared %d", sizes[0], plan.fixedBytes/mebibyte, floorBytes/mebibyte, plan.sharedBytes.Load()/mebibyte)
		garbageAndKernelBytes := plan.TotalBytes * (garbagePercent + totalPercent - processPercent) / 100
		require.LessOrEqual(t, plan.fixedBytes+floorBytes+plan.sharedBytes.Load()+garbageAndKernelBytes, plan.TotalBytes*85/100)
		require.Greater(t, plan.sharedBytes.Load(), plan.TotalBytes/10)
	}
}
