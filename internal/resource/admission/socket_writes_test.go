package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// idleMachine has 8 cores without a queue.
type idleMachine struct{ machine }

func (idleMachine) getCoreCount() int              { return 8 }
func (idleMachine) getSendSecondsPerByte() float64 { return sendSecondsPerByte }
func (idleMachine) measureCPUDelay() time.Duration { return 0 }

func TestSocketWritersStayBusyWhileListsWaitForTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listCount, writeBytes, writeDuration = 200, 4 * chunkBytes, time.Millisecond
		scheduler := newScheduler(8, idleMachine{})
		var writeCount atomic.Int64
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		goroutines.Go(func() { scheduler.AdjustRates(ctx) })
		for client := range budget.ClientID(listCount) {
			goroutines.Go(func() {
				for ctx.Err() == nil && scheduler.WaitToSend(ctx, List, client, writeBytes) == nil {
					scheduler.RunSocketWrite(fairqueue.Tenant{}, client, func() { time.Sleep(writeDuration) })
					writeCount.Add(1)
				}
			})
		}
		time.Sleep(settlingTime)
		writeCount.Store(0)
		time.Sleep(time.Second)
		require.InEpsilon(t, 4*int64(time.Second/writeDuration), writeCount.Load(), 0.1)
		_, waiterCount := scheduler.getSocketWriters().GetUsage()
		require.Less(t, waiterCount, listCount/4)
	})
}

func TestSocketWriteOfAHighPriorityOvertakesTheWaitingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := newScheduler(8, idleMachine{}), time.Now()
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		for client := range budget.ClientID(100) {
			goroutines.Go(func() { scheduler.RunSocketWrite(fairqueue.Tenant{}, client, func() { time.Sleep(time.Millisecond) }) })
		}
		synctest.Wait()
		scheduler.RunSocketWrite(fairqueue.Tenant{Name: "scheduler", Priority: fairqueue.High}, 100, func() {})
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
