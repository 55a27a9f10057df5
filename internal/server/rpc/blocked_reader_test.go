package rpc

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/tools/expectedfailure"
)

// dialBlockedClient returns a client whose unread response has blocked the server's writer.
func dialBlockedClient(t *testing.T) (fixture, *rawClient, *connection) {
	server := startServer(t, func(stream *Stream) error { return writeValue(stream, make([]byte, 64<<10), 10_000, nil) })
	client := server.dialWithLargeWindows(t)
	client.openStream()
	accepted := server.waitForConnection(t)
	accepted.waitUntilLocked(t, func() bool { return accepted.isWriteBlocked })
	return server, client, accepted
}

// dialWithLargeWindows returns a client with large windows that does not read its socket.
func (f fixture) dialWithLargeWindows(t *testing.T) *rawClient {
	socket := f.dialTCP(t)
	require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(64<<10))
	client := newUnreadClient(t, detachedWriter{socket})
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	return client
}

// dialUnix connects through a new listener of the server.
func (f fixture) dialUnix(t *testing.T) *net.UnixConn {
	directory, err := os.MkdirTemp("", "") //nolint:usetesting // The path of t.TempDir can exceed the limit of a socket address.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	address := &net.UnixAddr{Net: "unix", Name: filepath.Join(directory, "socket")}
	listener, err := net.ListenUnix("unix", address)
	require.NoError(t, err)
	f.server.Serve(listener, Endpoint{ServesGRPC: true})
	socket, err := net.DialUnix("unix", nil, address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestWholeConnectionWindowIsReadBehindABlockedWriter(t *testing.T) {
	t.Parallel()
	const frameBytes = 3000
	const frameCount = 4 << 20 / frameBytes
	_, client, accepted := dialBlockedClient(t)
	go func() {
		// The data of a closed stream counts toward the connection's window too.
		closedID := client.openStream()
		_ = client.WriteRSTStream(closedID, http2.ErrCodeCancel)
		for index := range frameCount {
			if _ = client.WriteData(closedID, false, make([]byte, frameBytes)); index%10 == 0 {
				_ = client.WriteWindowUpdate(0, 1)
			}
		}
		client.openStream()
	}()
	accepted.waitUntilLocked(t, func() bool { return accepted.streams[5] != nil })
}

func TestRefusalsBehindABlockedWriterAreCharged(t *testing.T) {
	t.Parallel()
	// Each refusal quotes its own value.
	const callCount, valueBytes = 1000, 60
	server, client, _ := dialBlockedClient(t)
	for index := range callCount {
		client.openStream("key-bin", strings.Repeat("!", valueBytes)+strconv.Itoa(index))
	}
	waitUntil(t, func() bool { return server.plan.WriteBuffers.GetUsedBytes() > callCount*valueBytes })
}

func TestConnectionThatIsBlockedInBothDirectionsIsClosed(t *testing.T) {
	t.Parallel()
	server, client, _ := dialBlockedClient(t)
	go func() {
		for range 50_000 {
			_ = client.WriteWindowUpdate(0, 1)
		}
	}()
	waitUntil(t, func() bool {
		server.server.sweepCount.Add(1)
		return len(server.server.getConnections()) == 0
	})
}

func TestClientThatReadsAfterItsBurstGetsEachRefusal(t *testing.T) {
	t.Parallel()
	server := startServer(t, echoMessage)
	socket := server.dialUnix(t)
	require.NoError(t, socket.SetWriteBuffer(16<<10))
	requireEachRefusal(t, server, socket, func() {
		accepted := server.waitForConnection(t)
		accepted.waitUntilLocked(t, func() bool { return accepted.isWriteBlocked })
	})
}

// Linux's TCP can block such a client for good, whatever the server does. See journal/bugs/burst-loses-connection.md.
func TestTCPClientThatReadsAfterItsBurstGetsEachRefusal(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, `write tcp .*: (i/o timeout|write: broken pipe|write: connection reset by peer)|the socket of the client has [1-9][0-9]* unacknowledged bytes`, func(t *testing.T) {
		server := startServer(t, echoMessage)
		socket := server.dialTCP(t).(*net.TCPConn)
		require.NoError(t, socket.SetReadBuffer(32<<10))
		require.NoError(t, socket.SetWriteBuffer(16<<10))
		requireEachRefusal(t, server, socket, func() {})
	})
}

// requireEachRefusal sends a burst of calls that are refused, and reads their answers after beforeRead.
func requireEachRefusal(t *testing.T, server fixture, socket net.Conn, beforeRead func()) {
	const callCount = 6000
	pool := server.plan.Writes.Streams
	wholePool, isReserved := pool.TryReserve(0, pool.GetLimitBytes())
	require.True(t, isReserved)
	defer wholePool.Release()
	client := newUnreadClient(t, socket)
	for range callCount {
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		client.openStream()
	}
	if !assert.Eventually(t, func() bool { return pool.GetStatus().RefusalCount == callCount }, testTimeout, time.Millisecond) {
		rawSocket, err := socket.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		t.Fatalf("%d of %d calls were refused, and the socket of the client has %d unacknowledged bytes", pool.GetStatus().RefusalCount, callCount, getQueuedBytes(rawSocket, querySendQueue))
	}
	beforeRead()

	for refusalCount := 0; refusalCount < callCount; {
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		frame, err := client.ReadFrame()
		require.NoError(t, err, "after %d refusals", refusalCount)
		if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders && headers.StreamEnded() {
			refusalCount++
		}
	}
	waitUntil(t, func() bool { return server.plan.WriteBuffers.GetUsedBytes() == 0 })
}
