package rpc

import (
	"math"
	"net"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/resource/budget"
)

// newStalledClient opens a call with unlimited windows, so that the socket is what blocks its response.
func (f fixture) newStalledClient(t *testing.T) *rawClient {
	connection := f.dialTCP(t)
	require.NoError(t, connection.(*net.TCPConn).SetReadBuffer(64<<10))
	client := newUnreadClient(t, connection)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
	require.NoError(t, client.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes))
	client.openStream()
	return client
}

func TestStalledClientsAboveTheSocketLimitGetTheirStatus(t *testing.T) {
	piece := make([]byte, 16<<10)
	// The sockets must reach their limit before the streams fill their pool.
	server := startServerWithStreamPool(t, Bidirectional, nil, 8<<20, func(stream *Stream) error {
		stream.OnStall(sweepInterval, stream.Interrupt)
		for stream.WaitWritable(stream.Context()) == nil && writeValue(stream, piece, 1, nil) == nil {
			continue
		}
		return status.Error(codes.ResourceExhausted, "evicted")
	})
	// The last group exceeds the limit by less than the size of the write buffers.
	const groupSize = 8
	var clients []*rawClient
	for metrics := server.server.metrics; testutil.ToFloat64(metrics.socketBytes) <= float64(server.plan.SocketBytes); {
		require.Zero(t, testutil.ToFloat64(metrics.closedConnections))
		for range groupSize {
			clients = append(clients, server.newStalledClient(t))
		}
		waitUntil(t, func() bool {
			return server.countFinishedStreams() == len(clients) || testutil.ToFloat64(metrics.closedConnections) > 0
		})
	}
	for _, client := range clients {
		_, trailers := client.readCall()
		require.Contains(t, trailers, hpack.HeaderField{Name: "grpc-message", Value: "evicted"})
	}
}

func (f fixture) countFinishedStreams() (count int) {
	for _, connection := range f.server.getConnections() {
		connection.mutex.Lock()
		for _, stream := range connection.streams {
			if stream.state == streamFinished {
				count++
			}
		}
		connection.mutex.Unlock()
	}
	return count
}

// A connection that stalls keeps the size of its last batch.
func TestBuffersOfABusyTransportAreChargedApartFromItsConnection(t *testing.T) {
	const bufferBytes = 256 << 10
	server := startServer(t, echoMessage)
	server.dialUnread(t)
	accepted, connectionBytes := server.waitForConnection(t), server.plan.Connections.GetUsedBytes()
	memory, idleBytes := (*transportMemory)(accepted), connectionBytes-idleSocketBytes
	require.True(t, memory.TryResize(idleBytes+bufferBytes))
	require.EqualValues(t, bufferBytes, server.plan.WriteBuffers.GetUsedBytes())
	require.Equal(t, connectionBytes, server.plan.Connections.GetUsedBytes())
	require.False(t, memory.TryResize(idleBytes+server.plan.WriteBuffers.GetLimitBytes()+1))
}

func TestUnreadInputAboveTheSocketLimitIsCharged(t *testing.T) {
	const failure = "the unread input is not charged"
	plan, err := budget.NewPlan(budget.MinimumBytes, maxMessageBytes)
	require.NoError(t, err)
	server := &Server{options: Options{Plan: plan}, metrics: newServerMetrics(nil, false)}
	server.writeBuffers.reservation = plan.WriteBuffers.NewReservation(0)
	connectionCount := 2 * plan.SocketBytes / minReceiveBufferBytes
	server.closeStalledConnections(slices.Repeat([]connectionUsage{{socketBytes: minReceiveBufferBytes}}, int(connectionCount)))
	require.Equal(t, connectionCount*minReceiveBufferBytes-plan.SocketBytes, plan.WriteBuffers.GetUsedBytes(), failure)
}
