package rpc

import (
	"io"
	"math"
	"net"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/tools/expectedfailure"
)

// startCallInAnOutage makes the client's own socket drop the response and all later segments, until endOutage.
// It returns the usage that a sweep would report for the connection if it had all socket memory, and excessBytes more.
func startCallInAnOutage(t *testing.T, excessBytes int64) (server fixture, socket net.Conn, usage connectionUsage, endOutage func()) {
	started, mayRespond := make(chan struct{}), make(chan struct{})
	server = startServer(t, func(stream *Stream) error {
		close(started)
		<-mayRespond
		return writeValue(stream, make([]byte, 2*minStalledOutputBytes), 1, nil)
	})
	socket = server.dialTCP(t)
	require.NoError(t, socket.(*net.TCPConn).SetKeepAlive(false)) // grpc-go leaves the kernel's interval of two hours.
	client := newUnreadClient(t, socket)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
	client.openStream()
	<-started
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	// The client would retransmit unacknowledged data, and get another reset.
	waitUntil(t, func() bool { return getQueuedBytes(rawSocket, querySendQueue) == 0 })
	controlSocket := func(change func(descriptor int) error) {
		require.NoError(t, rawSocket.Control(func(descriptor uintptr) { require.NoError(t, change(int(descriptor))) }))
	}
	controlSocket(func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
	close(mayRespond)
	accepted := server.waitForConnection(t)
	waitUntil(t, func() bool { return getQueuedBytes(accepted.rawSocket, querySendQueue) >= minStalledOutputBytes })
	usage = connectionUsage{connection: accepted, socketBytes: server.plan.SocketBytes + excessBytes, unsentBytes: minStalledOutputBytes, socketStallDuration: time.Second}
	return server, socket, usage, func() {
		controlSocket(func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
	}
}

// applyClosingPolicy uses a Server without a sweeper, and returns the number of connections that it has closed.
func (f fixture) applyClosingPolicy(usage connectionUsage) int {
	policy := &Server{options: f.server.options, metrics: newServerMetrics(nil, false)}
	policy.writeBuffers.reservation = f.plan.WriteBuffers.NewReservation(0)
	defer policy.writeBuffers.reservation.Release()
	policy.closeStalledConnections([]connectionUsage{usage})
	return int(testutil.ToFloat64(policy.metrics.closedConnections))
}

func TestResponseSurvivesPacketLossAtTheSocketLimit(t *testing.T) {
	t.Parallel()
	server, socket, usage, endOutage := startCallInAnOutage(t, 64<<10)
	require.Zero(t, server.applyClosingPolicy(usage))
	endOutage()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := io.CopyN(io.Discard, socket, 2*minStalledOutputBytes)
	require.NoError(t, err)
}

func TestPacketLossKeepsNoConnectionAboveTheBudget(t *testing.T) {
	t.Parallel()
	server, _, usage, _ := startCallInAnOutage(t, 1<<30)
	require.Equal(t, 1, server.applyClosingPolicy(usage))
}

func TestClientLearnsOfACloseAboveTheBudgetAfterAnOutage(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the client still waits", func(t *testing.T) {
		server, socket, usage, endOutage := startCallInAnOutage(t, 1<<30)
		require.Equal(t, 1, server.applyClosingPolicy(usage))
		// The kernel sends the reset once the connection's goroutines have left the socket, and loopback may deliver it later.
		time.Sleep(time.Second)
		endOutage()
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Second)))
		_, err := io.Copy(io.Discard, socket)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the client still waits")
	})
}
