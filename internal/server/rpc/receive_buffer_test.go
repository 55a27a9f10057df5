package rpc

import (
	"testing"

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
