package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// detachedWriter ignores the error with which a flood ends.
type detachedWriter struct{ net.Conn }

func (w detachedWriter) Write(data []byte) (int, error) {
	_, _ = w.Conn.Write(data)
	return len(data), nil
}

func TestClientReceivesOnlyTheAcknowledgementsOfItsOwnSettings(t *testing.T) {
	const settingsCount, responseBytes = 300, 3 << 20
	server := startServer(t, func(stream *Stream) error {
		if stream.id == 1 {
			// Small messages of an odd size put frame headers across the ends of the transport's buffer.
			for range responseBytes / 101 {
				if err := writeValue(stream, make([]byte, 101), 1, nil); err != nil {
					return err
				}
			}
		}
		if len(stream.GetMetadata("canceled")) > 0 {
			return waitForEnd(stream)
		}
		return nil
	})
	client := newUnreadClient(t, server.dialTCP(t))
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	const cancellationCount = 5
	const lastStreamID = 3 + 2*cancellationCount*settingsCount
	go func() {
		client.openStream()
		for range settingsCount {
			for range cancellationCount {
				_ = client.WriteRSTStream(client.openStream("canceled", "true"), http2.ErrCodeCancel)
			}
			_ = client.WriteSettings()
		}
		client.openStream()
	}()
	var acknowledgementCount int
	for endCount := 0; endCount < 2; {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				acknowledgementCount++
			}
		case *http2.HeadersFrame:
			if frame.StreamEnded() && (frame.StreamID == 1 || frame.StreamID == lastStreamID) {
				endCount++
			}
		}
	}
	require.Equal(t, 2+settingsCount, acknowledgementCount)
}
