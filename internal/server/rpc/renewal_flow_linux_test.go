package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		if accepted.grantBacklogWindow(t); !growsFirst {
			growBuffer()
		}
		require.False(t, isBufferTuned(), "growsFirst is %v", growsFirst)
	}
}

func TestBacklogWindowIsGrantedOnceToAFastConnectionOfGRPCGo(t *testing.T) {
	for name, test := range map[string]struct {
		userAgent   string
		windowBytes int
		isGranted   bool
	}{
		"fast link":     {"grpc-go/1", minBacklogWindowBytes, true},
		"slow link":     {"grpc-go/1", minBacklogWindowBytes - 1, false},
		"other library": {"grpc-node-js/1", minBacklogWindowBytes, false},
		"no renewals":   {"", minBacklogWindowBytes, false},
	} {
		server := startRenewalServer(t)
		client := server.dialUnread(t)
		if test.userAgent != "" {
			client.openStream("user-agent", test.userAgent)
		}
		client.readWindowSettings()
		accepted := server.waitForConnection(t)
		accepted.mutex.Lock()
		grants := []bool{accepted.tryStartBacklogWindowLocked(test.windowBytes), accepted.tryStartBacklogWindowLocked(test.windowBytes)}
		accepted.mutex.Unlock()
		require.Equal(t, []bool{test.isGranted, false}, grants, name)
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
	// The backlog exceeds minBacklogWindowBytes.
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
		return stream, stream.transport.GetStream().GetReceivedBytes()
	}
	var served *Stream
	waitUntil(t, func() bool { served, _ = getInput(0); return served != nil })
	accepted.grantBacklogWindow(t)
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

// grantBacklogWindow gives the connection the measured window of a fast link, and waits for the sweeper's reaction.
func (c *connection) grantBacklogWindow(t *testing.T) {
	c.transport.Load().ExtendReceiveWindow(minBacklogWindowBytes)
	waitUntil(t, func() bool {
		c.requestSweep()
		return c.transport.Load().GetStatus().ReceiveWindowBytes == backlogWindowBytes
	})
}
