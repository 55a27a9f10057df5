package rpc

import (
	"io"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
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

func TestFramesBehindABlockedWriterAreChargedOrUnread(t *testing.T) {
	const roundCount = 4000
	for name, writeFrames := range map[string]func(client *rawClient){
		"canceled calls":   func(client *rawClient) { _ = client.WriteRSTStream(client.openStream(), http2.ErrCodeCancel) },
		"invalid metadata": func(client *rawClient) { client.openStream("key-bin", strings.Repeat("!", 100)) },
		"reused stream ID": func(client *rawClient) { client.nextStreamID = 1; client.openStream() },
		"settings":         func(client *rawClient) { _ = client.WriteSettings() },
		"window updates":   func(client *rawClient) { _ = client.WriteWindowUpdate(0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, func(stream *Stream) error {
				if stream.id == 1 {
					return writeValue(stream, make([]byte, 64<<10), 10_000, nil)
				}
				return waitForEnd(stream)
			})
			socket := server.dialTCP(t)
			client := newUnreadClient(t, detachedWriter{socket})
			require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
			require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
			client.openStream()
			waitUntil(t, func() bool { return len(server.server.getConnections()) == 1 })
			accepted := server.server.getConnections()[0]
			// waitUntilConstant returns when count has not changed in two whole sweep intervals.
			waitUntilConstant := func(getCount func() int64) {
				var count, sweepCount int64
				waitUntil(t, func() bool {
					if current := getCount(); current != count || count == 0 {
						count, sweepCount = current, server.server.sweepCount.Load()
					}
					return server.server.sweepCount.Load() > sweepCount+2
				})
			}
			waitUntil(t, accepted.socketWriter.IsWaiting)
			waitUntilConstant(accepted.socketWriter.GetWrittenBytes)

			var isSent atomic.Bool
			go func() {
				for range roundCount {
					writeFrames(client)
					runtime.Gosched()
				}
				isSent.Store(true)
			}()
			waitUntil(t, func() bool { return accepted.readFrameCount.Load() > 4 })
			waitUntilConstant(func() int64 { return int64(accepted.readFrameCount.Load()) })
			require.Less(t, accepted.readFrameCount.Load(), uint64(roundCount/4))

			go func() { _, _ = io.Copy(io.Discard, socket) }()
			waitUntil(t, func() bool {
				return isSent.Load() && (accepted.readFrameCount.Load() >= roundCount || name == "reused stream ID")
			})
		})
	}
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
