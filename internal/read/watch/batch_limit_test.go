package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

// computeStalledBytes lets each stream stall in turn, with a full queue and one more batch.
func computeStalledBytes(poolBytes int64, stalledCount int) (usedBytes int64) {
	for range stalledCount {
		batchBytes := computeBatchLimitBytes(usedBytes, poolBytes-usedBytes)
		usedBytes += int64(writableQueueBytes/batchBytes+1) * computePieceCostBytes(batchBytes)
	}
	return usedBytes
}

func TestBatchLimitLeavesMemoryForOtherStreams(t *testing.T) {
	for poolBytes, stalledCount := range map[int64]int{30 << 20: 500, 100 << 20: 1500, 300 << 20: 3000} {
		require.Less(t, computeStalledBytes(poolBytes, stalledCount), poolBytes*9/10, "poolBytes=%d", poolBytes)
	}
}

func TestStalledStreamsLeaveSendMemoryWhileListsFillTheirPool(t *testing.T) {
	for budgetBytes, stalledCount := range map[int64]int{512 << 20: 500, 2 << 30: 2300} {
		plan, err := budget.NewPlan(budgetBytes, 2<<20)
		require.NoError(t, err)
		_, isReserved := plan.ListSend.TryReserve(0, plan.ListSend.GetLimitBytes())
		require.True(t, isReserved)
		poolBytes := plan.WatchSend.GetAvailableBytes()
		require.Less(t, computeStalledBytes(poolBytes, stalledCount), poolBytes*9/10, "budgetBytes=%d", budgetBytes)
	}
}
