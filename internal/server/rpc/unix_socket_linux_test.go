package rpc

import (
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestUnreadOutputOfUnixSocketsIsChargedUntilThePeerReadsOrCloses(t *testing.T) {
	t.Parallel()
	const clientCount = 60
	piece := make([]byte, 16<<10)
	server := startServer(t, func(stream *Stream) error {
		for stream.WaitWritable(stream.Context()) == nil && writeValue(stream, piece, 1, nil) == nil {
			continue
		}
		return nil
	})
	address := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@levee-rpc-test-%d-%s", os.Getpid(), server.address)}
	listener, err := net.ListenUnix("unix", address)
	require.NoError(t, err)
	server.server.Serve(listener, Endpoint{ServesGRPC: true})

	var sockets []*net.UnixConn
	getUnreadBytes := func(socket *net.UnixConn) int64 {
		rawSocket, err := socket.SyscallConn()
		require.NoError(t, err)
		return getQueuedBytes(rawSocket, queryReceiveQueue)
	}
	for range clientCount {
		socket, err := net.DialUnix("unix", nil, address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		client := newUnreadClient(t, socket)
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
		require.NoError(t, client.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes))
		client.openStream()
		waitUntil(t, func() bool { return getUnreadBytes(socket) >= 2<<10 })
		sockets = append(sockets, socket)
	}
	server.server.closeConnections()
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 0 })

	var unreadBytes int64
	for _, socket := range sockets {
		unreadBytes += getUnreadBytes(socket)
	}
	chargedBytes := server.plan.Connections.GetUsedBytes()
	require.LessOrEqual(t, unreadBytes, chargedBytes+server.plan.SocketBytes/2)
	require.GreaterOrEqual(t, chargedBytes, int64(clientCount*2<<10), "the closed sockets are not charged")

	for index, socket := range sockets {
		if index%2 == 0 {
			require.NoError(t, socket.Close())
		} else {
			_, err := io.Copy(io.Discard, socket)
			require.NoError(t, err)
		}
	}
	waitUntil(t, func() bool { return server.plan.Connections.GetUsedBytes() == 0 })
}
