package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

// rawClient writes HTTP/2 frames, and discards what it receives.
type rawClient struct {
	*http2.Framer
	t            *testing.T
	nextStreamID uint32
}

func (f fixture) dialTCP(t *testing.T) net.Conn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f fixture) dialRaw(t *testing.T) *rawClient { return newRawClient(t, f.dialTCP(t)) }

func newRawClient(t *testing.T, connection net.Conn) *rawClient {
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	return newUnreadClient(t, connection)
}

func newUnreadClient(t *testing.T, connection net.Conn) *rawClient {
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	client := &rawClient{Framer: http2.NewFramer(connection, connection), t: t, nextStreamID: 1}
	require.NoError(t, client.WriteSettings())
	return client
}

func (c *rawClient) openStream(extraFields ...string) (streamID uint32) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", methodName, "content-type", "application/grpc"}
	for field := range slices.Chunk(append(fields, extraFields...), 2) {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	streamID, c.nextStreamID = c.nextStreamID, c.nextStreamID+2
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	return streamID
}

func waitForEnd(stream *Stream) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestUnreadDataIsChargedAtItsRealSize(t *testing.T) {
	// A full buffer grows to twice its content and one frame, so its capacity is 2^n-1 frames.
	for _, input := range []struct{ frameCount, frameBytes, expectedCapacityBytes int64 }{{50, 1025, 63 * 1025}, {60 << 10, 1, 65535}} {
		server := startServer(t, waitForEnd)
		client, pool := server.dialRaw(t), server.plan.Writes.Streams
		streamID := client.openStream()
		for range input.frameCount {
			require.NoError(t, client.WriteData(streamID, false, make([]byte, input.frameBytes)))
		}
		accepted := server.waitForConnection(t)
		accepted.waitUntilLocked(t, func() bool {
			stream := accepted.streams[streamID]
			return stream != nil && stream.transport.GetStream().GetReceivedBytes() == input.frameCount*input.frameBytes
		})
		require.Equal(t, callBytes+roundInputBytes(input.expectedCapacityBytes-coveredInputBytes), pool.GetUsedBytes())
		require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
		waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
	}
}

func TestStreamIsRefusedWhenItsDataDoesNotFit(t *testing.T) {
	results := make(chan error, 1)
	server := startServer(t, func(stream *Stream) error {
		<-stream.Context().Done()
		_, err := stream.Receive(&wrapperspb.BytesValue{})
		results <- err
		return err
	})
	client := server.dialRaw(t)
	streamID := client.openStream()
	// The header announces more than the window, so the message is never complete.
	require.NoError(t, client.WriteData(streamID, false, binary.BigEndian.AppendUint32([]byte{0}, 100<<10)))
	pool := server.plan.Writes.Streams
	waitUntil(t, func() bool { return pool.GetUsedBytes() > 0 })
	remainder, _ := pool.TryReserve(0, pool.GetAvailableBytes())
	defer remainder.Release()
	require.NoError(t, client.WriteData(streamID, false, make([]byte, 2*coveredInputBytes)))
	require.ErrorIs(t, <-results, budget.ErrExhausted)
}

func TestPaddedFramesLeaveNoCharge(t *testing.T) {
	const messageCount = 200
	done := make(chan struct{})
	server := startServer(t, func(stream *Stream) error {
		for range messageCount {
			reservation, err := stream.Receive(&wrapperspb.BytesValue{})
			if err != nil {
				return err
			}
			reservation.Release()
		}
		close(done)
		return waitForEnd(stream)
	})
	client := server.dialRaw(t)
	streamID := client.openStream()
	for range messageCount {
		require.NoError(t, client.WriteDataPadded(streamID, false, make([]byte, messageHeaderBytes), make([]byte, 200)))
	}
	<-done
	require.EqualValues(t, callBytes, server.plan.Writes.Streams.GetUsedBytes())
}

func TestWithheldRequestsHoldNoMessageMemoryAndTimeOut(t *testing.T) {
	t.Parallel()
	server := startServer(t, echoMessage)
	pools := server.plan.Writes
	client := server.dialRaw(t)
	for range pools.Streams.GetLimitBytes() / callBytes {
		require.NoError(t, client.WriteData(client.openStream(), false, binary.BigEndian.AppendUint32([]byte{0}, 40<<10)))
	}
	waitUntil(t, func() bool { return pools.Streams.GetStatus().RefusalCount > 0 })
	require.Zero(t, pools.Messages.GetUsedBytes())
	waitUntil(t, func() bool { return pools.Streams.GetUsedBytes() == 0 })
}

