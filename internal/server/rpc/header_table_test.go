package rpc

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	transports "levee.example/levee/internal/server/http2"
)

// fillHeaderTable opens a call that sets the size of the server's HPACK table, and fills it with short fields.
func (c *rawClient) fillHeaderTable(sizeBytes uint32) {
	const fieldOverheadBytes = 32
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(sizeBytes)
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", methodName, "content-type", "application/grpc"}
	for index := range int(sizeBytes / fieldOverheadBytes) {
		fields = append(fields, strconv.Itoa(index), "")
	}
	for field := range slices.Chunk(fields, 2) {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextStreamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	c.nextStreamID += 2
}

func TestHeaderTableAboveTheAdvertisedSizeIsCharged(t *testing.T) {
	const connectionCount, advertisedTableBytes, defaultTableBytes, noiseBytes = 200, 1 << 10, 4 << 10, 1 << 10
	const failure = "bytes of each connection are not charged"
	calls := make(chan struct{})
	server := startServer(t, func(*Stream) error {
		calls <- struct{}{}
		return nil
	})
	var clients []*rawClient
	for range connectionCount {
		clients = append(clients, server.dialRaw(t))
	}
	measureUnchargedBytes := func(tableBytes uint32) int64 {
		for _, client := range clients {
			client.fillHeaderTable(tableBytes)
			<-calls
		}
		// The second collection empties the pools of buffers.
		runtime.GC()
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return (int64(statistics.HeapAlloc) - server.plan.Connections.GetUsedBytes()) / connectionCount
	}
	initialBytes := measureUnchargedBytes(advertisedTableBytes)
	// These clients never acknowledge the advertised size, so their connections hold a charge for the default one from the start.
	advanceBytes := server.plan.Connections.GetUsedBytes()/connectionCount - idleSocketBytes - transports.ConnectionBytes
	addedBytes := measureUnchargedBytes(defaultTableBytes) - initialBytes - advanceBytes
	require.LessOrEqual(t, addedBytes, int64(noiseBytes), "%d %s", addedBytes, failure)
}
