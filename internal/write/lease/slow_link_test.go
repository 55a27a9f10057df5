package lease

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait"
)

func TestRenewalsSucceedOverASlowLinkToTheLeader(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		// A call takes up to three round trips, and a leader stays while one is below the election timeout.
		const callDuration = 3 * electionTimeout * 9 / 10
		m.grantLease(t, 1, 10)
		var runningCount, maxRunningCount int
		m.handler = func(ctx context.Context, request []byte) ([]byte, error) {
			m.runLocked(func() { runningCount++; maxRunningCount = max(maxRunningCount, runningCount) })
			defer m.runLocked(func() { runningCount-- })
			if err := wait.SleepFor(ctx, callDuration); err != nil {
				return nil, err
			}
			return m.handleCall(ctx, request)
		}
		var renewals sync.WaitGroup
		for range 100 {
			renewals.Go(func() { m.assertRenewal(t, 1, 10) })
			time.Sleep(70 * time.Millisecond)
		}
		renewals.Wait()
		_, _, err := m.GetTimeToLive(t.Context(), 1)
		require.NoError(t, err)
		m.runLocked(func() { require.LessOrEqual(t, maxRunningCount, 12) })
	})
}

func TestLostCallIsRepeatedAfterAnElectionTimeout(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		m.grantLease(t, 1, 2)
		var hasLostCall atomic.Bool
		m.handler = func(ctx context.Context, request []byte) ([]byte, error) {
			if !hasLostCall.Swap(true) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return m.handleCall(ctx, request)
		}
		startTime := time.Now()
		m.assertRenewal(t, 1, 2)
		require.LessOrEqual(t, time.Since(startTime), electionTimeout+queryRetryInterval+roundTripTime)
	})
}
