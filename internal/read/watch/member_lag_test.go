package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoStreamIsLaggingWhileTheMemberCatchesUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{BatchSizeBytes: 100, LagTimeout: 50 * time.Millisecond, MonitorInterval: time.Millisecond})
	c := f.startWatch(newPrefixRequest("key/", 0))
	readMoreSlowlyThanWrites := func() error {
		f.putKeys("key/", 10, 50)
		time.Sleep(2 * time.Millisecond) // Limits the rate of reads.
		return c.receiveOne()
	}
	f.hub.ObserveMemberLag(time.Second)
	for range 200 {
		require.NoError(t, readMoreSlowlyThanWrites())
	}
	require.Zero(t, f.getEvictionCount(reasonLagging))

	f.hub.ObserveMemberLag(0)
	for deadline := time.Now().Add(testTimeout); f.getEvictionCount(reasonLagging) == 0 && readMoreSlowlyThanWrites() == nil; {
		require.True(t, time.Now().Before(deadline), "no eviction within %s", testTimeout)
	}
	require.Equal(t, reasonLagging, c.receiveEviction().reason)
}
