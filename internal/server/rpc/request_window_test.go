package rpc

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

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
		})
	}
}

func TestRequestsOfEverySizePassTheStreamWindow(t *testing.T) {
	for _, kind := range []MethodKind{Unary, ServerStreaming} {
		server := startServerOfKind(t, kind, nil, echoMessage)
		client := server.dial(t)
		for _, boundaryBytes := range []int{server.server.transportOptions.StreamWindowBytes, coveredInputBytes, maxFramePayloadBytes, defaultWindowBytes, 256 << 10} {
			for sizeBytes := boundaryBytes - 12; sizeBytes <= boundaryBytes; sizeBytes++ {
				var response wrapperspb.BytesValue
				require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, sizeBytes)), &response), "%d bytes", sizeBytes)
				require.Len(t, response.Value, sizeBytes)
			}
		}
	}
}

func TestIdleStreamRegainsItsWindowAfterRequestsOfAnySize(t *testing.T) {
	stream := openStream(t.Context(), t, startServer(t, serveEchoes).dial(t))
	for _, sizeBytes := range append(slices.Repeat([]int{300}, 80), 4<<10, defaultWindowBytes-100, 256<<10, 300) {
		require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, sizeBytes))))
		require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
	}
}

// A stream that is opened before the acknowledgement of the settings has the default window.
func TestStreamThatIgnoresTheLoweredWindowIsChargedAndThenReset(t *testing.T) {
	server := startServer(t, waitForEnd)
	client := server.dialUnread(t)
	streamID, pool := client.openStream(), server.plan.Writes.Streams
	waitUntil(t, func() bool { return pool.GetUsedBytes() == callBytes })
	for frame := range slices.Chunk(make([]byte, defaultWindowBytes), maxFramePayloadBytes) {
		require.NoError(t, client.WriteData(streamID, false, frame))
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() >= callBytes+defaultWindowBytes-coveredInputBytes })
	require.NoError(t, client.WriteData(streamID, false, []byte{0}))
	for {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if reset, isReset := frame.(*http2.RSTStreamFrame); isReset {
			require.Equal(t, http2.ErrCodeFlowControl, reset.ErrCode)
			break
		}
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
}
