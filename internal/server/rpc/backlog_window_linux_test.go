package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

// openRenewalStream returns both ends of a stream on a new connection.
func openRenewalStream(t *testing.T, userAgent string) (client *rawClient, stream *Stream) {
	server := startRenewalServer(t)
	socket := server.dialTCP(t)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client = newUnreadClient(t, socket)
	streamID := client.openStream("user-agent", userAgent)
	waitUntil(t, func() bool {
		for _, accepted := range server.server.getConnections() {
			accepted.mutex.Lock()
			stream = accepted.streams[streamID]
			accepted.mutex.Unlock()
		}
		return stream != nil
	})
	return client, stream
}

// A second increment would overflow the window, which is a connection error.
func TestUnlimitedWindowIsGrantedOnceAndOnlyToGRPCGo(t *testing.T) {
	for userAgent, expectedBytes := range map[string]int{"grpc-go/1": connectionWindowBytes + unlimitedWindowBytes, "grpc-node-js/1": connectionWindowBytes} {
		client, stream := openRenewalStream(t, userAgent)
		for range 2 {
			stream.DisableConnectionFlowControl()
			waitUntil(t, func() bool { return !stream.connection.reader.output.hasWindowUpdates.Load() })
		}
		require.NoError(t, client.WritePing(false, [8]byte{}))
		windowBytes := defaultWindowBytes
		for isAcknowledged := false; !isAcknowledged; {
			frame, err := client.ReadFrame()
			require.NoError(t, err)
			if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate && update.StreamID == 0 {
				windowBytes += int(update.Increment)
			}
			_, isAcknowledged = frame.(*http2.PingFrame)
		}
		require.Equal(t, expectedBytes, windowBytes, userAgent)
	}
}

func TestKernelDoesNotTuneTheReceiveBufferOfAnUnlimitedWindow(t *testing.T) {
	for _, growsFirst := range []bool{true, false} {
		_, stream := openRenewalStream(t, "grpc-go/1")
		accepted := stream.connection
		growBuffer := func() {
			accepted.mutex.Lock()
			defer accepted.mutex.Unlock()
			accepted.resizeReceiveBufferLocked(maxReceiveBufferBytes)
		}
		isBufferTuned := func() bool {
			var lockFlags int
			var err error
			require.NoError(t, accepted.rawSocket.Control(func(descriptor uintptr) {
				lockFlags, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BUF_LOCK)
			}))
			if err != nil {
				t.Skip("this kernel sizes the buffers itself")
			}
			return lockFlags&unix.SOCK_RCVBUF_LOCK == 0
		}
		if growsFirst {
			growBuffer()
			require.True(t, isBufferTuned())
		}
		if stream.DisableConnectionFlowControl(); !growsFirst {
			growBuffer()
		}
		require.False(t, isBufferTuned(), "growsFirst is %v", growsFirst)
	}
}
