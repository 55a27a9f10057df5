package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
)

func TestRefusalsAndRecordBufferOfAWaitingReaderCountAsSocketMemory(t *testing.T) {
	const recordBytes = 16 << 10
	server := startServer(t, echoMessage)
	socket := server.dialTCP(t)
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	// Conn differs from socket, as with TLS. No sweeper runs for this Server.
	waiting := &connection{
		Conn: detachedWriter{socket}, server: &Server{options: server.server.options}, socket: socket, rawSocket: rawSocket, socketWriter: socketio.NewWriter(rawSocket),
	}
	for streamID := range uint32(maxPendingRefusalCount) {
		waiting.addRefusedStreamLocked(streamID)
	}
	require.GreaterOrEqual(t, waiting.sweepConnection().socketBytes, int64(recordBytes+maxPendingRefusalCount*streamBytes))
}
