package rpc

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// Erlang's gun 1.3 applies SETTINGS_INITIAL_WINDOW_SIZE only to new streams.
func TestStreamThatKeepsItsLoweredWindowIsExtendedAfterTheBurst(t *testing.T) {
	for _, kind := range []MethodKind{Unary, Bidirectional} {
		server := startServerOfKind(t, kind, nil, echoMessage)
		socket := server.dialTCP(t)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		client := newUnreadClient(t, socket)
		readUntil := func(isExpected func(http2.Frame) bool) {
			for {
				frame, err := client.ReadFrame()
				require.NoError(t, err)
				if isExpected(frame) {
					return
				}
			}
		}
		exchangePing := func() {
			require.NoError(t, client.WritePing(false, [8]byte{}))
			readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FramePing })
		}
		exchangePing()
		loweredBytes, endBurst := lowerWindows(t, server)
		streamID := client.openStream()
		exchangePing()
		endBurst()

		requestPrefix := make([]byte, loweredBytes)
		binary.BigEndian.PutUint32(requestPrefix[1:], 30_000)
		require.NoError(t, client.WriteData(streamID, false, requestPrefix))
		readUntil(func(frame http2.Frame) bool {
			update, isUpdate := frame.(*http2.WindowUpdateFrame)
			return isUpdate && update.StreamID == streamID && update.Increment == windowExtensionBytes
		})
	}
}
