package peer

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayEstimatorSeesOnlyTheOutgoingQueue(t *testing.T) {
	const clockOffset, propagation = -time.Hour, 15 * time.Millisecond
	var estimator delayEstimator
	measure := func(sendTime, outgoingQueue, returnQueue, clockError time.Duration) time.Duration {
		arrivalTime := sendTime + propagation + outgoingQueue
		return estimator.addEcho(sendTime, arrivalTime+clockOffset+clockError, arrivalTime+propagation+returnQueue)
	}
	require.Zero(t, measure(0, 0, 0, 0))
	require.Equal(t, 7*time.Millisecond, measure(time.Second, 7*time.Millisecond, 40*time.Millisecond, 0))
	require.Zero(t, measure(2*time.Second, 0, 40*time.Millisecond, 0))
	require.Zero(t, measure(3*time.Second, 0, 0, 9*time.Millisecond), "the peer's clock has drifted")

	// A delay that lasts for two windows is the new route.
	var delay time.Duration
	for now := 4 * time.Second; now < 3*baseDelayWindow; now += time.Second {
		if delay = measure(now, 20*time.Millisecond, 0, 0); now < baseDelayWindow {
			require.Equal(t, 20*time.Millisecond, delay)
		}
	}
	require.Zero(t, delay)
}

type testLinkObserver struct {
	probeRequests chan struct{}
	delays        chan time.Duration
}

func (o testLinkObserver) GetLinkProbeRequests() <-chan struct{}   { return o.probeRequests }
func (o testLinkObserver) ObserveLinkDelay(delay, _ time.Duration) { sendIfPossible(o.delays, delay) }

// relabelingListener reports its connections as coming from another machine.
type relabelingListener struct{ net.Listener }

type relabeledConnection struct{ net.Conn }

func (l relabelingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return relabeledConnection{connection}, nil
}

func (relabeledConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestEachProbeRequestMeasuresTheLink(t *testing.T) {
	observer := testLinkObserver{probeRequests: make(chan struct{}, 1), delays: make(chan time.Duration, 100)}
	acceptor := startPeer(t, 1, func(options *Options) {
		options.Listeners[0], options.LinkObserver, options.Timeout = relabelingListener{options.Listeners[0]}, observer, time.Hour
	})
	startPeer(t, 2, nil).SetPeer(acceptor.id, acceptor.listURLs())
	// The timeout causes no ping but the first on each lane.
	for range 20 {
		observer.probeRequests <- struct{}{}
		require.GreaterOrEqual(t, receive(t, observer.delays), time.Duration(0))
	}
}

func TestLoopbackConnectionDoesNotCrossTheNetwork(t *testing.T) {
	connection, err := net.Dial("tcp", startPeer(t, 1, nil).address)
	require.NoError(t, err)
	require.False(t, crossesNetwork(connection))
	require.True(t, crossesNetwork(relabeledConnection{connection}))
	require.NoError(t, connection.Close())
}
