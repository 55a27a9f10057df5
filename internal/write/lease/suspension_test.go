package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseGetsItsFullTTLAfterASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timers, isSuspended := NewTimers(electionTimeout), true
		timers.SuspendExpiryWhile(func() bool { return isSuspended })
		timers.Add(Record{Grant: Grant{ID: 1}, TTLSeconds: 10})
		countExpiredAfter := func(delay time.Duration) int {
			time.Sleep(delay)
			return len(timers.markExpired(0, 1, expiryRetryInterval))
		}
		require.Zero(t, countExpiredAfter(time.Minute))
		isSuspended = false
		require.Zero(t, countExpiredAfter(0))
		require.Zero(t, countExpiredAfter(10*time.Second+electionTimeout))
		require.Equal(t, 1, countExpiredAfter(time.Millisecond))
	})
}
