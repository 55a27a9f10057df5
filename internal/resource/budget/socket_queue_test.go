package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

func TestSocketsCountOnceWhetherOrNotTheCgroupReportsThem(t *testing.T) {
	const socketBytes = 16 * mebibyte
	plan, err := NewPlan(MinimumBytes, 2*mebibyte)
	require.NoError(t, err)
	getRuntimeLimitBytes := func(usage memoryUsage) int64 {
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
