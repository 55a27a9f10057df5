package rpc

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// openStreamInFrames opens a call with one further field, in frames of frameBytes.
func (c *rawClient) openStreamInFrames(field hpack.HeaderField, frameBytes int) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", methodName, "content-type", "application/grpc", field.Name, field.Value}
	for field := range slices.Chunk(fields, 2) {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextStreamID, BlockFragment: block.Next(frameBytes), EndHeaders: block.Len() == 0}))
	for block.Len() > 0 {
		require.NoError(c.t, c.WriteContinuation(c.nextStreamID, block.Len() <= frameBytes, block.Next(frameBytes)))
	}
	c.nextStreamID += 2
}

// skipToReset reads up to the frame that follows the status of a call. A Framer would keep its own buffers.
func skipToReset(t *testing.T, reader io.Reader) {
	for isReset := false; !isReset; {
		header, err := http2.ReadFrameHeader(reader)
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, reader, int64(header.Length))
		require.NoError(t, err)
		isReset = header.Type == http2.FrameRSTStream
	}
}

func TestBuffersOfLargeHeadersAreCharged(t *testing.T) {
	const connectionCount, coveredBytes = 50, 5 << 10
	value := strings.Repeat("\xff", 7500)
	for _, test := range []struct {
		name, fieldName string
		frameBytes      int
	}{
		{"large frame", "large", maxFramePayloadBytes},
		{"continuation", "large", 1000},
		{"error that quotes the request", "invalid-bin", maxFramePayloadBytes},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := startServer(t, func(*Stream) error { return nil })
			sockets := map[*rawClient]io.ReadWriter{}
			for range connectionCount {
				socket := server.dialTCP(t)
				sockets[newUnreadClient(t, socket)] = socket
			}
			measureUnchargedBytes := func(value string) int64 {
				for client, socket := range sockets {
					client.Framer = http2.NewFramer(socket, nil)
					client.openStreamInFrames(hpack.HeaderField{Name: test.fieldName, Value: value}, test.frameBytes)
					client.Framer = nil
					skipToReset(t, socket)
				}
				// The second collection empties the pools of buffers.
				runtime.GC()
				runtime.GC()
				var statistics runtime.MemStats
				runtime.ReadMemStats(&statistics)
				return (int64(statistics.HeapAlloc) - server.plan.Connections.GetUsedBytes()) / connectionCount
			}
			initialBytes := measureUnchargedBytes("")
			require.LessOrEqual(t, measureUnchargedBytes(value)-initialBytes, int64(coveredBytes))
		})
	}
}

func TestConnectionWithoutMemoryForItsHeadersIsClosed(t *testing.T) {
	server := startServer(t, func(*Stream) error { return nil })
	socket := server.dialTCP(t)
	client := newUnreadClient(t, socket)
	client.openStream()
	skipToReset(t, socket)
	exhaustPool(t, server.plan.WriteBuffers)
	client.openStream()
	skipToReset(t, socket)

	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: client.nextStreamID}))
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 0 })
	require.Zero(t, server.plan.Connections.GetUsedBytes())
}
