package watch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// The cache holds a few segments, so they are evicted and recycled while blocked streams refer to others.
func TestWatchersOfOneRangeAtDifferentPositionsGetEveryEvent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), BatchSizeBytes: 16 << 10})
	random := rand.New(rand.NewPCG(1, 0))
	var clients []*historyChecker
	for index := range 12 {
		request := newPrefixRequest("key/", 1+random.Int64N(f.getRevision()))
		request.PrevKv = random.IntN(3) == 0
		stream := newTestStream(t, f.hub)
		stream.encoding, stream.hasSlowPath = compress.Masked, index%2 == 0
		clients = append(clients, newHistoryChecker(f, stream.startServing(f.hub)))
		clients[index].createWatch(request)
		for range 4 {
			f.putKeys("key/", random.IntN(30), random.IntN(3000))
			f.putKeys("other/", random.IntN(5), 10)
			f.Apply(newPut("key/a", fmt.Sprintf("%8000d", index)), newPut("other", "2"), newDeleteRange("key/0", fmt.Sprintf("key/%06d", random.IntN(8))))
			require.NoError(t, clients[random.IntN(len(clients))].receiveAll())
		}
	}
	for _, c := range clients {
		require.NoError(t, c.receiveAll())
	}
}

func TestSharedBatchesOfOneRangeReferToTheSameMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	c := f.startWatch(newPrefixRequest("key/", 0))
	f.putKeys("key/", 20, 1000)
	require.NoError(t, c.receiveAll())

	var whole, suffix history.SharedBatch
	var scratch history.Batch
	query := history.Query{Keys: &mvcc.KeyRange{Start: []byte("key/"), End: []byte("key0")}, From: mvcc.Sequence{Revision: 2}, Last: mvcc.AtRevision(21)}
	f.hub.history.ReadSharedRevisions(&whole, &scratch, query, defaultBatchSizeBytes)
	defer whole.Release()
	query.From.Revision = 12
	f.hub.history.ReadSharedRevisions(&suffix, &scratch, query, defaultBatchSizeBytes)
	defer suffix.Release()

	require.Equal(t, []int{20, 10}, []int{whole.EventCount, suffix.EventCount})
	require.Len(t, bytes.Join(suffix.Buffers, nil), suffix.SizeBytes)
	require.Same(t, &whole.Buffers[0][whole.SizeBytes-suffix.SizeBytes], &suffix.Buffers[0][0])
}
