package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

func TestLagRule(t *testing.T) {
	const writesPerSecond = 1000
	const firstRevision = 1_000_000
	// readAt describes a client that starts backlog revisions behind and consumes readsPerSecond.
	readAt := func(backlog, readsPerSecond int) func(int) int {
		return func(second int) int { return firstRevision - backlog + second*readsPerSecond }
	}
	for name, testCase := range map[string]struct {
		getOldestRevision    func(second int) int
		clientLimitedPercent time.Duration
		// expectedSecond is 0 if the stream is never evicted.
		expectedSecond int
	}{
		"half the write rate":                 {readAt(0, writesPerSecond/2), 100, 120},
		"95% of the write rate":               {readAt(0, 950), 100, 1200},
		"constantly 50 seconds behind":        {readAt(50*writesPerSecond, writesPerSecond), 100, 0},
		"constantly 70 seconds behind":        {readAt(70*writesPerSecond, writesPerSecond), 100, 60},
		"far behind but gaining":              {readAt(900*writesPerSecond, writesPerSecond+1), 100, 0},
		"the server is the bottleneck":        {readAt(900*writesPerSecond, 1), 70, 0},
		"keeps creating watchers in the past": {func(second int) int { return 2 + second%40 }, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var history lagHistory
			for second := range 3600 {
				duration := time.Duration(second) * time.Second
				if history.addSample(lagSample{
					observedDuration: duration, clientLimitedDuration: duration * testCase.clientLimitedPercent / 100,
					oldestRevision: mvcc.Revision(testCase.getOldestRevision(second)), publishedRevision: mvcc.Revision(firstRevision + second*writesPerSecond),
				}, DefaultLagTimeout) {
					require.Equal(t, testCase.expectedSecond, second)
					return
				}
			}
			require.Zero(t, testCase.expectedSecond)
		})
	}
}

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
