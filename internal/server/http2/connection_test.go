package http2_test

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

func TestDrainCompletesOpenStreamsAndRefusesNewOnes(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	stream := f.openStream(client, 1)
	http2test.ReceiveValue(t, f.Accepted).Drain()
	require.EqualValues(t, math.MaxInt32, http2test.SkipToFrame[*frames.GoAwayFrame](client).LastStreamID)
	require.NoError(t, client.WritePing(true, http2test.SkipToFrame[*frames.PingFrame](client).Data))
	require.EqualValues(t, 1, http2test.SkipToFrame[*frames.GoAwayFrame](client).LastStreamID)
	client.OpenStream(3, "/")
	requireReset(t, client, 3, frames.ErrCodeRefusedStream)

	writeZeros(t, stream, 10)
	stream.Finish(trailers)
	require.EqualValues(t, 10, http2test.SkipToFrame[*frames.DataFrame](client).Length)
	requireReset(t, client, 1, frames.ErrCodeNo)
	_, err := client.ReadFrame()
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, client.Socket.Close())
	require.NoError(t, http2test.ReceiveValue(t, f.Results))
}

func TestDrainNeedsNoPingAcknowledgement(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	http2test.ReceiveValue(t, f.Accepted).Drain()
	_, err := io.Copy(io.Discard, client.Socket)
	require.NoError(t, err)
}

func TestKeepaliveRepeatsWhileTheClientAnswers(t *testing.T) {
	f := newFixture(t)
	f.Options.KeepaliveInterval, f.Options.KeepaliveTimeout = 300*time.Millisecond, time.Hour
	client := f.connectDefaultClient()
	for range 2 {
		require.NoError(t, client.WritePing(true, http2test.SkipToFrame[*frames.PingFrame](client).Data))
	}
}

func TestKeepaliveClosesASilentConnection(t *testing.T) {
	f := newFixture(t)
	f.Options.KeepaliveInterval, f.Options.KeepaliveTimeout = time.Millisecond, time.Millisecond
	http2test.SendPreface(t, f.StartOnLoopback(t))
	require.ErrorIs(t, http2test.ReceiveValue(t, f.Results), http2.ErrKeepaliveTimeout)
}

func TestStreamLimit(t *testing.T) {
	f := newFixture(t)
	f.Options.MaxStreamCount = 1
	client := f.connectDefaultClient()
	f.openStream(client, 1)
	client.OpenStream(3, "/")
	requireReset(t, client, 3, frames.ErrCodeRefusedStream)
	require.NoError(t, client.WriteRSTStream(1, frames.ErrCodeCancel))
	f.openStream(client, 5)
}

func TestOwnerAdjustsAdvertisedLimits(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	connection := http2test.ReceiveValue(t, f.Accepted)
	connection.AdvertiseStreamLimit(7)
	require.Equal(t, frames.Setting{ID: frames.SettingMaxConcurrentStreams, Val: 7}, http2test.SkipToFrame[*frames.SettingsFrame](client).Setting(0))
	require.Equal(t, defaultWindowBytes, connection.GetStatus().ReceiveWindowBytes)
	connection.ExtendReceiveWindow(1 << 20)
	require.EqualValues(t, 1<<20-defaultWindowBytes, http2test.SkipToFrame[*frames.WindowUpdateFrame](client).Increment)
}

func TestConnectionWithoutMemoryIsRefused(t *testing.T) {
	f := newFixture(t)
	f.Connections = budget.NewPool("connections", 2*http2.ConnectionBytes)
	socket, err := net.Dial("tcp", f.StartOnLoopback(t))
	require.NoError(t, err)
	require.ErrorIs(t, http2test.ReceiveValue(t, f.Results), budget.ErrExhausted)
	require.NoError(t, socket.Close())
}

func TestIdleConnectionReturnsItsBuffers(t *testing.T) {
	const responseBytes = 4 << 20
	f := newFixture(t)
	f.Options.StreamWindowBytes = defaultWindowBytes
	client := f.connectClient(largeWindowBytes, largeWindowBytes)
	writeZeros(t, f.openStream(client, 1), responseBytes)
	for receivedBytes := uint32(0); receivedBytes < responseBytes; {
		receivedBytes += http2test.SkipToFrame[*frames.DataFrame](client).Length
	}
	// An incomplete frame header keeps the large read buffer reserved.
	input := encodeFrames(func(framer *frames.Framer) {
		_, _ = framer.WriteData(1, false, make([]byte, 16<<10)), framer.WriteData(1, true, nil)
	})
	sendBytes(t, client, input[:len(input)-1])
	http2test.SkipToFrame[*frames.WindowUpdateFrame](client)
	require.Greater(t, f.Connections.GetUsedBytes(), int64(http2.ConnectionBytes))
	sendBytes(t, client, input[len(input)-1:])
	http2test.WaitUntil(t, func() bool { return f.Connections.GetUsedBytes() == http2.ConnectionBytes })
}

func TestOptionsReportEachViolation(t *testing.T) {
	err := (&http2.Options{MaxStreamCount: -1, KeepaliveInterval: time.Second}).Validate()
	for _, name := range []string{"StreamWindowBytes", "MaxStreamCount", "MaxBatchBytes", "FrameTimeout", "KeepaliveTimeout"} {
		require.ErrorContains(t, err, name)
	}
}
