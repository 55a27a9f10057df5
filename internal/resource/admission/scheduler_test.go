package admission

import (
	"context"
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

func TestWorkersServeClientsInTurnAndNoClassWaitsForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, order := NewScheduler(1), make(chan budget.ClientID)
		for _, client := range []budget.ClientID{1, 1, 1, 1, 2, 2} {
			go func() { _ = scheduler.RunStep(t.Context(), List, client, func() error { order <- client; return nil }) }()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		failStep := func() error { return io.EOF }
		require.ErrorIs(t, scheduler.RunStep(ctx, List, 3, failStep), context.DeadlineExceeded)
		for _, class := range []Class{ShortList, WatchCatchUp, Replication, Maintenance, PointRead} {
			require.ErrorIs(t, scheduler.RunStep(t.Context(), class, 1, failStep), io.EOF)
		}
		require.Equal(t, []budget.ClientID{1, 1, 2, 1, 2, 1}, []budget.ClientID{<-order, <-order, <-order, <-order, <-order, <-order})
	})
}

func TestFullLinkDelaysSendsAndNoSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(1), time.Now()
		scheduler.buckets[Link].controller.rate = 1000
		require.True(t, scheduler.TrySend(List, 400))
		require.False(t, scheduler.IsLimiting(Link))
		require.False(t, scheduler.TrySend(WatchCatchUp, 1))
		require.True(t, scheduler.IsLimiting(Link))
		require.NoError(t, scheduler.RunStep(t.Context(), List, 1, func() error { return nil }))
		require.Zero(t, time.Since(startTime))
		_, err := scheduler.NewWriter(t.Context(), Replication, io.Discard).Write([]byte{0})
		require.NoError(t, err)
		require.InDelta(t, 0.4, time.Since(startTime).Seconds(), 0.01)
	})
}

func TestHighPriorityFloodLeavesOtherClassesTheirShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(1)
		scheduler.buckets[Link].controller.rate = 1e6
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var sendCounts [classCount]float64
		var senders sync.WaitGroup
		for class, ctx := range map[Class]context.Context{List: fairqueue.AttachTenant(ctx, fairqueue.Tenant{Priority: fairqueue.High}), WatchCatchUp: ctx, Replication: ctx} {
			senders.Go(func() {
				for ctx.Err() == nil && scheduler.WaitToSend(ctx, class, 1, 5000) == nil {
					sendCounts[class]++
				}
			})
		}
		senders.Wait()
		require.InEpsilon(t, sendCounts[List]/highPriorityWeight, sendCounts[Replication]/replicationWeight, 0.2)
		require.InEpsilon(t, sendCounts[List]/highPriorityWeight, sendCounts[WatchCatchUp]/readWeight, 0.2)
	})
}

func TestStepIsChargedForItsCPUTime(t *testing.T) {
	buffer := make([]byte, 8<<20)
	used := new(realMachine).measureStep(func() {
		for range 20 {
			copy(buffer, buffer[len(buffer)/2:])
		}
		time.Sleep(time.Second)
	})
	require.Greater(t, used[CPU], 100e-6)
	if runtime.GOOS == "linux" {
		require.Less(t, used[CPU], 1.0, "sleeping costs nothing")
	}
}
