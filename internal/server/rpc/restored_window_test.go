package rpc

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Erlang's gun 1.3 applies SETTINGS_INITIAL_WINDOW_SIZE only to new streams.
func TestStreamThatKeepsItsLoweredWindowIsExtendedAfterTheBurst(t *testing.T) {
	for _, kind := range []MethodKind{Unary, Bidirectional} {
		server := startServerOfKind(t, kind, nil, echoMessage)
		socket := server.dialTCP(t)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		client := newUnreadClient(t, socket)
		readUntil := func(isExpected func(http2.Frame) bool) {
			for {
				frame, err := client.ReadFrame()
				require.NoError(t, err)
				if isExpected(frame) {
					return
				}
			}
		}
		exchangePing := func() {
			require.NoError(t, client.WritePing(false, [8]byte{}))
			readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FramePing })
		}
		exchangePing()
		loweredBytes, endBurst := lowerWindows(t, server)
		streamID := client.openStream()
		exchangePing()
		endBurst()

		requestPrefix := make([]byte, loweredBytes)
		binary.BigEndian.PutUint32(requestPrefix[1:], 30_000)
		require.NoError(t, client.WriteData(streamID, false, requestPrefix))
		readUntil(func(frame http2.Frame) bool {
			update, isUpdate := frame.(*http2.WindowUpdateFrame)
			return isUpdate && update.StreamID == streamID && update.Increment == windowExtensionBytes
		})
	}
}

// A stream that gun 1.3 opened before the burst keeps its whole window, and gets the extension too.
func TestStreamThatIgnoresTheLoweredWindowIsChargedAndThenReset(t *testing.T) {
	server := startServer(t, waitForEnd)
	client := server.dialUnread(t)
	streamID, pool := client.openStream(), server.plan.Writes.Streams
	waitUntil(t, func() bool { return pool.GetUsedBytes() == callBytes })
	lowerWindows(t, server)
	for range streamWindowBytes / maxFramePayloadBytes {
		require.NoError(t, client.WriteData(streamID, false, make([]byte, maxFramePayloadBytes)))
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() > callBytes+streamWindowBytes-coveredInputBytes })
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

// The open calls that lowerWindows adds represent steady writes that the lowered window splits.
func TestConsecutiveSmallWritesRestoreTheWindowWhileOthersAreIncomplete(t *testing.T) {
	server := startServerOfKind(t, Unary, nil, echoMessage)
	client := server.dial(t)
	sendWrites := func(writeCount int64, sizeBytes int) (loweredBytes int32) {
		for range writeCount {
			require.NoError(t, client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, sizeBytes)), &wrapperspb.BytesValue{}))
		}
		accepted := server.server.getConnections()[0]
		accepted.mutex.Lock()
		defer accepted.mutex.Unlock()
		return accepted.requestWindows.loweredBytes
	}
	sendWrites(1, 0)
	burstWriteCount := server.plan.TotalBytes / burstWindowsDivisor / streamWindowBytes
	for range 2 {
		lowerWindows(t, server)
		require.Positive(t, sendWrites(3*burstWriteCount, 3000))
		require.Positive(t, sendWrites(1, maxFramePayloadBytes))
		require.Positive(t, sendWrites(3*burstWriteCount, 3000), "a large write must restart the count")
		require.Zero(t, sendWrites(2*burstWriteCount, 3000))
	}
}
