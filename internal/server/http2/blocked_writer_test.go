package http2_test

import (
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

type frameFlood struct {
	encodeRound func(streamID uint32) []byte
	// hasAnswer means that each round queues a frame.
	hasAnswer, endsConnection bool
}

func TestFramesBehindABlockedWriterAreChargedOrUnread(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]frameFlood{
		"canceled calls": {encodeRound: func(id uint32) []byte {
			return slices.Concat(encodeRequestFrame(id, "/canceled"), encodeCancellation(id))
		}},
		"refused calls":    {encodeRound: func(id uint32) []byte { return encodeRequestFrame(id, "/refused") }, hasAnswer: true},
		"invalid metadata": {encodeRound: func(id uint32) []byte { return encodeRequestFrame(id, "/", "key", "\n") }, hasAnswer: true, endsConnection: true},
		"reused stream ID": {encodeRound: func(uint32) []byte { return encodeRequestFrame(1, "/") }, endsConnection: true},
		"settings":         {encodeRound: func(uint32) []byte { return encodeFrame(frames.FrameSettings, 0, 0) }, hasAnswer: true, endsConnection: true},
		"window updates":   {encodeRound: func(uint32) []byte { return encodeFrame(frames.FrameWindowUpdate, 0, 0, 0, 0, 0, 1) }, endsConnection: true},
	} {
		t.Run(name+" with memory", func(t *testing.T) { floodBlockedWriter(t, flood, true) })
		t.Run(name+" without memory", func(t *testing.T) { floodBlockedWriter(t, flood, false) })
	}
}

func encodeDistinctRefusal(streamID uint32) http2.HeaderBlock {
	return http2test.EncodeFields(":status", "503", "stream", strconv.Itoa(int(streamID)))
}

// blockWriter connects a client, and returns when its unread response has stalled the socket.
func (f *fixture) blockWriter(responseBytes int) (*http2test.Client, *http2.Connection) {
	client := f.connectClient(largeWindowBytes, largeWindowBytes)
	connection := http2test.ReceiveValue(f.t, f.Accepted)
	require.NoError(f.t, f.openStream(client, 1).WriteData(nil, http2.Data{Buffers: slices.Repeat([][]byte{make([]byte, 64<<10)}, responseBytes>>16)}))
	http2test.WaitUntil(f.t, func() bool { return connection.GetStatus().SocketStallDuration > 0 })
	return client, connection
}

func floodBlockedWriter(t *testing.T, flood frameFlood, hasMemory bool) {
	const roundCount = 4000
	f := newFixture(t)
	acceptStream := f.Handler
	f.Handler = func(stream *http2.Stream) {
		switch stream.GetRequest().Path {
		case "/refused":
			stream.Refuse(encodeDistinctRefusal(stream.GetID()))
		case "/canceled":
			stream.Accept(f.NewStreamMemory(), func() { stream.Finish(trailers) })
		default:
			acceptStream(stream)
		}
	}
	client, connection := f.blockWriter(640 << 20)
	if !hasMemory {
		remainder, _ := f.Connections.TryReserve(0, f.Connections.GetAvailableBytes())
		defer remainder.Release()
	}
	streamBytes := f.Streams.GetUsedBytes()

	var input []byte
	for index := range uint32(roundCount) {
		input = append(input, flood.encodeRound(2*index+3)...)
	}
	initialFrameCount := connection.GetReadFrameCount()
	go func() { _, _ = client.Socket.Write(input) }()
	// The stall duration is a clock that stops while the server does not run.
	frameCount, progressTime := initialFrameCount, time.Duration(0)
	http2test.WaitUntil(t, func() bool {
		currentCount, now := connection.GetReadFrameCount(), connection.GetStatus().SocketStallDuration
		if currentCount != frameCount || currentCount == initialFrameCount {
			frameCount, progressTime = currentCount, now
		}
		heapBytes, reservedBytes := connection.MeasureControlQueue()
		return !assert.LessOrEqual(t, heapBytes, http2.MaxUnreservedControlBytes+reservedBytes) || now > progressTime+time.Second/2 || len(f.Results) > 0
	})
	require.LessOrEqual(t, f.Streams.GetUsedBytes(), streamBytes)
	require.LessOrEqual(t, connection.GetStatus().StreamCount, 1)
	if flood.endsConnection || flood.hasAnswer && !hasMemory {
		require.Less(t, connection.GetReadFrameCount(), uint64(roundCount/4))
	}

	go func() { _, _ = io.Copy(io.Discard, client.Socket) }()
	http2test.WaitUntil(t, func() bool {
		return connection.GetReadFrameCount() >= roundCount || flood.endsConnection && len(f.Results) > 0
	})
}
