package follow_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/transfer/follow"
)

// startPausedFollower returns once the target is current. Until resume, the follower spools events and copies none.
func (p *clusterPair) startPausedFollower() (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	options := p.getOptionsWithHook("at revision .*, lag", func() {
		close(paused)
		<-resumed
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	var follower sync.WaitGroup
	follower.Go(func() {
		// The test's context ends it, unless the target is promoted first.
		if _, err := follow.Follow(p.t.Context(), options.Options); err != nil {
			assert.ErrorIs(p.t, err, context.Canceled)
		}
	})
	p.t.Cleanup(follower.Wait)
	p.t.Cleanup(resume)
	select {
	case <-paused:
	case <-time.After(time.Minute):
		require.FailNow(p.t, "the follower has reported no lag")
	}
	return resume
}

// putAndWaitForCounter writes value to the source's "key", and waits until a counter of the source has risen.
func (p *clusterPair) putAndWaitForCounter(value, counterName string, labelValues ...string) {
	readCounter := func() float64 {
		families, err := exposition.FetchFamilies(p.t.Context(), http.DefaultClient, p.source.ClientURL)
		require.NoError(p.t, err)
		return families.SumSeries(counterName, labelValues...)
	}
	previous := readCounter()
	require.NoError(p.t, getError(p.sourceClient.Put(p.t.Context(), "key", value)))
	require.Eventually(p.t, func() bool { return readCounter() > previous }, time.Minute, 10*time.Millisecond)
}

func TestStandbyOfASilentSourceShowsNoLaterValueToARevokedUser(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	var isWaiting atomic.Bool
	p.options = p.getOptionsWithHook("waits for the source's users and roles", func() { isWaiting.Store(true) })
	connection := dialMember(t, p.target)
	resume := p.startPausedFollower()
	require.NoError(t, getError(p.sourceClient.UserRevokeRole(t.Context(), "alice", "alice")))
	p.putAndWaitForCounter("secret", "levee_watch_sent_events_total")
	p.source.Stop()
	resume()

	var value string
	var err error
	require.Eventually(t, func() bool {
		value, err = readValue(t, connection, "alice")
		return value != "" || isWaiting.Load()
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, err)
	require.Empty(t, value)

	p.source.Start()
	require.Eventually(t, func() bool {
		value, _ := readValue(t, connection, "root")
		return value == "secret"
	}, time.Minute, 100*time.Millisecond)
	require.ErrorContains(t, getError(readValue(t, connection, "alice")), "permission denied")
}

func TestStandbyGetsItsBacklogAfterTheLossOfItsSource(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	connection := dialMember(t, p.target)
	resume := p.startPausedFollower()
	p.putAndWaitForCounter("spooled", "levee_watch_sent_events_total")
	// The second check starts after the follower has the result of the first.
	for range 2 {
		p.putAndWaitForCounter("spooled", "grpc_server_handled_total", "AuthStatus")
	}
	p.source.Stop()
	resume()
	require.Eventually(t, func() bool {
		value, _ := readValue(t, connection, "alice")
		return value == "spooled"
	}, time.Minute, 100*time.Millisecond)
}
