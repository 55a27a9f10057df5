package rpc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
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
	for header := (frameHeader{}); header.getType() != http2.FrameRSTStream; {
		_, err := io.ReadFull(reader, header[:])
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, reader, int64(header.getPayloadBytes()))
		require.NoError(t, err)
	}
}

func TestBuffersOfLargeHeadersAreCharged(t *testing.T) {
	const connectionCount, coveredBytes = 50, (1 + sentHeaderMemoryFactor) * coveredFrameBytes
	value := strings.Repeat("\xff", 7500)
	for _, test := range []struct {
		name, fieldName string
		frameBytes      int
	}{
		{"large frame", "large", maxReceivedFrameBytes},
		{"continuation", "large", 1000},
		{"error that quotes the request", "invalid-bin", maxReceivedFrameBytes},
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
	pool := server.plan.Connections
	reservation, isReserved := pool.TryReserve(0, pool.GetAvailableBytes())
	require.True(t, isReserved)
	client.openStream()
	skipToReset(t, socket)

	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: client.nextStreamID}))
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 0 })
	reservation.Release()
	require.Zero(t, pool.GetUsedBytes())
}

func TestClientWithinTheAdvertisedTableSizeIsNotCharged(t *testing.T) {
	var block bytes.Buffer
	encoder, table := hpack.NewEncoder(&block), headerTable{limitBytes: defaultHeaderTableBytes}
	encoder.SetMaxDynamicTableSizeLimit(headerTableBytes)
	for index := range 1000 {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: strconv.Itoa(index) + strings.Repeat("?", index%300)}))
		require.Zero(t, table.addFrame(&frameHeader{3: byte(http2.FrameHeaders)}, block.Next(block.Len())).getUncoveredBytes())
	}
}

func TestHeaderTableAcceptsInvalidBlocks(t *testing.T) {
	random, table := rand.NewChaCha8([32]byte{}), headerTable{limitBytes: defaultHeaderTableBytes}
	for index := range 20_000 {
		block := make([]byte, index%40)
		_, _ = random.Read(block) // It cannot fail.
		block = slices.Insert(block, len(block)/2, bytes.Repeat([]byte{0xff}, index%13)...)
		usage := table.addFrame(&frameHeader{3: byte(http2.FrameHeaders), 4: byte(random.Uint64())}, block)
		require.True(t, usage.tableBytes >= 0 && usage.tableBytes <= defaultHeaderTableBytes, "block %x gives %d bytes", block, usage.tableBytes)
	}
}
