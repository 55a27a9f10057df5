package watch

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestReleasedPiecesAreFreedByTheNextCollection(t *testing.T) {
	var pool piecePool
	var pieces []*piece
	var buffers []weak.Pointer[byte]
	for shift := minBufferShift; shift <= maxBufferShift; shift++ {
		for range 8 {
			allocated := pool.allocatePiece(1<<shift, nil)
			pieces, buffers = append(pieces, allocated), append(buffers, weak.Make(&allocated.data[0]))
		}
	}
	for _, allocated := range pieces {
		allocated.release()
	}
	clear(pieces)
	runtime.GC()

	liveCount := 0
	for _, buffer := range buffers {
		if buffer.Value() != nil {
			liveCount++
		}
	}
	require.Zero(t, liveCount, "buffers without a reservation that survived a collection, of %d", len(buffers))
	require.Len(t, pool.allocatePiece(1<<maxBufferShift, nil).data, 1<<maxBufferShift)
}
