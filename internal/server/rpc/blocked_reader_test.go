package rpc

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// dialBlockedClient returns a client whose unread response has blocked the server's writer.
func dialBlockedClient(t *testing.T) (fixture, *rawClient, *connection) {
	server := startServer(t, func(stream *Stream) error { return writeValue(stream, make([]byte, 64<<10), 10_000, nil) })
	socket := server.dialTCP(t)
	require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(64<<10))
	client := newUnreadClient(t, detachedWriter{socket})
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	client.openStream()
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 1 })
	accepted := server.server.getConnections()[0]
	waitUntil(t, accepted.socketWriter.IsWaiting)
	return server, client, accepted
}

func TestWholeConnectionWindowIsReadBehindABlockedWriter(t *testing.T) {
	t.Parallel()
	const frameBytes = 3000
	const frameCount = connectionWindowBytes / frameBytes
	_, client, accepted := dialBlockedClient(t)
	var isSent atomic.Bool
	go func() {
		defer isSent.Store(true)
		for index := range frameCount {
			// The data of an unknown stream counts toward the connection's window too.
			if _ = client.WriteData(client.nextStreamID, false, make([]byte, frameBytes)); index%10 == 0 {
				_ = client.WriteWindowUpdate(0, 1)
			}
		}
	}()
	waitUntil(t, func() bool { return isSent.Load() && accepted.readFrameCount.Load() > frameCount+frameCount/10 })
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
