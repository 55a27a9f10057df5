package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestClientThatReadsAfterItsBurstGetsEachRefusal(t *testing.T) {
	t.Parallel()
	const callCount = 6000
	server := startServer(t, echoMessage)
	pool := server.plan.Writes.Streams
	wholePool, isReserved := pool.TryReserve(0, pool.GetLimitBytes())
	require.True(t, isReserved)
	defer wholePool.Release()
	socket := server.dialTCP(t).(*net.TCPConn)
	require.NoError(t, socket.SetReadBuffer(32<<10))
	require.NoError(t, socket.SetWriteBuffer(16<<10))
	client := newUnreadClient(t, socket)
	for range callCount {
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		client.openStream()
	}
	accepted := server.server.getConnections()[0]
	waitUntil(t, func() bool { return accepted.readFrameCount.Load() > callCount })

	for refusalCount := 0; refusalCount < callCount; {
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		frame, err := client.ReadFrame()
		require.NoError(t, err, "after %d refusals", refusalCount)
		if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders && headers.StreamEnded() {
			refusalCount++
		}
	}
	waitUntil(t, func() bool { return server.server.outputExtensionBytes.Load() == 0 })
}

func TestOutputExtensionPassesToAnotherConnectionOnlyOnceItIsDrained(t *testing.T) {
	server := startServer(t, echoMessage)
	first, second, third := server.newDetachedConnection(t), server.newDetachedConnection(t), server.newDetachedConnection(t)
	for _, c := range []*connection{first, second, third} {
		c.server = first.server
		c.tryExtendOutputLocked()
	}
	require.Positive(t, second.outputExtension.appliedBytes)
	for _, isDrained := range []bool{false, true} {
		first.endOutputExtension(isDrained)
		third.tryExtendOutputLocked()
		require.Zero(t, first.outputExtension.appliedBytes)
		require.Equal(t, isDrained, third.outputExtension.appliedBytes > 0)
	}
}
