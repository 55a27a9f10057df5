package http2_test

import (
	"context"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

func TestStreamCreditFollowsReservedMemory(t *testing.T) {
	f := newFixture(t)
	client, windowBytes := f.connectDefaultClient(), f.Options.StreamWindowBytes
	stream := f.openStream(client, 1)
	http2test.SkipToFrame[*frames.MetaHeadersFrame](client)
	idleBytes := f.Streams.GetUsedBytes()

	expected := newRandomBytes(1, 12000)
	require.NoError(t, client.WriteData(1, false, expected[:windowBytes]))
	require.Empty(t, client.ExchangePing(), "unread data must cause no credit")
	require.True(t, stream.HasPendingInput())
	require.Equal(t, idleBytes+int64(windowBytes), f.Streams.GetUsedBytes())
	require.EqualValues(t, windowBytes, stream.GetReceivedBytes())

	actual, results := make([]byte, len(expected)), make(chan error)
	go func() { results <- stream.ReadFull(t.Context(), actual) }()
	require.EqualValues(t, len(expected), http2test.SkipToFrame[*frames.WindowUpdateFrame](client).Increment)
	require.NoError(t, client.WriteData(1, false, expected[windowBytes:]))
	require.NoError(t, http2test.ReceiveValue(t, results))
	require.Equal(t, expected, actual)
	http2test.WaitUntil(t, func() bool { return !stream.HasPendingInput() })
	require.Equal(t, idleBytes, f.Streams.GetUsedBytes())
	require.EqualValues(t, len(expected), stream.GetReceivedBytes())
	require.Greater(t, f.ReadBytes.Load(), int64(len(expected)))

	require.NoError(t, client.WriteData(1, false, make([]byte, windowBytes+1)))
	requireReset(t, client, 1, frames.ErrCodeFlowControl)
	require.ErrorIs(t, stream.ReadFull(t.Context(), actual), http2.ErrStreamReset)
}

func TestWindowGrows(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	f.openStream(client, 1).GrowWindow(f.Options.StreamWindowBytes + 60000)
	require.EqualValues(t, 60000, http2test.SkipToFrame[*frames.WindowUpdateFrame](client).Increment)
}

// waitingMemory has no memory for input until the test has answered its WaitForMemory with true.
type waitingMemory struct {
	http2.StreamMemory
	answers      chan bool
	allowedCount int
}

func (m *waitingMemory) TryResize(sizeBytes int64) bool {
	m.allowedCount--
	return (m.allowedCount >= 0 || sizeBytes == 0) && m.StreamMemory.TryResize(sizeBytes)
}

func (m *waitingMemory) WaitForMemory() bool {
	if !<-m.answers {
		return false
	}
	m.allowedCount = math.MaxInt
	return true
}

// The data exceeds the stream's window, which a client may do before it has the server's settings.
func TestInputWaitsForMemoryOrIsDiscarded(t *testing.T) {
	f := newFixture(t)
	answers := make(chan bool)
	f.Handler = func(stream *http2.Stream) {
		stream.Accept(&waitingMemory{StreamMemory: f.NewStreamMemory(), answers: answers, allowedCount: 1}, nil)
		f.streams <- stream
	}
	client, expected := http2test.SendPreface(t, f.StartOnLoopback(t)), newRandomBytes(2, 16000)
	for index, expectedError := range []error{nil, budget.ErrExhausted} {
		client.OpenStream(uint32(2*index+1), "/")
		require.NoError(t, client.WriteData(uint32(2*index+1), true, expected))
		stream, actual := http2test.ReceiveValue(t, f.streams), make([]byte, len(expected))
		answers <- expectedError == nil
		client.ExchangePing()
		require.Equal(t, expectedError == nil, f.Streams.GetUsedBytes() > int64(len(expected)))
		require.ErrorIs(t, stream.ReadFull(t.Context(), actual), expectedError)
		require.Equal(t, expectedError == nil, slices.Equal(expected, actual))
		stream.Finish(successHeaders)
		http2test.SkipToFrame[*frames.MetaHeadersFrame](client)
	}
}

func TestPaddingIsRemoved(t *testing.T) {
	f := newFixture(t)
	f.Options.StreamWindowBytes = defaultWindowBytes
	client := f.connectDefaultClient()
	stream := f.openStream(client, 1)
	var expected []byte
	for index, sizeBytes := range []int{0, 1, 3900, 4095, 4096, 9000} {
		data := newRandomBytes(byte(index), sizeBytes)
		expected = append(expected, data...)
		require.NoError(t, client.WriteDataPadded(1, false, data, make([]byte, 255)))
	}
	require.NoError(t, client.WriteData(1, true, []byte{1}))
	actual := make([]byte, len(expected))
	require.NoError(t, stream.ReadFull(t.Context(), actual))
	require.Equal(t, expected, actual)
	require.ErrorIs(t, stream.ReadFull(t.Context(), actual), io.ErrUnexpectedEOF)
	require.ErrorIs(t, stream.ReadFull(t.Context(), actual), io.EOF)
	require.False(t, stream.IsReadable())
}

func TestCanceledReadLeavesItsBufferAndTheResponse(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	stream, destination := f.openStream(client, 1), make([]byte, 3)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, stream.ReadFull(ctx, destination), context.Canceled)
	require.NoError(t, client.WriteData(1, false, []byte("abc")))
	client.ExchangePing()
	require.Equal(t, make([]byte, 3), destination)
	stream.Finish(trailers)
	requireReset(t, client, 1, frames.ErrCodeNo)
}

func TestHeaderBlocksSpanFrames(t *testing.T) {
	f := newFixture(t)
	client, value := f.connectDefaultClient(), string(slices.Repeat([]byte{'~'}, 7000))
	block := http2test.EncodeRequest("/", "token", value)
	require.NoError(t, client.WriteHeaders(frames.HeadersFrameParam{StreamID: 1, BlockFragment: block[:100]}))
	require.NoError(t, client.WriteContinuation(1, false, block[100:5000]))
	require.NoError(t, client.WriteContinuation(1, true, block[5000:]))
	stream := http2test.ReceiveValue(t, f.streams)
	require.Equal(t, value, stream.GetRequest().Fields[0].Value)
	stream.Finish(http2test.EncodeFields(":status", "200", "token", value+value+value))
	require.Equal(t, value+value+value, http2test.SkipToFrame[*frames.MetaHeadersFrame](client).Fields[1].Value)
}
