package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestReceiveBufferGrowsWithItsInputAndWithinTheBudget(t *testing.T) {
	server := startServer(t, echoMessage)
	client := server.dial(t)
	measureAfterCall := func(requestBytes int) (sizeBytes int) {
		require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, requestBytes)), &wrapperspb.BytesValue{}))
		require.NoError(t, server.server.getConnections()[0].rawSocket.Control(func(descriptor uintptr) {
			if unlockBuffers(int(descriptor)) == nil {
				sizeBytes, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
			}
		}))
		if sizeBytes == 0 {
			t.Skip("this kernel sizes the buffers itself")
		}
		return sizeBytes
	}
	require.Equal(t, minReceiveBufferBytes, measureAfterCall(100))
	require.Equal(t, minReceiveBufferBytes*receiveBufferGrowthFactor, measureAfterCall(900<<10))
	require.NoError(t, client.Close())
	waitUntil(t, func() bool { return server.server.receiveGrowthBytes.Load() == 0 })
}

func TestConnectionInTheBacklogHasTheMinimumReceiveBuffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	limitBacklogMemory(listener.(Listener))
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(sweepInterval)))
	_, _ = client.Write(make([]byte, 1<<20)) // It times out if the send buffer is smaller.

	socket, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawSocket.Control(func(descriptor uintptr) { err = unlockBuffers(int(descriptor)) }))
	if err != nil {
		t.Skip("this kernel sizes the buffers itself")
	}
	require.LessOrEqual(t, getQueuedBytes(rawSocket, queryReceiveQueue), int64(minReceiveBufferBytes))
}
