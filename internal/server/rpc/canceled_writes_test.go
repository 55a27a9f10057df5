package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/tools/expectedfailure"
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

func TestWindowOfAnUnlimitedConnectionIsLoweredWhileItCancelsManyWrites(t *testing.T) {
	server := startServerOfKind(t, Unary, nil, func(*Stream) error { return nil })
	client := server.dialUnread(t)
	sendCalls := func(callCount, resetInterval int) (windowSizes []uint32) {
		for index := range callCount {
			if streamID := client.openStream(); index%resetInterval == 0 {
				require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
			}
			// The server stops reading from a client that does not read.
			if index%100 == 0 {
				windowSizes = append(windowSizes, client.readWindowSettings()...)
			}
		}
		return append(windowSizes, client.readWindowSettings()...)
	}
	require.Empty(t, sendCalls(200, 1), "with a limited connection window")
	accepted := server.server.getConnections()[0]
	(&Stream{connection: accepted, metadata: map[string][]string{"user-agent": {"grpc-go/1"}}}).DisableConnectionFlowControl()
	require.Empty(t, sendCalls(500, 5), "with a fifth of the calls canceled")
	require.Equal(t, []uint32{canceledWriteWindowBytes}, sendCalls(100, 1))
	require.Empty(t, sendCalls(1000, 1))
	windowSizes := sendCalls(maxCancellationScore+1, maxCancellationScore+1)
	// The window rises only after the last handlers have ended. The socket's deadline limits this loop.
	for len(windowSizes) == 0 {
		client.openStream()
		windowSizes = client.readWindowSettings()
	}
	require.Equal(t, []uint32{restoredWindowBytes}, windowSizes)
}

func TestRenewalRestoresTheWindowAfterTheCancellationsExpire(t *testing.T) {
	server := startRenewalServer(t)
	client := server.dialUnread(t)
	streamID := client.openStream()
	client.readWindowSettings()
	accepted := server.server.getConnections()[0]
	accepted.mutex.Lock()
	accepted.requestWindows.isConnectionUnlimited = true
	accepted.addCancellationScoreLocked(highCancellationScore)
	accepted.requestWindows.cancellations.resetTime -= 2 * cancellationTimeout
	accepted.mutex.Unlock()
	require.Equal(t, []uint32{canceledWriteWindowBytes}, client.readWindowSettings())

	require.NoError(t, client.WriteData(streamID, false, make([]byte, canceledWriteWindowBytes)))
	require.Equal(t, []uint32{restoredWindowBytes}, client.readWindowSettings())
}

// The frames are those of a client whose timeout is between one and two round trips.
func TestWritesCanceledAfterTheirExtensionDoNotKeepTheWindowLow(t *testing.T) {
	expectedfailure.Run(t, "the window stayed low", func(t *testing.T) {
		server := startServerOfKind(t, Unary, nil, waitForEnd)
		client := server.dialUnread(t)
		accepted := server.server.getConnections()[0]
		(&Stream{connection: accepted, metadata: map[string][]string{"user-agent": {"grpc-go/1"}}}).DisableConnectionFlowControl()
		sendCanceledWrites := func(writeCount int, frameSizes ...int) (windowSizes []uint32) {
			for range writeCount {
				streamID := client.openStream()
				for _, sizeBytes := range frameSizes {
					require.NoError(t, client.WriteData(streamID, false, make([]byte, sizeBytes)))
				}
				require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
				windowSizes = append(windowSizes, client.readWindowSettings()...)
			}
			return windowSizes
		}
		const writeCount = highCancellationScore / 2
		require.Equal(t, []uint32{canceledWriteWindowBytes}, sendCanceledWrites(writeCount, 3000))
		require.Equal(t, []uint32{restoredWindowBytes}, sendCanceledWrites(2*resetScore*writeCount, canceledWriteWindowBytes, 2000), "the window stayed low")
		require.Equal(t, []uint32{canceledWriteWindowBytes}, sendCanceledWrites(writeCount, canceledWriteWindowBytes), "canceled before their extension")
	})
}

// The open calls represent steady writes that the lowered window has split.
func TestIncompleteWritesDoNotKeepTheWindowLowAfterTheCancellationsEnd(t *testing.T) {
	expectedfailure.Run(t, "the window stayed low", func(t *testing.T) {
		const incompleteCount = 120
		server := startServerOfKind(t, Unary, nil, waitForEnd)
		client := server.dialUnread(t)
		accepted := server.server.getConnections()[0]
		updateConnection := func(addedOpenCount int, addedScore int16) (windowSizes []uint32) {
			accepted.mutex.Lock()
			accepted.requestWindows.isConnectionUnlimited = true
			accepted.pause.callCounts[pauseOpen] += addedOpenCount
			accepted.addCancellationScoreLocked(addedScore)
			accepted.restoreWindowsAfterBurstLocked()
			accepted.mutex.Unlock()
			return client.readWindowSettings()
		}
		require.Equal(t, []uint32{canceledWriteWindowBytes}, updateConnection(incompleteCount, highCancellationScore))
		require.Equal(t, []uint32{restoredWindowBytes}, updateConnection(0, -highCancellationScore), "the window stayed low")
		require.Empty(t, updateConnection(-incompleteCount, 0))
		// A later burst lowers the window again.
		_, endBurst := lowerWindows(t, server)
		endBurst()
	})
}

func TestIncompleteWritesDoNotRaiseTheStreamLimitAfterManyCancellations(t *testing.T) {
	const incompleteCount = 700
	for wasRateHigh, expectedCount := range map[bool]uint32{false: 1 + incompleteCount + streamHeadroomCount, true: 1 + streamHeadroomCount} {
		reader := &frameReader{connection: &connection{streams: map[uint32]*Stream{}, renewalStreamCount: 1}}
		for streamID := range uint32(1 + incompleteCount) {
			reader.streams[streamID] = &Stream{}
		}
		reader.pause.callCounts[pauseOpen], reader.requestWindows.cancellations.wasRateHigh = incompleteCount, wasRateHigh
		reader.updateStreamLimit(&Stream{metadata: map[string][]string{"user-agent": {"grpc-go/1"}}})
		require.Equal(t, expectedCount, reader.streamLimit.streamCount, "wasRateHigh is %v", wasRateHigh)
	}
}
