package budget

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerIdlesOnlyWhileCommitsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(2)
		measureSteps := func(commitLatency time.Duration) time.Duration {
			startTime := time.Now()
			var steps sync.WaitGroup
			for range 1000 {
				steps.Go(func() {
					_ = pacer.Run(t.Context(), WorkList, func() error {
						time.Sleep(10 * time.Millisecond)
						pacer.ObserveCommitLatency(commitLatency)
						return nil
					})
				})
			}
			steps.Wait()
			return time.Since(startTime)
		}
		require.Equal(t, 5*time.Second, measureSteps(time.Millisecond))
		require.InDelta(t, 20, measureSteps(time.Second).Seconds(), 1)
		time.Sleep(time.Minute)
		require.InDelta(t, 5, measureSteps(time.Millisecond).Seconds(), 0.1)
	})
}

func TestSendRatesConvergeBelowTheCapacityOfSharedCPUs(t *testing.T) {
	const capacity = 10 << 30
	rates := []float64{minimumSendRate, 4 << 30, 20 << 30}
	var total float64
	for range 500 {
		total = rates[0] + rates[1] + rates[2]
		// The wait of a queue grows without bound as its utilization nears 1.
		utilization := min(total/capacity, 0.999)
		for index, limit := range rates {
			rates[index] = computeSendRate(limit, limit, utilization/(1-utilization)/4)
		}
	}
	require.InDelta(t, 0.85, total/capacity, 0.1)
	require.InEpsilon(t, rates[0], rates[2], 0.05)
}

func TestSendRatesStaySimilarWhenMembersMeasureDifferentLoads(t *testing.T) {
	const capacity = 7 << 30
	lowLoadRate, highLoadRate := float64(minimumSendRate), float64(minimumSendRate)
	for range 1000 {
		load := math.Pow((lowLoadRate+highLoadRate)/capacity, 4)
		lowLoadRate = computeSendRate(lowLoadRate, lowLoadRate, load)
		highLoadRate = computeSendRate(highLoadRate, highLoadRate, 1.2*load)
	}
	require.Less(t, lowLoadRate, 3*highLoadRate)
}

func TestSendRateRecoversQuicklyAndHasAMinimum(t *testing.T) {
	require.EqualValues(t, 2<<30, computeSendRate(1<<30, 1<<30, 0))
	require.EqualValues(t, minimumSendRate, computeSendRate(minimumSendRate, minimumSendRate, 100))
}

func TestCPULoadIsTheLargerWait(t *testing.T) {
	start := schedulingTotals{goroutineSampleCount: 10, goroutineWaitSeconds: 1, threadSliceCount: 1, threadWaitSeconds: 1}
	require.Zero(t, computeCPULoad(start, start))
	require.InDelta(t, 2, computeCPULoad(start, schedulingTotals{20, 1, 6, 1 + 10*threadWaitTarget.Seconds()}), 1e-9)
	require.InDelta(t, 3, computeCPULoad(start, schedulingTotals{20, 1 + 30*goroutineWaitTarget.Seconds(), 2, 1}), 1e-9)
}
