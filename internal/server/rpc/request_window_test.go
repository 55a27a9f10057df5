package rpc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The windows of these bursts are about twice what the connection may hold of all pools.
func TestBurstLargerThanItsMemoryWaitsInTheClient(t *testing.T) {
	for valueBytes, callCount := range map[int]int{30_000: 400, 100_000: 200} {
		t.Run(strconv.Itoa(valueBytes), func(t *testing.T) {
			server := startServerOfKind(t, Unary, nil, echoMessage)
			server.setPauseTimeout(4 * testTimeout)
			client := server.dial(t)
			var calls errgroup.Group
			for index := range callCount {
				calls.Go(func() error {
					request, response := wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, valueBytes)), &wrapperspb.BytesValue{}
					err := client.Invoke(t.Context(), methodName, request, response)
					if err == nil && !bytes.Equal(request.Value, response.Value) {
						t.Errorf("the response of call %d differs from its request", index)
					}
					return err
				})
			}
			require.NoError(t, calls.Wait())
			accepted := server.server.getConnections()[0]
			waitUntil(t, func() bool {
				accepted.mutex.Lock()
				defer accepted.mutex.Unlock()
				return accepted.requestWindows.loweredBytes == 0
			})
		})
	}
}

// lowerWindows makes the server's only connection see a burst, until endBurst is called.
func lowerWindows(t *testing.T, server fixture) (loweredBytes int, endBurst func()) {
	const incompleteCount = 1000
	accepted := server.server.getConnections()[0]
	addOpenCalls := func(count int) int {
		accepted.mutex.Lock()
		defer accepted.mutex.Unlock()
		accepted.pause.callCounts[pauseOpen] += count
		accepted.restoreWindowsAfterBurstLocked()
		return int(accepted.requestWindows.loweredBytes)
	}
	addOpenCalls(incompleteCount)
	accepted.reader.lowerWindowsInBurst(&frameHeader{1: maxFramePayloadBytes >> 8})
	loweredBytes = addOpenCalls(0)
	require.Positive(t, loweredBytes)
	return loweredBytes, func() { require.Zero(t, addOpenCalls(-incompleteCount)) }
}

func TestRequestsOfEverySizePassALoweredWindow(t *testing.T) {
	for _, kind := range []MethodKind{Unary, ServerStreaming} {
		server := startServerOfKind(t, kind, nil, echoMessage)
		client := server.dial(t)
		requireEcho := func(sizeBytes int) {
			var response wrapperspb.BytesValue
			require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, sizeBytes)), &response), "%d bytes", sizeBytes)
			require.Len(t, response.Value, sizeBytes)
		}
		requireEcho(0)
		loweredBytes, endBurst := lowerWindows(t, server)
		requireEverySize := func() {
			for _, boundaryBytes := range []int{loweredBytes, maxFramePayloadBytes, loweredBytes + windowExtensionBytes, restoredWindowBytes, streamWindowBytes, 4 * streamWindowBytes} {
				for sizeBytes := boundaryBytes - 12; sizeBytes <= boundaryBytes; sizeBytes++ {
					requireEcho(sizeBytes)
				}
			}
		}
		requireEverySize()
		endBurst()
		requireEverySize()
	}
}

// grpc-go returns a stream's window in quarters, so an open stream can have used more than the lowered window.
func TestOpenStreamsContinueAfterTheWindowIsLowered(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		return stream.ServeRequests(func() error { return echoMessage(stream) }, func(err error) error { return err })
	})
	client := server.dial(t)
	var exchanges []func(sizeBytes int)
	for _, usedBytes := range []int{0, 400, 4 << 10, streamWindowBytes/4 - 100} {
		stream := openStream(t.Context(), t, client)
		exchange := func(sizeBytes int) {
			result := make(chan error, 1)
			require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, sizeBytes))))
			go func() { result <- stream.RecvMsg(&wrapperspb.BytesValue{}) }()
			waitUntil(t, func() bool { return len(result) > 0 })
			require.NoError(t, <-result)
		}
		exchange(usedBytes)
		exchanges = append(exchanges, exchange)
	}
	lowerWindows(t, server)
	for _, exchange := range exchanges {
		for _, sizeBytes := range append(slices.Repeat([]int{300}, 80), streamWindowBytes-100, 4*streamWindowBytes) {
			exchange(sizeBytes)
		}
	}
}

func TestExtendedStreamMayFillItsWindowAfterABurst(t *testing.T) {
	resumed := make(chan struct{})
	server := startServer(t, func(stream *Stream) error {
		err := errors.Join(echoMessage(stream), echoMessage(stream))
		select {
		case <-resumed:
		case <-stream.Context().Done():
		}
		return errors.Join(err, echoMessage(stream))
	})
	stream := openStream(t.Context(), t, server.dial(t))
	require.NoError(t, errors.Join(stream.SendMsg(wrapperspb.Bytes(nil)), stream.RecvMsg(&wrapperspb.BytesValue{})))
	loweredBytes, endBurst := lowerWindows(t, server)
	require.NoError(t, errors.Join(stream.SendMsg(wrapperspb.Bytes(make([]byte, loweredBytes))), stream.RecvMsg(&wrapperspb.BytesValue{})))
	endBurst()
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, 4*streamWindowBytes))))
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() > callBytes+restoredWindowBytes })
	close(resumed)
	require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
}

func TestWindowUpdatesAreInsertedOnlyBetweenFramesAndHeaderBlocks(t *testing.T) {
	const blockCount = 300
	var input, output bytes.Buffer
	framer, random := http2.NewFramer(&input, &output), rand.New(rand.NewPCG(1, 2))
	for range blockCount {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: make([]byte, 10)}))
		require.NoError(t, framer.WriteContinuation(1, true, make([]byte, 10)))
		require.NoError(t, framer.WriteData(1, false, bytes.Repeat([]byte{7}, 40)))
	}
	writer := frameWriter{connection: &connection{server: startServer(t, echoMessage).server, writer: &output, streams: map[uint32]*Stream{3: {}}}}
	// With the limit that its batches need, the writer makes no system call.
	writer.connection.unsentLimitBytes.Store(int64(writer.connection.server.options.Plan.SocketBufferBytes))
	var updateCount int
	for input.Len() > 0 {
		if !writer.hasWindowUpdates.Swap(true) {
			writer.connection.requestWindows.extendedStreamIDs = []uint32{3}
			updateCount++
		}
		_, err := writer.Write(input.Next(1 + random.IntN(60)))
		require.NoError(t, err)
	}
	frameCounts := map[http2.FrameType]int{}
	for output.Len() > 0 {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		frameCounts[frame.Header().Type]++
	}
	require.Equal(t, map[http2.FrameType]int{
		http2.FrameHeaders: blockCount, http2.FrameContinuation: blockCount, http2.FrameData: blockCount, http2.FrameWindowUpdate: updateCount,
	}, frameCounts)
	require.Greater(t, updateCount, blockCount, "an update waited for a write that ends with a frame")
}
