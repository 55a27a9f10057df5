package rpc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2/grpccall"
	"levee.example/levee/internal/tools/expectedfailure"
)

// openProxiedStream returns the window that a proxy's first stream has caused.
func (c *rawClient) openProxiedStream() (streamID uint32, windowBytes int) {
	require.NoError(c.t, c.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}))
	c.readUntilAcknowledgement()
	streamID = c.openStream("user-agent", "grpc-go/1")
	windowSizes := c.readWindowSettings()
	require.Len(c.t, windowSizes, 1)
	return streamID, int(windowSizes[0])
}

// HAProxy can deadlock if a request waits for a WINDOW_UPDATE frame.
func TestProxiedRequestNeedsNoWindowUpdateAndIsCharged(t *testing.T) {
	t.Parallel()
	server := startServer(t, waitForEnd)
	client, pool := server.dialUnread(t), server.plan.Writes.Streams
	streamID, windowBytes := client.openProxiedStream()
	require.GreaterOrEqual(t, windowBytes, maxMessageBytes+grpccall.MessagePrefixBytes)

	const sentBytes = 4 * defaultWindowBytes
	for frame := range slices.Chunk(make([]byte, sentBytes), maxFramePayloadBytes) {
		require.NoError(t, client.WriteData(streamID, false, frame))
	}
	waitUntil(t, func() bool {
		return pool.GetUsedBytes()+server.plan.Writes.PausedInput.GetUsedBytes() >= sentBytes
	})
}

// nghttpx sends no SETTINGS_ENABLE_PUSH.
func TestProxyIsRecognizedByItsHeaders(t *testing.T) {
	t.Parallel()
	server := startServer(t, waitForEnd)
	for header, isProxied := range map[string]bool{"via": true, "x-forwarded-proto": true, "x-forwarded-for": false} {
		for _, userAgent := range []string{"grpc-go/1", "grpc-python/1"} {
			client := server.dialUnread(t)
			require.NoError(t, client.WriteSettings())
			client.readUntilAcknowledgement()
			client.openStream("user-agent", userAgent, header, "value")
			require.Equal(t, isProxied, slices.ContainsFunc(client.readWindowSettings(), func(windowBytes uint32) bool {
				return windowBytes >= maxMessageBytes+grpccall.MessagePrefixBytes
			}), "header %s, userAgent %s", header, userAgent)
		}
	}
}

func TestProxiedRequestsBeyondTheirMemoryAreRefused(t *testing.T) {
	t.Parallel()
	server := startServer(t, waitForEnd)
	client, pools := server.dialUnread(t), server.plan.Writes
	streamID, windowBytes := client.openProxiedStream()
	limitBytes := pools.Streams.GetLimitBytes() + pools.PausedInput.GetLimitBytes()
	for sentBytes := 0; int64(sentBytes) <= limitBytes; sentBytes += windowBytes {
		for frame := range slices.Chunk(make([]byte, windowBytes), maxFramePayloadBytes) {
			require.NoError(t, client.WriteData(streamID, false, frame))
		}
		streamID = client.openStream("user-agent", "grpc-go/1")
	}
	for {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if reset, isReset := frame.(*http2.RSTStreamFrame); isReset {
			require.NotEqual(t, http2.ErrCodeFlowControl, reset.ErrCode)
			return
		} else if _, isStatus := frame.(*http2.HeadersFrame); isStatus {
			return
		}
	}
}

// These libraries send SETTINGS_ENABLE_PUSH without a proxy too, and a direct burst must wait in its client.
func TestProxiedRequestOfAnotherLibraryNeedsNoWindowUpdate(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the request must wait for credit", func(t *testing.T) {
		client := startServer(t, waitForEnd).dialUnread(t)
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}))
		client.readUntilAcknowledgement()
		client.openStream("user-agent", "grpc-python/1")
		require.NotEmpty(t, client.readWindowSettings(), "the request must wait for credit")
	})
}
