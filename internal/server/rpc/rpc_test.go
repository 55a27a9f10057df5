package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2/grpccall"
)

const (
	methodName           = "/test.Service/Call"
	maxMessageBytes      = 1 << 20
	maxTxnOperationCount = 128
	callBytes            = streamBytes + handlerBytes + smallStackBytes
	messageHeaderBytes   = grpccall.MessagePrefixBytes
	maxFramePayloadBytes = 16 << 10
	defaultWindowBytes   = 65535
	testTimeout          = 30 * time.Second
)

type fixture struct {
	plan    *budget.Plan
	address string
	server  *Server
}

// startServer serves handle, and requires that every reservation is released at the end.
func startServer(t *testing.T, handle func(*Stream) error) fixture {
	return startServerOfKind(t, Bidirectional, nil, handle)
}

func startServerOfKind(t *testing.T, kind MethodKind, tlsConfig *tls.Config, handle func(*Stream) error) fixture {
	return startServerWithStreamPool(t, kind, tlsConfig, 4<<20, handle)
}

func startServerWithStreamPool(t *testing.T, kind MethodKind, tlsConfig *tls.Config, streamPoolBytes int64, handle func(*Stream) error) fixture {
	return startServerOfMethod(t, Method{Kind: kind, Handle: handle}, tlsConfig, streamPoolBytes)
}

func startServerOfMethod(t *testing.T, method Method, tlsConfig *tls.Config, streamPoolBytes int64) fixture {
	plan, err := budget.NewPlan(budget.MinimumBytes, maxMessageBytes)
	require.NoError(t, err)
	// These pools have fixed sizes, so that a test can fill them.
	plan.Connections, plan.ProbeConnections = budget.NewPool("connections", 32<<20), budget.NewPool("probe_connections", 640<<10)
	plan.Writes.Streams, plan.Writes.LargeMessages = budget.NewPool("streams", streamPoolBytes), budget.NewPool("large_messages", plan.MaxDecodedRequestBytes)
	plan.Writes.Responses = plan.AddPool("responses", budget.Transient, 4<<20, 0)
	method.FullName, method.Pools = methodName, plan.Writes
	server := NewServer(Options{
		Plan: plan, MaxMessageBytes: maxMessageBytes, Logger: slog.New(slog.DiscardHandler),
		StallTimeout: time.Second, MaxTxnOperationCount: maxTxnOperationCount,
	}, []Method{method})
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.Serve(listener, Endpoint{TLSConfig: tlsConfig, ServesGRPC: true, HTTPHandler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusTeapot)
	})})
	t.Cleanup(func() {
		server.Stop(t.Context())
		for _, pool := range append(plan.GetPools(), plan.Connections, plan.ProbeConnections, plan.Writes.Streams, plan.Writes.LargeMessages) {
			waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
		}
	})
	return fixture{plan, listener.Addr().String(), server}
}

// getFinishedCount returns the number of calls that have succeeded.
func (f fixture) getFinishedCount() int64 {
	return int64(testutil.ToFloat64(f.server.methodsByName[methodName].metrics.succeeded))
}

// waitForConnection returns the server's only connection, once that serves gRPC.
func (f fixture) waitForConnection(t *testing.T) *connection {
	waitUntil(t, func() bool {
		connections := f.server.getConnections()
		return len(connections) == 1 && connections[0].transport.Load() != nil
	})
	return f.server.getConnections()[0]
}

// waitUntilLocked evaluates condition under c.mutex.
func (c *connection) waitUntilLocked(t *testing.T, condition func() bool) {
	t.Helper()
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return condition()
	})
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func (f fixture) dial(t *testing.T) *grpc.ClientConn {
	client, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxResponseBytes)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func openStream(ctx context.Context, t *testing.T, client *grpc.ClientConn) grpc.ClientStream {
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, methodName)
	require.NoError(t, err)
	return stream
}

func echoMessage(stream *Stream) error {
	var message wrapperspb.BytesValue
	reservation, err := stream.Receive(&message)
	if err != nil {
		return err
	}
	defer reservation.Release()
	return stream.Send(&message)
}

// writeValue sends a BytesValue whose value is pieceCount copies of piece.
func writeValue(stream *Stream, piece []byte, pieceCount int, release func()) error {
	prefix := protowire.AppendVarint([]byte{0x0a}, uint64(len(piece)*pieceCount))
	stream.BeginMessage(len(prefix) + len(piece)*pieceCount)
	for range pieceCount {
		if err := stream.WritePiece([][]byte{prefix, piece}, nil, release); err != nil {
			return err
		}
		prefix = nil
	}
	return nil
}

func TestMessagesUpToTheLimitAreEchoed(t *testing.T) {
	client := startServer(t, echoMessage).dial(t)
	for _, sizeBytes := range []int{0, 1, 20 << 10, maxMessageBytes - 4} {
		var response wrapperspb.BytesValue
		require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(bytes.Repeat([]byte{7}, sizeBytes)), &response))
		require.Equal(t, sizeBytes, bytes.Count(response.Value, []byte{7}))
	}
	err := client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, maxMessageBytes)), &wrapperspb.BytesValue{})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.Equal(t, codes.Unimplemented, status.Code(client.Invoke(t.Context(), "/test.Service/Other", wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})))
}

func TestRequestWaitsForItsReservation(t *testing.T) {
	server := startServer(t, echoMessage)
	pool := server.plan.Writes.LargeMessages
	everything, _ := pool.TryReserve(0, pool.GetLimitBytes())
	client := server.dial(t)
	result := make(chan error, 1)
	go func() {
		result <- client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, 500<<10)), &wrapperspb.BytesValue{})
	}()
	waitUntil(t, pool.HasWaiters)
	require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, 10<<10)), &wrapperspb.BytesValue{}), "a small request does not wait")
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() <= callBytes+defaultWindowBytes })
	everything.Release()
	require.NoError(t, <-result)
}

