package grpccall

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

// openCall returns both ends of one call.
func openCall(ctx context.Context, t *testing.T) (*Call, grpc.ClientStream) {
	calls := make(chan *Call)
	address := newOwnServer(nil, func(call *Call) { calls <- call }).StartOnLoopback(t)
	stream, err := dialServer(t, address, nil, grpc.WithStaticStreamWindowSize(64<<10)).NewStream(ctx, bidirectional, "/test/Manual")
	require.NoError(t, err)
	call := http2test.ReceiveValue(t, calls)
	t.Cleanup(func() { call.Finish(nil) })
	return call, stream
}

func newPiece(text string) http2.Data { return http2.Data{Buffers: [][]byte{[]byte(text)}} }

func TestPiecesBatchesAndCompressedMessages(t *testing.T) {
	call, stream := openCall(t.Context(), t)
	require.Equal(t, compress.Gzip, call.SelectEncoding(compress.Masked, compress.Gzip))
	call.BeginMessage(6)
	require.NoError(t, call.WritePiece(newPiece("abc")))
	require.NoError(t, call.WritePiece(newPiece("def")))
	require.NoError(t, call.WriteMessages(http2.Data{Buffers: [][]byte{AppendMessagePrefix(nil, 1), AppendMessagePrefix([]byte("g"), 0)}}))
	compressed := compressWithGzip([]byte("compressed"))
	call.BeginCompressedMessage(len(compressed))
	require.NoError(t, call.WritePiece(newPiece(string(compressed))))
	for _, expected := range []string{"abcdef", "g", "", "compressed"} {
		var response []byte
		require.NoError(t, stream.RecvMsg(&response))
		require.Equal(t, expected, string(response))
	}
}

func TestIncompleteMessageIsNoSuccess(t *testing.T) {
	call, stream := openCall(t.Context(), t)
	call.BeginMessage(6)
	require.NoError(t, call.WritePiece(newPiece("abc")))
	call.Finish(nil)
	require.ErrorContains(t, stream.RecvMsg(nil), "RST_STREAM with error code: INTERNAL_ERROR")
}

func TestTruncatedMessageIsFollowedByItsStatus(t *testing.T) {
	address := newOwnServer(nil, func(call *Call) {
		call.BeginMessage(6)
		_ = call.WritePiece(newPiece("abc"))
		call.TruncateMessage()
		call.Finish(status.Error(codes.OutOfRange, "compacted"))
	}).StartOnLoopback(t)
	require.Contains(t, exchangeFrames(t, address, http2test.EncodeRequest("/", "content-type", baseContentType), nil), "grpc-status=11")
}

func TestStatusOfInterruptedCallFollowsQueuedMessages(t *testing.T) {
	call, stream := openCall(t.Context(), t)
	require.NoError(t, ownCall{call}.sendMessage(cachedBlocks))
	go call.Interrupt()
	require.ErrorIs(t, call.WaitQueuedAtMost(t.Context(), 0), context.Canceled)
	isReleased := false
	call.BeginMessage(1)
	require.ErrorIs(t, call.WritePiece(http2.Data{Buffers: [][]byte{{1}}, Release: func() { isReleased = true }}), context.Canceled)
	require.True(t, isReleased)
	call.Finish(status.Error(codes.Aborted, "evicted"))
	var response []byte
	require.NoError(t, stream.RecvMsg(&response))
	require.True(t, bytes.Equal(cachedBlocks, response))
	require.Equal(t, codes.Aborted, status.Code(stream.RecvMsg(nil)))
}

func TestNotifyReadableReportsRequestsAndCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	call, stream := openCall(ctx, t)
	contextErrors := make(chan error, 1)
	notify := func() { contextErrors <- call.Context().Err() }
	call.NotifyReadable(notify)
	require.Empty(t, contextErrors)
	require.NoError(t, stream.SendMsg(new([]byte("request"))))
	require.NoError(t, http2test.ReceiveValue(t, contextErrors))
	_, err := ownCall{call}.receiveMessage()
	require.NoError(t, err)
	call.NotifyReadable(notify)
	require.Empty(t, contextErrors)
	cancel()
	require.ErrorIs(t, http2test.ReceiveValue(t, contextErrors), context.Canceled)
}

