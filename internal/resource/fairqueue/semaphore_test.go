package fairqueue

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startExchange returns a channel for the result, once the call has returned or waits.
func startExchange(ctx context.Context, semaphore *Semaphore, releasedCost int64, request Request) <-chan error {
	result := make(chan error, 1)
	go func() { result <- semaphore.Exchange(ctx, releasedCost, request) }()
	synctest.Wait()
	return result
}

func TestSemaphoreGrantsByTheTenantOfTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, request := NewSemaphore(1), Request{Cost: 1}
		require.NoError(t, semaphore.Acquire(t.Context(), request))
		normal := startExchange(t.Context(), semaphore, 0, request)
		high := startExchange(AttachTenant(t.Context(), Tenant{Name: "scheduler", Priority: High}), semaphore, 0, request)
		semaphore.Release(1)
		require.NoError(t, <-high)
		synctest.Wait()
		require.Empty(t, normal)
		semaphore.Release(1)
		require.NoError(t, <-normal)
	})
}

func TestCancelledRequestUnblocksTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(4)
		require.NoError(t, semaphore.Acquire(t.Context(), Request{Cost: 2}))
		ctx, cancel := context.WithCancel(t.Context())
		large := startExchange(ctx, semaphore, 1, Request{Cost: 4})
		small := startExchange(t.Context(), semaphore, 0, Request{Cost: 2})
		require.Empty(t, small)
		cancel()
		require.ErrorIs(t, <-large, context.Canceled)
		require.NoError(t, <-small)
		heldCost, waiterCount := semaphore.GetUsage()
		require.EqualValues(t, 3, heldCost)
		require.Zero(t, waiterCount)
	})
}

func TestExchangeYieldsToResumedWorkOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, resumed := NewKeyOrderedSemaphore(1), Request{Cost: 1, IsResumed: true}
		require.NoError(t, semaphore.Acquire(t.Context(), resumed))
		newWork := startExchange(t.Context(), semaphore, 0, Request{Cost: 1})
		require.NoError(t, semaphore.Exchange(t.Context(), 1, resumed))
		other := startExchange(t.Context(), semaphore, 0, resumed)
		holder := startExchange(t.Context(), semaphore, 1, resumed)
		require.NoError(t, <-other)
		require.Empty(t, holder)
		semaphore.Release(1)
		require.NoError(t, <-holder)
		require.Empty(t, newWork)
	})
}

func TestOverdraftsWaitForNothingAndStarveNoWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(1)
		semaphore.Overdraw(2)
		waiter := startExchange(t.Context(), semaphore, 0, Request{Cost: 1})
		for range resumedWeight {
			synctest.Wait()
			require.Empty(t, waiter)
			semaphore.Overdraw(1)
			semaphore.Release(1)
		}
		require.NoError(t, <-waiter)
		heldCost, _ := semaphore.GetUsage()
		require.EqualValues(t, 3, heldCost)
	})
}
