package http2_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2/http2test"
)

var bandwidthPingPayload = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// sendBandwidthPing returns once the server has handled the ping, and requires that it has not acknowledged it.
func (f *fixture) sendBandwidthPing(client *http2test.Client, streamID uint32) {
	require.NoError(f.t, client.WritePing(false, bandwidthPingPayload))
	f.openStream(client, streamID)
	for frame := client.ReadNextFrame(); frame.Header().StreamID != streamID; frame = client.ReadNextFrame() {
		require.NotEqual(f.t, frames.FramePing, frame.Header().Type)
	}
}

func requirePingAcknowledgement(t *testing.T, frame frames.Frame, expectedPayload [8]byte) {
	t.Helper()
	require.IsType(t, &frames.PingFrame{}, frame)
	require.True(t, frame.(*frames.PingFrame).IsAck())
	require.Equal(t, expectedPayload, frame.(*frames.PingFrame).Data)
}

func TestBandwidthPingIsAcknowledgedAfterAQuarterOfTheWindow(t *testing.T) {
	const windowBytes = 4000
	f := newFixture(t)
	client := f.connectClient(windowBytes, defaultWindowBytes)
	stream := f.openStream(client, 1)
	for _, streamID := range []uint32{3, 5} {
		f.sendBandwidthPing(client, streamID)
		for _, sizeBytes := range []int{windowBytes/4 - 1, 1} {
			writeZeros(t, stream, sizeBytes)
			require.Equal(t, frames.FrameData, client.ReadNextFrame().Header().Type)
		}
		requirePingAcknowledgement(t, client.ReadNextFrame(), bandwidthPingPayload)
	}

	// A ping that follows its sample is acknowledged before any later response.
	writeZeros(t, stream, windowBytes/4)
	http2test.SkipToFrame[*frames.DataFrame](client)
	require.NoError(t, client.WritePing(false, bandwidthPingPayload))
	f.openStream(client, 7)
	requirePingAcknowledgement(t, client.ReadNextFrame(), bandwidthPingPayload)
}

func TestBandwidthPingIsAcknowledgedBeforeALaterPing(t *testing.T) {
	f := newFixture(t)
	client := f.connectDefaultClient()
	f.sendBandwidthPing(client, 1)
	require.NoError(t, client.WritePing(false, [8]byte{}))
	requirePingAcknowledgement(t, client.ReadNextFrame(), bandwidthPingPayload)
	requirePingAcknowledgement(t, client.ReadNextFrame(), [8]byte{})
}

func TestBandwidthPingOfAnIdleConnectionIsAcknowledgedAtItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.Options.KeepaliveInterval, f.Options.KeepaliveTimeout = time.Hour, time.Hour
	client := f.connectDefaultClient()
	f.sendBandwidthPing(client, 1)
	http2test.ReceiveValue(t, f.Accepted).ShortenBandwidthPingDelay(time.Second)
	requirePingAcknowledgement(t, client.ReadNextFrame(), bandwidthPingPayload)
}
