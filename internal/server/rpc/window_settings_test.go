package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func (f fixture) dialUnread(t *testing.T) *rawClient {
	socket := f.dialTCP(t)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := newUnreadClient(t, socket)
	client.readUntilAcknowledgement()
	return client
}

// readWindowSettings returns the values of SETTINGS_INITIAL_WINDOW_SIZE that the client's frames have caused since the last call.
func (c *rawClient) readWindowSettings() []uint32 {
	// The server would close the connection after repeated pings.
	require.NoError(c.t, c.WriteSettings())
	return c.readUntilAcknowledgement()
}

func (c *rawClient) readUntilAcknowledgement() (windowSizes []uint32) {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
			if settings.IsAck() {
				return windowSizes
			}
			if sizeBytes, isSet := settings.Value(http2.SettingInitialWindowSize); isSet {
				windowSizes = append(windowSizes, sizeBytes)
			}
		}
	}
}

// A lowered window would add a round trip to each write, and the resulting timeouts would keep it low.
func TestCanceledWritesDoNotLowerTheWindow(t *testing.T) {
	server := startServerOfKind(t, Unary, nil, waitForEnd)
	client := server.dialUnread(t)
	server.waitForConnection(t).transport.Load().ExtendReceiveWindow(proxiedWindowBytes)
	for range 256 {
		streamID := client.openStream("user-agent", "grpc-go/1")
		require.NoError(t, client.WriteData(streamID, false, make([]byte, 3000)))
		require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
		require.Empty(t, client.readWindowSettings())
	}
}
