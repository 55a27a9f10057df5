package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestResetInsideAMessageKeepsTheConnection(t *testing.T) {
	streams := make(chan *Stream, 1)
	server := startServer(t, func(stream *Stream) error {
		stream.BeginMessage(100)
		if err := stream.WritePiece([][]byte{make([]byte, 50)}, nil, nil); err != nil {
			return err
		}
		streams <- stream
		<-stream.Context().Done()
		return stream.WritePiece([][]byte{make([]byte, 50)}, nil, nil)
	})
	client := server.dialRaw(t)
	streamID := client.openStream()
	accepted := (<-streams).connection
	require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == 0 })
	accepted.mutex.Lock()
	defer accepted.mutex.Unlock()
	require.False(t, accepted.isClosed)
}
