package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderYieldsAfterLargeDiscardedFrames(t *testing.T) {
	// The first three bytes are the length of the payload.
	reader := &frameReader{connection: &connection{}, header: frameHeader{0, maxDiscardedBytes / 2 >> 8, 0}}
	for range 2 {
		reader.header.setStreamID(ignoredStreamID)
		require.False(t, reader.shouldYield())
		reader.header.setStreamID(1)
		require.False(t, reader.shouldYield())
		reader.header.setStreamID(ignoredStreamID)
		require.True(t, reader.shouldYield())
	}
}
