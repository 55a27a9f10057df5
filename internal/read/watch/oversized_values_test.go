package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
)

// requireOversizedValuesAreLoadedOnce gives each stream its own value above the cache's size. The clients read one piece in turn.
func requireOversizedValuesAreLoadedOnce(t *testing.T, streamCount int) {
	const pieceBytes, pieceCount = 64 << 10, 16
	// The long MonitorInterval prevents the spill that follows a stall.
	f := newFixture(t, Options{Cache: budget.NewFixedCache(256 << 10), BatchSizeBytes: pieceBytes, MonitorInterval: time.Hour})
	f.putKeys("large/", streamCount, pieceCount*pieceBytes)
	streams := make([]*testStream, streamCount)
	// The cache always keeps its newest block.
	f.putKeys("small/", 1, 1)
	waitUntil(t, func() bool { return int64(f.hub.getPublishedRevision()) == f.getRevision() })
	for index := range streams {
		streams[index] = f.openStream()
		streams[index].createWatch(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "large/%06d", index), StartRevision: 1})
		waitUntil(t, streams[index].isSenderBlocked)
	}
	for range pieceCount {
		for _, stream := range streams {
			piece, err := stream.takePiece()
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(piece.data), pieceBytes)
			piece.release()
			// Only the last piece is too small to block the sender.
			waitUntil(t, func() bool {
				return stream.isSenderBlocked() || stream.getQueuedPieceCount() > 0 && stream.IsWritable()
			})
		}
	}
	require.Equal(t, streamCount, int(f.getCounter("levee_watch_loaded_values_total")), "values were loaded repeatedly")
}

func TestWatchLoadsAnOversizedValueOnce(t *testing.T) {
	t.Parallel()
	requireOversizedValuesAreLoadedOnce(t, 1)
}

func TestWatchesOfDifferentOversizedValuesLoadEachOnce(t *testing.T) {
	t.Parallel()
	requireOversizedValuesAreLoadedOnce(t, 2)
}
