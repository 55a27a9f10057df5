package watch

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

// Every watcher reads all that it can between two loads, as when the disk is the bottleneck.
func TestValueLoaderMergesWatchersFromLowestRevision(t *testing.T) {
	t.Parallel()
	const revisionCount, valueBytes, watcherCount = 2000, 1000, 20
	f := newFixture(t, Options{})
	f.putKeys("key/", revisionCount, valueBytes)
	end, metrics, pacer := mvcc.Sequence{Revision: revisionCount + 2}, newMetrics(nil), budget.NewPacer(1)
	events := newEventCache(f.Store, pacer, metrics, 64<<20, end)
	block := events.newBlockLocked(mvcc.Sequence{Revision: 2})
	var err error
	block.blockContents, err = block.readEvents(f.Store, end)
	events.finishLoad(block, err)
	// The cache holds a tenth of the values.
	loader := newValueLoader(events, newValueCache(f.Store, pacer, metrics, revisionCount*valueBytes/10), 16*valueBytes)

	positions := map[*watcher]int{}
	for i := range watcherCount {
		s := new(stream)
		s.wakeupCount.Store(1) // No sender starts.
		positions[&watcher{stream: s, group: &watcherGroup{}}] = i * revisionCount / watcherCount
	}
	for len(positions) > 0 {
		for w, index := range positions {
			for ; index < revisionCount && !w.awaitsValues.Load(); index++ {
				b := &batch{events: block.events[index : index+1], isFull: true}
				b.next, b.isCatchUp = mvcc.Sequence{Revision: b.events[0].Version.Sequence.Revision + 1}, true
				if err := loader.requestMissingValues(w, b, end.GetPredecessor()); err != nil {
					require.ErrorIs(t, err, errValuesRequested)
					break
				}
				require.NotNil(t, loader.values.findEntryLocked(b.events[0].Version.Sequence), "event %d", index)
			}
			if positions[w] = index; index == revisionCount {
				delete(positions, w)
			}
		}
		loader.serveRequest(t.Context(), 0)
	}
	require.EqualValues(t, revisionCount, testutil.ToFloat64(metrics.loadedValues))
}

func TestWatchersThatAwaitValuesBlockNobodyAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CacheSizeBytes: 4 << 20})
	// The metadata stays cached, and the first values do not.
	f.putKeys("old/", 1000, 10<<10)
	f.waitForPublication()
	require.NoError(t, f.startWatch(newPrefixRequest("old/", 1)).receiveAll())

	releaseWorker := f.occupyCatchUpWorker()
	c := f.startWatch(newPrefixRequest("old/", 1))
	c.createWatch(newPrefixRequest("old/", 2))
	c.createWatch(newPrefixRequest("old/", 3))
	c.createWatch(newPrefixRequest("new/", 0))
	f.Apply(newPut("new/a", "1"))
	require.NoError(t, c.receiveOne())
	require.Equal(t, f.getRevision(), c.watches[3].deliveredRevision)
	require.NoError(t, c.cancelWatches(func(request *pb.WatchCreateRequest) bool { return request.StartRevision%2 == 1 }))

	releaseWorker()
	require.NoError(t, c.receiveAll())
}

func TestDelayedCurrentWatcherDoesNotWaitForCatchUp(t *testing.T) {
	t.Parallel()
	const keyCount = 3000
	f := newFixture(t, Options{CacheSizeBytes: 1 << 20, BatchSizeBytes: 8 << 10, Pacer: budget.NewPacer(2), MonitorInterval: time.Hour})
	f.putKeys("old/", keyCount, 500)
	f.putKeys("live/", keyCount, 500)
	f.waitForPublication()
	request := newPrefixRequest("live/", 0)
	request.PrevKv = true
	live := f.startWatch(request)

	// The value loader waits for the disk on behalf of a watcher that catches up.
	f.oldValuesMutex.Lock()
	unblockDisk := sync.OnceFunc(f.oldValuesMutex.Unlock)
	defer unblockDisk()
	old := f.startWatch(newPrefixRequest("old/", 1))
	waitUntil(t, func() bool { return f.prefetchedCount.Load() > 0 })

	// The client reads nothing until its events have left the ring.
	f.putKeys("live/", keyCount, 500)
	f.waitForPublication()
	require.NoError(t, live.receiveAll())
	require.Greater(t, f.prefetchedCount.Load(), int64(keyCount/2), "previous values are read ahead")
	unblockDisk()
	require.NoError(t, old.receiveAll())
}

func TestLoadersPreferLiveRequestsThenTheLowestSequence(t *testing.T) {
	old, newer := loadRequest{sequence: mvcc.Sequence{Revision: 2}, ordinal: 3}, loadRequest{sequence: mvcc.Sequence{Revision: 5}, ordinal: 1}
	live := loadRequest{sequence: mvcc.Sequence{Revision: 9}, isLive: true, ordinal: 2}
	require.True(t, live.isPreferredTo(old, 0))
	require.False(t, old.isPreferredTo(live, 0))
	require.True(t, old.isPreferredTo(newer, 0))
	require.True(t, newer.isPreferredTo(live, oldestRequestPeriod-1))
}
