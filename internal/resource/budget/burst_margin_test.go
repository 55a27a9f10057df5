package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

func TestSmallestBudgetHasRoomForABurst(t *testing.T) {
	plan, err := NewPlan(MinimumBytes, 2*mebibyte)
	require.NoError(t, err)
	const foreignBytes, kernelBytes, burstBytes = 24 * mebibyte, 8 * mebibyte, 10 * mebibyte
	for _, liveBytes := range []int64{20 * mebibyte, 45 * mebibyte, 60 * mebibyte} {
		usage := memoryUsage{anonymousBytes: liveBytes + foreignBytes, runtimeBytes: liveBytes, liveBytes: liveBytes, cgroup: cgroupstat.Memory{KernelBytes: kernelBytes}}
		limitBytes := plan.getCollectionLimitBytes(plan.computePressure(pressureState{}, usage, plan.GetStatus()), usage)
		require.LessOrEqual(t, limitBytes+foreignBytes+kernelBytes+burstBytes, plan.TotalBytes*85/100)
		require.Greater(t, limitBytes, liveBytes)

		usage.anonymousBytes = limitBytes + foreignBytes
		growthBytes := int64(plan.getMonitorInterval(usage).Seconds() * burstBytesPerSecond)
		require.LessOrEqual(t, usage.anonymousBytes+kernelBytes+growthBytes, plan.TotalBytes*85/100)
	}
}
