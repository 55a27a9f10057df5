package rpc

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestStatusFollowsATruncatedMessage(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		assert.False(t, stream.NeedsPadding())
		stream.BeginMessage(100)
		assert.NoError(t, stream.WritePiece([][]byte{make([]byte, 10)}, nil, nil))
		stream.TruncateMessage()
		return status.Error(codes.OutOfRange, "compacted")
	})
	client := newUnreadClient(t, server.dialTCP(t))
	client.openStream()
	dataBytes, trailers := client.readCall()
	require.Equal(t, messageHeaderBytes+10, dataBytes)
	require.Contains(t, trailers, hpack.HeaderField{Name: "grpc-message", Value: "compacted"})
}

// readCall reads the response of the only call of a client from newUnreadClient.
func (c *rawClient) readCall() (dataBytes int, trailers []hpack.HeaderField) {
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch frame := frame.(type) {
		case *http2.DataFrame:
			dataBytes += len(frame.Data())
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				return dataBytes, frame.Fields
			}
		}
	}
}
