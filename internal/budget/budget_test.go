package budget

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/cgroupstat"
)

func TestPoolAlternatesBetweenClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		everything, _ := pool.TryReserve(10)
		order := make(chan ClientID, 5)
		for _, client := range []ClientID{1, 1, 1, 2, 2} {
			go func() {
				if reservation, err := pool.Reserve(t.Context(), client, 10); err == nil {
					order <- client
					reservation.Release()
				}
			}()
			synctest.Wait()
		}
		everything.Release()
		require.Equal(t, []ClientID{1, 2, 1, 2, 1}, []ClientID{<-order, <-order, <-order, <-order, <-order})
		synctest.Wait()
		require.Zero(t, pool.GetUsedBytes())
	})
}

func TestSmallReservationDoesNotOvertakeUntilTheLargeOneLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		_, _ = pool.TryReserve(5)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 2)
		go func() { _, err := pool.Reserve(ctx, 1, 10); results <- err }()
		synctest.Wait()
		go func() { _, _ = pool.Reserve(t.Context(), 2, 1) }()
		synctest.Wait()
		_, ok := pool.TryReserve(1)
		require.False(t, ok)
		require.EqualValues(t, 5, pool.GetUsedBytes())
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
		require.Equal(t, PoolStatus{Name: "test", LimitBytes: 10, UsedBytes: 6}, pool.GetStatus())
	})
}

func TestPoolRefusesOversizedAndTimedOutReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		startTime := time.Now()
		_, err := pool.Reserve(t.Context(), 1, 11)
		require.ErrorIs(t, err, ErrExhausted)
		reservation, _ := pool.TryReserve(10)
		_, err = pool.Reserve(t.Context(), 1, 1)
		require.ErrorIs(t, err, ErrExhausted)
		require.Equal(t, QueueTimeout, time.Since(startTime))
		reservation.Shrink(4)
		require.Equal(t, PoolStatus{Name: "test", LimitBytes: 10, UsedBytes: 4, RefusalCount: 2}, pool.GetStatus())
		reservation.Release()
		reservation.Release()
		require.Zero(t, pool.GetUsedBytes())
	})
}

func TestSheddingPoolAdmitsAQuarter(t *testing.T) {
	pool := NewPool("test", 100)
	pool.SetShedding(true)
	_, ok := pool.TryReserve(20)
	require.True(t, ok)
	_, ok = pool.TryReserve(20)
	require.False(t, ok)
	pool.SetShedding(false)
	_, ok = pool.TryReserve(20)
	require.True(t, ok)
}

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

func TestPlanNamesTheMinimumBudget(t *testing.T) {
	_, err := NewPlan(64<<20, 2<<20)
	require.ErrorContains(t, err, "the minimum is 128 MiB")
	_, err = NewPlan(MinimumBytes, 2<<20)
	require.NoError(t, err)
	_, err = NewPlan(MinimumBytes, 10<<20)
	require.ErrorContains(t, err, "the minimum is 601 MiB")
}

func TestPressureFollowsTheMeasuredMemory(t *testing.T) {
	const mebibyte = 1 << 20
	plan, err := NewPlan(1000*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	usage := memoryUsage{anonymousBytes: 450 * mebibyte, runtimeBytes: 200 * mebibyte}
	require.Equal(t, pressureState{runtimeLimitBytes: 470 * mebibyte}, plan.computePressure(pressureState{}, usage))

	usage.cgroup = cgroupstat.Memory{AnonymousBytes: 450 * mebibyte, SocketBytes: 100 * mebibyte, DirtyBytes: 40 * mebibyte}
	require.EqualValues(t, 400*mebibyte, plan.computePressure(pressureState{}, usage).runtimeLimitBytes, "the heap yields to the kernel")

	usage.liveBytes, usage.collectionCount = 360*mebibyte, 1
	state := plan.computePressure(pressureState{}, usage)
	require.Equal(t, pressureState{runtimeLimitBytes: 400 * mebibyte, cacheShrinkBytes: 20 * mebibyte, collectionCount: 1}, state)
	require.Equal(t, state, plan.computePressure(state, usage), "the cache changes only after a collection")
	usage.liveBytes, usage.collectionCount = 380*mebibyte, 2
	require.True(t, plan.computePressure(state, usage).isShedding)
	usage.liveBytes = 100 * mebibyte
	require.Zero(t, plan.computePressure(state, usage).cacheShrinkBytes)

	usage.cgroup.SocketBytes = 300 * mebibyte
	require.False(t, plan.computePressure(pressureState{}, usage).isShedding)
	require.True(t, plan.computePressure(pressureState{isShedding: true}, usage).isShedding)
	usage.cgroup.SocketBytes = 330 * mebibyte
	require.True(t, plan.computePressure(pressureState{}, usage).isShedding)
	usage.cgroup.AnonymousBytes *= 2
	require.False(t, plan.computePressure(pressureState{}, usage).isShedding, "the cgroup has other processes")
}

func TestClientsThatHoldMemoryLeaveRoomForOneThatEarnedIt(t *testing.T) {
	pool := NewPool("test", 1000)
	for range 1000 {
		for share := (Share{}); pool.NewReservation().TryGrowShare(5, share); {
			share.HeldBytes += 5
		}
	}
	require.EqualValues(t, 875, pool.GetUsedBytes())
	pool.SetShedding(true)
	require.False(t, pool.NewReservation().TryGrowShare(5, Share{HeldBytes: 5, EarnedBytes: 5}))
	require.True(t, pool.NewReservation().TryGrowShare(5, Share{HeldBytes: 5, EarnedBytes: 10}))
	require.False(t, pool.NewReservation().TryGrowShare(5, Share{HeldBytes: 25, EarnedBytes: 1000}), "a client leaves four times its part free")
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

func TestWaitingListsDoNotNeedTheMemoryOfWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan, err := NewPlan(MinimumBytes, 2<<20)
		require.NoError(t, err)
		require.False(t, plan.IsUnsentMemoryNeeded(plan.Reads))
		_, _ = plan.ListSend.TryReserve(plan.ListSend.GetLimitBytes())
		go func() { _, _ = plan.ListSend.Reserve(t.Context(), 1, 1) }()
		synctest.Wait()
		require.True(t, plan.IsUnsentMemoryNeeded(plan.Reads))
		require.False(t, plan.IsUnsentMemoryNeeded(plan.Watches))
	})
}