func TestLargeMessageIsWrittenInBoundedPieces(t *testing.T) {
	const pieceBytes, pieceCount = 100 << 10, 300
	var releaseCount, peakQueuedBytes atomic.Int64
	server := startServer(t, func(stream *Stream) error {
		return writeValue(stream, bytes.Repeat([]byte{9}, pieceBytes), pieceCount, func() {
			peakQueuedBytes.Store(max(peakQueuedBytes.Load(), stream.getQueuedBytes()))
			releaseCount.Add(1)
		})
	})
	var response wrapperspb.BytesValue
	require.NoError(t, openStream(t.Context(), t, server.dial(t)).RecvMsg(&response))
	require.Equal(t, pieceBytes*pieceCount, bytes.Count(response.Value, []byte{9}))
	waitUntil(t, func() bool { return releaseCount.Load() == pieceCount })
	require.Less(t, peakQueuedBytes.Load(), int64(4*pieceBytes))
}

func TestInterruptDeliversWrittenMessagesAndThenTheStatus(t *testing.T) {
	streams := make(chan *Stream, 1)
	writtenCounts := make(chan int, 1)
	server := startServer(t, func(stream *Stream) error {
		streams <- stream
		var receiver sync.WaitGroup
		receiver.Go(func() { _, _ = stream.Receive(&wrapperspb.BytesValue{}) })
		defer receiver.Wait()
		for count := 0; ; count++ {
			if writeValue(stream, make([]byte, 10<<10), 1, nil) != nil {
				writtenCounts <- count
				return status.Error(codes.ResourceExhausted, "too slow")
			}
		}
	})
	clientStream := openStream(t.Context(), t, server.dial(t))
	serverStream := <-streams
	waitUntil(t, func() bool { return serverStream.getQueuedBytes() > 64<<10 })
	serverStream.Interrupt()
	for range <-writtenCounts {
		require.NoError(t, clientStream.RecvMsg(&wrapperspb.BytesValue{}))
	}
	require.Equal(t, status.Error(codes.ResourceExhausted, "too slow").Error(), clientStream.RecvMsg(&wrapperspb.BytesValue{}).Error())
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == 0 })
}

func TestTruncatedMessageIsUnavailable(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		stream.BeginMessage(100)
		return errors.Join(stream.WritePiece([][]byte{make([]byte, 50)}, nil, nil), context.Canceled)
	})
	err := openStream(t.Context(), t, server.dial(t)).RecvMsg(&wrapperspb.BytesValue{})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
}

func TestEveryPieceIsReleasedOnceWhenClientsDisappear(t *testing.T) {
	var unreleasedCount atomic.Int64
	server := startServer(t, func(stream *Stream) error {
		for {
			unreleasedCount.Add(1)
			if err := writeValue(stream, make([]byte, 500), 1, func() { unreleasedCount.Add(-1) }); err != nil {
				return err
			}
		}
	})
	for _, closesConnection := range []bool{false, true} {
		for range 20 {
			client := server.dial(t)
			ctx, cancel := context.WithCancel(t.Context())
			for range 10 {
				require.NoError(t, openStream(ctx, t, client).RecvMsg(&wrapperspb.BytesValue{}))
			}
			if closesConnection {
				require.NoError(t, client.Close())
			}
			cancel()
			waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == 0 })
			require.Zero(t, unreleasedCount.Load())
		}
	}
}

func TestOneConnectionCannotTakeEveryStream(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		if err := stream.Send(wrapperspb.Bytes(nil)); err != nil {
			return err
		}
		<-stream.Context().Done()
		return nil
	})
	floodingClient := server.dial(t)
	var err error
	for err == nil {
		err = openStream(t.Context(), t, floodingClient).RecvMsg(&wrapperspb.BytesValue{})
	}
	require.ErrorContains(t, err, budget.ErrExhausted.Error())
	require.NoError(t, openStream(t.Context(), t, server.dial(t)).RecvMsg(&wrapperspb.BytesValue{}))
}

func TestFullConnectionPoolRefusesGRPCAndServesHTTP(t *testing.T) {
	server := startServer(t, echoMessage)
	everything, _ := server.plan.Connections.TryReserve(0, server.plan.Connections.GetLimitBytes())
	defer everything.Release()
	err := server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	response, err := http.Get("http://" + server.address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusTeapot, response.StatusCode)
}

func TestHalfCloseEndsOnlyTheRequests(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		_, err := stream.Receive(&wrapperspb.BytesValue{})
		return stream.Send(wrapperspb.Bool(errors.Is(err, io.EOF)))
	})
	stream := openStream(t.Context(), t, server.dial(t))
	require.NoError(t, stream.CloseSend())
	var response wrapperspb.BoolValue
	require.NoError(t, stream.RecvMsg(&response))
	require.True(t, response.Value)
}

func TestPaddingCompletesAMessage(t *testing.T) {
	sizes := []int{2, 3, 6, 7, 129, 134, 1 << 20}
	server := startServer(t, func(stream *Stream) (err error) {
		for _, sizeBytes := range sizes {
			stream.BeginMessage(sizeBytes)
			err = errors.Join(err, stream.WritePadding(int64(sizeBytes)))
		}
		return err
	})
	stream := openStream(t.Context(), t, server.dial(t))
	for _, sizeBytes := range sizes {
		var response wrapperspb.BytesValue
		require.NoError(t, stream.RecvMsg(&response))
		require.Len(t, response.ProtoReflect().GetUnknown(), sizeBytes)
	}
}
