package rpc

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Erlang's gun 1.3 does not apply a lowered window to its open streams. This client is a worse case: it ignores
// the first SETTINGS frame and the connection's window too, and sends the requests of the admitted calls last.
func TestBurstWaitsIfOpenStreamsIgnoreTheLoweredWindow(t *testing.T) {
	t.Parallel()
	const callCount = 400
	server := startServerOfKind(t, Unary, nil, func(stream *Stream) error {
		reservation, err := stream.Receive(&wrapperspb.BytesValue{})
		defer reservation.Release()
		time.Sleep(pauseCheckInterval) // The latency of a commit.
		return err
	})
	server.setPauseTimeout(testTimeout)
	body, err := proto.Marshal(wrapperspb.Bytes(make([]byte, 30_000)))
	require.NoError(t, err)
	request := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	client, pool := server.dialRaw(t), server.plan.Writes.Streams
	var streamIDs []uint32
	for range callCount {
		streamIDs = append(streamIDs, client.openStream())
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() > 0 })
	for _, streamID := range slices.Backward(streamIDs) {
		require.NoError(t, client.WriteData(streamID, false, request[:maxFramePayloadBytes]))
		require.NoError(t, client.WriteData(streamID, true, request[maxFramePayloadBytes:]))
	}
	waitUntil(t, func() bool { return server.getFinishedCount() == callCount || pool.GetStatus().RefusalCount > 0 })
	require.Zero(t, pool.GetStatus().RefusalCount, "calls of the burst were refused")
}
