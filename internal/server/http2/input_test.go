package http2_test

import (
	"context"
	"io"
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
	require.Greater(t, f.Streams.GetUsedBytes(), int64(windowBytes+http2.StreamBytes))

	expected := newRandomBytes(1, 12000)
	require.NoError(t, client.WriteData(1, false, expected[:windowBytes]))
	require.Empty(t, client.ExchangePing(), "unread data must cause no credit")
	require.True(t, stream.HasPendingInput())
	require.EqualValues(t, windowBytes, stream.GetReceivedBytes())

	actual, results := make([]byte, len(expected)), make(chan error)
	go func() { results <- stream.ReadFull(t.Context(), actual) }()
	require.EqualValues(t, len(expected), http2test.SkipToFrame[*frames.WindowUpdateFrame](client).Increment)
	require.NoError(t, client.WriteData(1, false, expected[windowBytes:]))
	require.NoError(t, http2test.ReceiveValue(t, results))
	require.Equal(t, expected, actual)
	http2test.WaitUntil(t, func() bool { return !stream.HasPendingInput() })
	require.EqualValues(t, len(expected), stream.GetReceivedBytes())
	require.Greater(t, f.ReadBytes.Load(), int64(len(expected)))

	require.NoError(t, client.WriteData(1, false, make([]byte, windowBytes+1)))
	requireReset(t, client, 1, frames.ErrCodeFlowControl)
	require.ErrorIs(t, stream.ReadFull(t.Context(), actual), http2.ErrStreamReset)
}

func TestWindowGrowsOnlyWithMemory(t *testing.T) {
	f := newFixture(t)
	f.Streams = budget.NewPool("streams", 1<<20)
	client := f.connectDefaultClient()
	stream := f.openStream(client, 1)
	usedBytes := f.Streams.GetUsedBytes()
	require.False(t, stream.TryGrowWindow(2<<20))
	require.True(t, stream.TryGrowWindow(f.Options.StreamWindowBytes+60000))
	require.EqualValues(t, 60000, http2test.SkipToFrame[*frames.WindowUpdateFrame](client).Increment)
	require.Equal(t, usedBytes+60000, f.Streams.GetUsedBytes())
}

func TestDataBeforeSettingsIsReservedOrReset(t *testing.T) {
	f := newFixture(t)
	f.Streams = budget.NewPool("streams", 200<<10)
	client, expected := http2test.SendPreface(t, f.StartOnLoopback(t)), newRandomBytes(2, 16000)
	for _, streamID := range []uint32{1, 3} {
		client.OpenStream(streamID, "/")
		require.NoError(t, client.WriteData(streamID, true, expected))
	}
	requireReset(t, client, 3, frames.ErrCodeEnhanceYourCalm)
	require.Greater(t, f.Streams.GetUsedBytes(), int64(defaultWindowBytes))
	actual := make([]byte, len(expected))
	require.NoError(t, http2test.ReceiveValue(t, f.streams).ReadFull(t.Context(), actual))
	require.Equal(t, expected, actual)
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
