package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
)

func (f fixture) newDetachedConnection(t *testing.T) *connection {
	socket := f.dialTCP(t)
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	// Conn differs from socket, as with TLS. No sweeper runs for this Server.
	return &connection{
		Conn: detachedWriter{socket}, server: &Server{options: f.server.options, metrics: newServerMetrics(nil, false)},
		socket: socket, rawSocket: rawSocket, socketWriter: socketio.NewWriter(rawSocket),
	}
}

func TestRefusalsAndRecordBufferOfAWaitingReaderCountAsSocketMemory(t *testing.T) {
	const recordBytes = 16 << 10
	server := startServer(t, echoMessage)
	waiting := server.newDetachedConnection(t)
	waiting.streams = map[uint32]*Stream{1: {connection: waiting, state: streamFinished, memory: streamMemory{isPreempted: true}}}
	require.GreaterOrEqual(t, waiting.sweepConnection().socketBytes, int64(recordBytes+streamBytes))
}

func TestLateAcknowledgementOfASmallResponseClosesNoConnection(t *testing.T) {
	server := startServer(t, echoMessage)
	healthy := server.newDetachedConnection(t)
	sweeper := healthy.server
	sweeper.writeBuffers.reservation = server.plan.WriteBuffers.NewReservation(0)
	defer sweeper.writeBuffers.reservation.Release()
	sweeper.closeStalledConnections([]connectionUsage{
		{socketBytes: 2 * server.plan.SocketBytes}, {connection: healthy, socketBytes: 39, unsentBytes: 39, socketStallDuration: sweepInterval},
	})
	require.False(t, healthy.isClosed)
}
