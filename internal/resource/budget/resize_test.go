package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

func newHardLimit(mebibytes int64) cgroupstat.Limits {
	return cgroupstat.Limits{HardBytes: mebibytes * mebibyte, ThrottlingBytes: cgroupstat.NoLimit}
}

func requireBudget(t *testing.T, target *Target, limits cgroupstat.Limits, expectedMebibytes int64, expectsUnconfirmed bool) {
	t.Helper()
	budgetBytes, isUnconfirmed := target.resolveBudget(limits)
	require.Equal(t, expectedMebibytes*mebibyte, budgetBytes)
	require.Equal(t, expectsUnconfirmed, isUnconfirmed)
}

func TestBudgetFollowsTheLaterOfARequestAndALimit(t *testing.T) {
	target := NewTarget(0, MinimumBytes)
	requireBudget(t, target, getAbsentLimits(), 2048, true)
	requireBudget(t, target, newHardLimit(512), 512, false)
	require.ErrorContains(t, target.requestBudgetUnder(600*mebibyte, newHardLimit(512)), "raise the limit first")
	require.ErrorContains(t, target.requestBudgetUnder(100*mebibyte, newHardLimit(512)), "the minimum of this member is 128 MiB")

	// The request follows a raised limit that the monitor has not yet read.
	require.NoError(t, target.requestBudgetUnder(600*mebibyte, newHardLimit(1024)))
	requireBudget(t, target, newHardLimit(512), 512, false)
	requireBudget(t, target, newHardLimit(1024), 600, false)
	requireBudget(t, target, newHardLimit(700), 700, false)
	requireBudget(t, target, newHardLimit(1024), 1024, false)
	requireBudget(t, target, getAbsentLimits(), 1024, true)
}

func TestExplicitBudgetNeverRisesWithTheLimit(t *testing.T) {
	target := NewTarget(512*mebibyte, MinimumBytes)
	requireBudget(t, target, getAbsentLimits(), 512, false)
	requireBudget(t, target, newHardLimit(300), 300, false)
	requireBudget(t, target, newHardLimit(1024), 512, false)
	require.NoError(t, target.requestBudgetUnder(800*mebibyte, newHardLimit(1024)))
	requireBudget(t, target, newHardLimit(2048), 800, false)
}

func TestPoolsAndCachesFollowTheBudget(t *testing.T) {
	plan, err := NewPlan(256*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	initialStatus, initialLimitBytes := plan.GetStatus(), plan.ListSend.GetLimitBytes()
	getCacheLimits := func() map[*Cache]int64 {
		limits := map[*Cache]int64{}
		for index, limitBytes := range plan.computeCacheLimits(0) {
			limits[plan.caches[index]] = limitBytes
			plan.caches[index].applyLimitLocked(limitBytes)
		}
		return limits
	}
	initialCacheLimits := getCacheLimits()

	plan.resizeLedger(1024 * mebibyte)
	require.Greater(t, plan.ListSend.GetLimitBytes(), 4*initialLimitBytes)
	limits := getCacheLimits()
	require.Equal(t, 4*plan.ScanCache.GetMaxBytes(), limits[plan.ScanCache])
	require.Equal(t, plan.IndexCache.GetMaxBytes(), limits[plan.IndexCache])

	plan.resizeLedger(plan.TotalBytes)
	require.Equal(t, initialStatus, plan.GetStatus())
	require.Equal(t, initialCacheLimits, getCacheLimits())
}

func TestEssentialPoolsWorkWhileClientsHoldMoreThanALoweredBudget(t *testing.T) {
	plan, err := NewPlan(1024*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	watchers, isReserved := plan.Watchers.TryReserve(1, 200*mebibyte)
	require.True(t, isReserved)
	plan.resizeLedger(700 * mebibyte)
	require.Greater(t, plan.GetStatus().BorrowedBytes, plan.GetStatus().SharedBytes)

	for client := range ClientID(100) {
		_, isReserved = plan.Renewals.Streams.TryReserve(client, maxEssentialBytes)
		require.True(t, isReserved, "client %d", client)
	}
	require.Equal(t, plan.ListSend.GetFloorBytes(), plan.ListSend.GetAvailableBytes())
	watchers.Release()
	plan.resizeLedger(700 * mebibyte)
	require.Zero(t, plan.essentialOverdraftBytes)
}

func TestPlanIsReplacedOnlyIfItCannotShrink(t *testing.T) {
	plan, err := NewPlan(2048*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	for _, test := range []struct{ budget, available, expected int64 }{
		{4096, 4096, 0}, {1600, 1600, 0}, {1024, 1024, 1024}, {2048, 1024, 0}, {2048, 400, 400}, {2048, 90, 128},
	} {
		require.Equal(t, test.expected*mebibyte, plan.findReplacementBytes(test.budget*mebibyte, test.available*mebibyte, MinimumBytes), "%+v", test)
	}
	require.Zero(t, plan.findReplacementBytes(plan.TotalBytes, 90*mebibyte, plan.TotalBytes), "no smaller plan exists")
}