func TestStreamThatExpiresBeforeItsHandlerIsReleased(t *testing.T) {
	started := make(chan struct{})
	server := startServer(t, func(stream *Stream) error {
		close(started)
		return waitForEnd(stream)
	})
	client := server.dialRaw(t)
	client.openStream("grpc-timeout", "0n")
	client.openStream()
	<-started
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == callBytes })
}

func TestUnusedConnectionsAreClosedForNewOnes(t *testing.T) {
	server := startServer(t, echoMessage)
	pool := server.plan.Connections
	server.dialRaw(t)
	server.waitForConnection(t)
	// A connection's charge grows only while it leaves as much available.
	remainder, _ := pool.TryReserve(0, pool.GetAvailableBytes()-connectionBytes)
	defer remainder.Release()
	client := server.dial(t)
	waitUntil(t, func() bool {
		client.ResetConnectBackoff()
		return client.Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}) == nil
	})
	require.Positive(t, testutil.ToFloat64(server.server.metrics.closedIdleConnections))
}

func TestSilentConnectionsDoNotExcludeProbes(t *testing.T) {
	server := startServer(t, echoMessage)
	everything, _ := server.plan.Connections.TryReserve(0, server.plan.Connections.GetLimitBytes())
	defer everything.Release()
	for range 2 * server.plan.ProbeConnections.GetLimitBytes() / connectionBytes {
		_, err := io.WriteString(server.dialTCP(t), "G")
		require.NoError(t, err)
	}
	response, err := http.Get("http://" + server.address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestSelectIdleConnections(t *testing.T) {
	candidates := make([]idleConnection, 3*idleCloseDivisor)
	candidates[1] = idleConnection{idleDuration: time.Hour, isUsed: true}
	candidates[2] = idleConnection{idleDuration: 10 * time.Second, isUsed: true}
	candidates[3] = idleConnection{idleDuration: 5 * time.Second}
	candidates[4] = idleConnection{idleDuration: 9 * time.Second}
	require.Equal(t, []idleConnection{candidates[4], candidates[3], candidates[1]}, selectIdleConnections(candidates))
	require.Equal(t, candidates[4:5], selectIdleConnections(candidates[:5]))
}

func TestDecodedStructureIsReserved(t *testing.T) {
	reservedBytes := make(chan int64, 1)
	server := startServer(t, func(stream *Stream) error {
		reservation, err := stream.Receive(&pb.TxnRequest{})
		if err != nil {
			return err
		}
		defer reservation.Release()
		reservedBytes <- stream.method.Pools.LargeMessages.GetUsedBytes()
		return stream.Send(&pb.TxnResponse{})
	})
	client := server.dial(t)
	call := func(request proto.Message) error {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		return client.Invoke(ctx, methodName, request, &pb.TxnResponse{})
	}
	require.NoError(t, call(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{}}, 5000)}))
	require.Greater(t, <-reservedBytes, int64(5000*200))
	require.Equal(t, codes.InvalidArgument, status.Code(call(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{}}, 400_000)})))

	nested := &pb.TxnRequest{}
	for depth := 1; depth <= MaxNestingDepth; depth++ {
		if nested = (&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}}}); depth == 128 {
			require.NoError(t, call(nested))
		}
	}
	require.Equal(t, codes.InvalidArgument, status.Code(call(nested)))
}

func TestRefusedStreamsLeaveNothingInMemory(t *testing.T) {
	const callCount = 5000
	server := startServer(t, echoMessage)
	everything, _ := server.plan.Writes.Streams.TryReserve(0, server.plan.Writes.Streams.GetLimitBytes())
	defer everything.Release()
	client := server.dial(t)
	countHeapObjects := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapObjects)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	initialCount := countHeapObjects()
	for index := range callCount {
		name := []string{methodName, "/test.Service/Other"}[index%2]
		require.Error(t, client.Invoke(ctx, name, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}))
	}
	require.Less(t, countHeapObjects()-initialCount, int64(callCount/2))
}

func TestHandshakesWaitForIdleThreadsAndProbesDoNot(t *testing.T) {
	server := startServer(t, echoMessage)
	for range yieldQueueWidth {
		server.server.handshakes <- struct{}{}
	}
	client, result := server.dial(t), make(chan error, 1)
	go func() {
		result <- client.Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})
	}()
	waitUntil(t, func() bool { return len(server.server.getConnections()) > 0 })
	response, err := http.Get("http://" + server.address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Empty(t, result)
	<-server.server.handshakes
	require.NoError(t, <-result)
}

func TestClosedConnectionIsGarbageCollected(t *testing.T) {
	server := startServer(t, echoMessage)
	client := server.dial(t)
	require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, 100<<10)), &wrapperspb.BytesValue{}))
	reference := weak.Make(server.server.getConnections()[0])
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool {
		runtime.GC()
		return reference.Value() == nil
	}, testTimeout, sweepInterval/2)
}