func TestDeadlineEndsACallWithoutGoroutine(t *testing.T) {
	client := http2test.ConnectClient(t, newOwnServer(nil, func(call *Call) {
		call.NotifyReadable(func() { go handleOwnCall(call) })
	}).StartOnLoopback(t))
	client.OpenStream(1, "/test/Echo", "content-type", baseContentType, "grpc-timeout", "10m")
	field := http2test.SkipToFrame[*frames.MetaHeadersFrame](client).Fields[2]
	require.Equal(t, "grpc-status=4", field.Name+"="+field.Value)
}

func TestLargeResponseYieldsToSmallOne(t *testing.T) {
	calls := make(chan *Call)
	address := newOwnServer(nil, func(call *Call) { calls <- call }).StartOnLoopback(t)
	client := http2test.ConnectClient(t, address, frames.Setting{ID: frames.SettingInitialWindowSize, Val: 1 << 30})
	for index, message := range [][]byte{cachedBlocks, {1}} {
		client.OpenStream(uint32(2*index+1), "/", "content-type", baseContentType)
		call := http2test.ReceiveValue(t, calls)
		call.Finish(ownCall{call}.sendMessage(message))
		// The first response exhausts the connection's window.
		for receivedBytes := uint32(0); index == 0 && receivedBytes < 65535; {
			receivedBytes += http2test.SkipToFrame[*frames.DataFrame](client).Length
		}
	}
	require.NoError(t, client.WriteWindowUpdate(0, 100))
	require.EqualValues(t, 3, http2test.SkipToFrame[*frames.DataFrame](client).StreamID)
}

func TestCallWithoutMemoryIsRefused(t *testing.T) {
	server := newOwnServer(nil, handleOwnCall)
	server.Streams = budget.NewPool("streams", 1<<10)
	client := dialServer(t, server.StartOnLoopback(t), nil)
	for range 300 {
		require.Equal(t, codes.ResourceExhausted, status.Code(client.Invoke(t.Context(), "/test/Echo", &cachedBlocks, nil)))
	}
	require.Empty(t, server.Results, "the connection must stay open")
}

func TestConcurrentCallsSurviveCancellationsAndDrain(t *testing.T) {
	config := newTLSConfig(true)
	server := newOwnServer(config, handleOwnCall)
	client := dialServer(t, server.StartOnLoopback(t), config)
	var workers errgroup.Group
	var callCount atomic.Int64
	for seed := range uint64(16) {
		workers.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				ctx, cancel := context.WithCancel(t.Context())
				if stream, err := client.NewStream(ctx, bidirectional, "/test/List"); err == nil {
					_ = stream.SendMsg(new([]byte("1")))
				}
				request := cachedBlocks[random.IntN(1000):][:random.IntN(1<<random.IntN(18))]
				var response []byte
				err := client.Invoke(t.Context(), "/test/Echo", &request, &response)
				if cancel(); err != nil || !bytes.Equal(request, response) {
					return fmt.Errorf("seed %d: %d of %d bytes echoed: %w", seed, len(response), len(request), err)
				}
				if callCount.Add(1) == 250 {
					(<-server.Accepted).Drain()
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}

func measureHeapBytes() int64 {
	// The second collection empties each sync.Pool.
	runtime.GC()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

func TestReservationCoversIdleCallsWithFullWindows(t *testing.T) {
	const callCount = 1000
	calls := make(chan *Call, callCount)
	server := newOwnServer(nil, func(call *Call) {
		call.NotifyReadable(func() { calls <- call })
	})
	client := http2test.ConnectClient(t, server.StartOnLoopback(t))
	initialBytes := measureHeapBytes()
	for index := range uint32(callCount) {
		client.OpenStream(2*index+1, "/test/Idle", "content-type", baseContentType, "te", "trailers", "grpc-timeout", "1H")
		require.NoError(t, client.WriteData(2*index+1, false, cachedBlocks[:server.Options.StreamWindowBytes]))
	}
	http2test.WaitUntil(t, func() bool { return len(calls) == callCount })
	heapBytes, reservedBytes := measureHeapBytes()-initialBytes, server.Streams.GetUsedBytes()
	for range callCount {
		(<-calls).Finish(nil)
	}
	t.Logf("each call has %d bytes of heap, and reserves %d", heapBytes/callCount, reservedBytes/callCount)
	require.LessOrEqual(t, heapBytes, reservedBytes)
}
