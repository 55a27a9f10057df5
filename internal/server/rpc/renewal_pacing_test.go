package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// openRenewalStream returns the credit that a renewal stream and its connection have beyond their initial windows.
func (c *rawClient) openRenewalStream(userAgent string) (streamBytes, connectionBytes int) {
	for streamID := c.openStream("user-agent", userAgent); ; {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate && update.StreamID == streamID {
			return int(update.Increment), connectionBytes
		} else if isUpdate {
			connectionBytes += int(update.Increment)
		}
	}
}

func TestOnlyProxiedRenewalsOfGRPCGoGetLargeWindows(t *testing.T) {
	// HAProxy can deadlock at any window that a backlog of renewals exhausts.
	const unlimitedBytes = 1 << 30
	server := startRenewalServer(t)
	for name, test := range map[string]struct {
		userAgent                                    string
		settings                                     []http2.Setting
		expectedStreamBytes, expectedConnectionBytes int
	}{
		"proxy":         {"grpc-go/1", []http2.Setting{{ID: http2.SettingEnablePush}}, unlimitedBytes, proxiedWindowBytes + unlimitedBytes},
		"direct":        {"grpc-go/1", nil, renewalWindowBytes, defaultWindowBytes},
		"other library": {"grpc-node-js/1", []http2.Setting{{ID: http2.SettingEnablePush}}, renewalWindowBytes, defaultWindowBytes},
	} {
		client := server.dialUnread(t)
		require.NoError(t, client.WriteSettings(test.settings...))
		streamBytes, connectionBytes := client.openRenewalStream(test.userAgent)
		initialBytes := server.server.transportOptions.StreamWindowBytes
		if name == "proxy" {
			initialBytes = server.server.getProxiedStreamWindowBytes()
		}
		require.Equal(t, test.expectedStreamBytes, initialBytes+streamBytes, name)
		require.Equal(t, test.expectedConnectionBytes, defaultWindowBytes+connectionBytes, name)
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
	// The backlog exceeds every window that the connection has without pacing.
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
	pacingStreamCount := startPacing(t, client, accepted)
	// The response follows the frames that start pacing.
	require.NoError(t, served.Send(wrapperspb.Bytes(nil)))
	require.NoError(t, renewals.RecvMsg(&wrapperspb.BytesValue{}))

	socket.inputMutex.Lock()
	defer socket.inputMutex.Unlock()
	submitWrite := func() {
		require.NoError(t, openWrite(t, client).SendMsg(wrapperspb.Bytes(make([]byte, valueBytes))))
	}
	for range backlogWriteCount {
		submitWrite()
	}
	for range renewalCount {
		require.NoError(t, renewals.SendMsg(wrapperspb.Bytes(nil)))
	}
	submitWrite()
	waitUntil(t, func() bool {
		_, laterBytes := getInput(1 + pacingStreamCount + backlogWriteCount)
		return laterBytes > 0
	})
	_, renewalBytes := getInput(0)
	require.EqualValues(t, renewalCount*messageHeaderBytes, renewalBytes, "bytes of renewals that arrived before the later write")
}

func openWrite(t *testing.T, client *grpc.ClientConn) grpc.ClientStream {
	stream, err := client.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pacedMethodName)
	require.NoError(t, err)
	return stream
}

// startPacing sends on one write while a later one has sent nothing, until the server takes that for a backlog.
func startPacing(t *testing.T, client *grpc.ClientConn, accepted *connection) (streamCount uint32) {
	earlier := openWrite(t, client)
	openWrite(t, client)
	waitUntil(t, func() bool {
		time.Sleep(20 * time.Millisecond)
		return earlier.SendMsg(wrapperspb.Bytes(nil)) == nil && accepted.transport.Load().GetStatus().IsPacing
	})
	return 2
}
