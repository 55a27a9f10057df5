package rpc

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// openRenewalStream returns the server's end of a stream on a new connection.
func openRenewalStream(t *testing.T) (stream *Stream) {
	server := startRenewalServer(t)
	socket := server.dialTCP(t)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := newUnreadClient(t, socket)
	streamID := client.openStream("user-agent", "grpc-go/1")
	waitUntil(t, func() bool {
		for _, accepted := range server.server.getConnections() {
			accepted.mutex.Lock()
			stream = accepted.streams[streamID]
			accepted.mutex.Unlock()
		}
		return stream != nil
	})
	return stream
}

func TestKernelDoesNotTuneTheReceiveBufferOfABacklogWindow(t *testing.T) {
	for _, growsFirst := range []bool{true, false} {
		accepted := openRenewalStream(t).connection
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
		if accepted.grantBacklogWindow(); !growsFirst {
			growBuffer()
		}
		require.False(t, isBufferTuned(), "growsFirst is %v", growsFirst)
	}
}

func TestBacklogWindowIsGrantedOnceAfterConsecutiveFullSamples(t *testing.T) {
	// The server's SETTINGS frame stays unread in this socket.
	socket := startRenewalServer(t).dialTCP(t)
	newUnreadClient(t, socket)
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	waitUntil(t, func() bool { return getQueuedBytes(rawSocket, queryReceiveQueue) > 0 })
	const fullBytes, ampleBytes = 1, minReceiveBufferBytes
	for name, test := range map[string]struct {
		userAgent          string
		renewalStreamCount int
		bufferSizes        []int64
		expectedBytes      int32
	}{
		"backlog":       {"grpc-go/1", 1, []int64{fullBytes, fullBytes, ampleBytes, fullBytes, fullBytes}, backlogWindowBytes},
		"bursts":        {"grpc-go/1", 1, []int64{fullBytes, ampleBytes, fullBytes}, 0},
		"no renewals":   {"grpc-go/1", 0, []int64{fullBytes, fullBytes}, 0},
		"other library": {"grpc-node-js/1", 1, []int64{fullBytes, fullBytes}, 0},
	} {
		reader := &frameReader{connection: &connection{server: &Server{}, rawSocket: rawSocket, isClosed: true, renewalStreamCount: test.renewalStreamCount}}
		reader.reader = reader
		for _, reader.receiveBuffer.sizeBytes = range test.bufferSizes {
			reader.server.sweepCount.Add(1)
			for range 2 {
				reader.extendWindowIfBehind(&Stream{metadata: map[string][]string{"user-agent": {test.userAgent}}})
			}
		}
		require.Equal(t, test.expectedBytes, reader.requestWindows.connectionIncrementBytes, name)
	}
}

// withholdingSocket delivers no input while inputMutex is held.
type withholdingSocket struct {
	net.Conn
	inputMutex sync.Mutex
}

func (s *withholdingSocket) Read(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	return count, err
}

// If later writes overtake all renewals but one, steady writers limit the connection to a few renewals per second.
func TestLaterWritesDoNotOvertakeRenewalsBehindABacklog(t *testing.T) {
	// The backlog exceeds connectionWindowBytes.
	const backlogWriteCount, valueBytes, renewalCount = 400, 12_000, 100
	server := startRenewalServer(t)
	socket := &withholdingSocket{Conn: server.dialTCP(t)}
	client, err := grpc.NewClient(socket.RemoteAddr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	renewals := openStream(t.Context(), t, client)
	accepted := server.server.getConnections()[0]
	getInput := func(streamIndex uint32) (stream *Stream, unreadBytes int64) {
		accepted.mutex.Lock()
		defer accepted.mutex.Unlock()
		if stream = accepted.streams[2*streamIndex+1]; stream == nil || stream.state != streamRunning {
			return nil, 0
		}
		return stream, stream.input.unreadBytes
	}
	var served *Stream
	waitUntil(t, func() bool { served, _ = getInput(0); return served != nil })
	accepted.grantBacklogWindow()
	waitUntil(t, func() bool { return !accepted.reader.output.hasWindowUpdates.Load() })
	// The response follows the WINDOW_UPDATE frame.
	require.NoError(t, served.Send(wrapperspb.Bytes(nil)))
	require.NoError(t, renewals.RecvMsg(&wrapperspb.BytesValue{}))

	socket.inputMutex.Lock()
	defer socket.inputMutex.Unlock()
	submitWrite := func() {
		require.NoError(t, openStream(t.Context(), t, client).SendMsg(wrapperspb.Bytes(make([]byte, valueBytes))))
	}
	for range backlogWriteCount {
		submitWrite()
	}
	for range renewalCount {
		require.NoError(t, renewals.SendMsg(wrapperspb.Bytes(nil)))
	}
	submitWrite()
	waitUntil(t, func() bool { _, laterBytes := getInput(1 + backlogWriteCount); return laterBytes > 0 })
	_, renewalBytes := getInput(0)
	require.EqualValues(t, renewalCount*messageHeaderBytes, renewalBytes, "bytes of renewals that arrived before the later write")
}

func TestCallsBeforeUnreadInputGetTheBacklogWindow(t *testing.T) {
	t.Parallel()
	server := startRenewalServer(t)
	socket := server.dialTCP(t)
	client := newRawClient(t, socket)
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 1 })
	accepted := server.server.getConnections()[0]
	// The receive buffer cannot grow, and counts as full with any unread input.
	server.server.receiveGrowthBytes.Add(server.plan.SocketBytes)
	accepted.mutex.Lock()
	accepted.receiveBuffer.sizeBytes = 1
	accepted.mutex.Unlock()

	var input bytes.Buffer
	client.Framer = http2.NewFramer(&input, nil)
	for deadline, isGranted := time.Now().Add(testTimeout), false; !isGranted; {
		require.True(t, time.Now().Before(deadline), "no backlog window within %s", testTimeout)
		client.openStream("user-agent", "grpc-go/1")
		require.NoError(t, client.WriteRawFrame(ignoredFrameType, 0, 0, make([]byte, accepted.getReadBufferBytes())))
		_, err := input.WriteTo(socket)
		require.NoError(t, err)
		writeTime := server.server.getRunningTime()
		waitUntil(t, func() bool { return server.server.getRunningTime() > writeTime })
		accepted.mutex.Lock()
		isGranted = accepted.requestWindows.hasBacklogWindow
		accepted.mutex.Unlock()
	}
}
