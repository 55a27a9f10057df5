package clients

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/rpc"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/workload"
)

func TestEarliestCoordinatorTimeIsATightLowerBound(t *testing.T) {
	const minDelay, pollInterval = 200 * time.Microsecond, 100 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	for _, drift := range []float64{-0.0009, 0, 0.0009} {
		getLocalTime := func(coordinatorTime time.Duration) time.Duration {
			return time.Hour + time.Duration(float64(coordinatorTime)*(1+drift))
		}
		var samples []clockSample
		for i := range 6000 {
			sendTime, delay := time.Duration(i)*pollInterval, minDelay
			if i%2 == 1 {
				delay += time.Duration(random.Int64N(int64(time.Second)))
			}
			samples = append(samples, clockSample{sendTime: sendTime, receiveTime: getLocalTime(sendTime + delay)})
		}
		for range 100 {
			actual := time.Second + time.Duration(random.Int64N(int64(500*time.Second)))
			bound := computeEarliestCoordinatorTime(samples, getLocalTime(actual))
			require.LessOrEqual(t, bound, actual, "drift=%g", drift)
			require.Greater(t, bound, actual-time.Millisecond, "drift=%g", drift)
		}
	}
}

func newLocalListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func TestJoinedProcessRefusesInvalidCallsAndReportsAnIncompleteRun(t *testing.T) {
	listener := newLocalListener(t)
	// A connection that is not a client process does not count as one.
	other, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, other.Close())
	joinErrors := make(chan error, 1)
	go func() {
		joinErrors <- JoinRun(t.Context(), listener.Addr().String(), JoinOptions{Role: RoleControllers, ConnectTimeout: time.Minute})
	}()
	joined, err := AcceptProcesses(t.Context(), listener, map[Role]int{RoleControllers: 1}, t.Logf)
	require.NoError(t, err)
	remote := joined[RoleControllers]

	_, err = remote.PollReaders(t.Context(), 1)
	require.ErrorContains(t, err, errNotStarted.Error())
	config := Config{Traffic: workload.NewDefaultTraffic(1)}
	require.ErrorContains(t, remote.StartControllers(t.Context(), config, 0), "0 endpoints")
	config.Endpoints, config.Traffic.ControllerCount = []string{listener.Addr().String()}, -1
	require.ErrorContains(t, remote.StartControllers(t.Context(), config, 0), "controllers (-1)")
	_, err = callClient[int64](t.Context(), remote.processes[0].client, "OpenWriter", config)
	require.ErrorContains(t, err, "can't find method")
	require.ErrorContains(t, remote.OpenHeartbeatWriters(t.Context(), config), `has role "controllers", not "heartbeats"`)

	remote.Close()
	require.ErrorContains(t, <-joinErrors, "before the run was complete")
}

func TestPollFailsWhenAJoinedProcessFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinatorEnd, processEnd := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, processEnd) }()
		remote := &ProcessPool{processes: []poolProcess{{client: rpc.NewClient(coordinatorEnd)}}}
		defer func() { require.NoError(t, coordinatorEnd.Close()) }()
		_, err := remote.PollReaders(t.Context(), 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestAcceptProcessesEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := AcceptProcesses(ctx, newLocalListener(t), map[Role]int{RoleControllers: 1, RoleWatchers: 1}, t.Logf)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "0 of 2 client processes")
}
