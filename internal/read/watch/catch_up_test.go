package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

// ageHistory makes the delivery of all earlier events catch-up. It requires a MonitorInterval that outlasts the test.
func (f *fixture) ageHistory() {
	f.waitForPublication()
	f.hub.recentRevision.Store(f.getRevision() + 1)
}

// https://github.com/etcd-io/etcd/issues/22264
func TestCatchUpReadsBacklogOnceAndBlocksNobody(t *testing.T) {
	t.Parallel()
	const revisionCount = 3000
	f := newFixture(t, Options{Cache: budget.NewFixedCache(512 << 10), MonitorInterval: time.Hour})
	f.putKeys("old/", revisionCount, 20)
	f.ageHistory()

	// Catch-up cannot proceed while the only worker is occupied.
	releaseWorker := f.occupyCatchUpWorker()
	c := f.startWatch(newPrefixRequest("old/", 1))
	c.createWatch(newPrefixRequest("new/", 0))
	f.Apply(newPut("new/a", "1"))
	require.NoError(t, c.receiveOne())
	require.Equal(t, f.getRevision(), c.watches[1].deliveredRevision)
	releaseWorker()

	require.NoError(t, c.receiveAll())
	require.EqualValues(t, revisionCount, f.getCounter("levee_watch_loaded_events_total"))
	require.EqualValues(t, revisionCount+1, f.getCounter("levee_watch_loaded_values_total"))
}

func TestCatchUpPrefetchesEachValueOnce(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, batchBytes = 3000, 500, 4 << 10
	for valuesPerEvent, includesPrevious := range map[int64]bool{1: false, 2: true} {
		f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), BatchSizeBytes: batchBytes, MonitorInterval: time.Hour})
		f.putKeys("key/", keyCount, valueBytes)
		f.Flush()
		request := newPrefixRequest("key/", f.getRevision()+1)
		request.PrevKv = includesPrevious
		f.putKeys("key/", keyCount, valueBytes)
		f.ageHistory()

		require.NoError(t, f.startWatch(request).receiveAll())
		require.EqualValues(t, valuesPerEvent*keyCount, f.getCounter("levee_watch_loaded_values_total"))
		require.Greater(t, f.prefetchedCount.Load(), valuesPerEvent*keyCount/2)
		require.LessOrEqual(t, f.prefetchedCount.Load(), valuesPerEvent*keyCount)
	}
}

// With keys this long, the cache holds only a few blocks.
func TestLoaderKeepsTheRequestedBlockUntilItsStreamsAreWoken(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(768 << 10), MonitorInterval: time.Hour})
	f.putKeys(strings.Repeat("k", 56<<10), 32, 10)
	f.putKeys("key/", 1, 10)
	f.ageHistory()
	releaseWorker := f.occupyCatchUpWorker()
	var checkers []*historyChecker
	for range 128 {
		checkers = append(checkers, f.startWatch(newPrefixRequest("key/", 1)))
	}
	releaseWorker()
	for _, c := range checkers {
		require.NoError(t, c.receiveAll())
	}
}

func TestNarrowWatchersShareCatchUp(t *testing.T) {
	t.Parallel()
	const revisionCount, streamCount, watchersPerStream = 6000, 40, 25
	// The cache holds about a sixth of the history.
	f := newFixture(t, Options{Cache: budget.NewFixedCache(768 << 10), MonitorInterval: time.Hour})
	f.putKeys("key/", revisionCount, 10)
	f.ageHistory()
	releaseWorker := f.occupyCatchUpWorker()
	random := rand.New(rand.NewPCG(1, 1))
	var checkers []*historyChecker
	for range streamCount {
		c := newHistoryChecker(f, f.openStream())
		for range watchersPerStream {
			c.createWatch(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "key/%06d", random.IntN(revisionCount)), StartRevision: 1 + random.Int64N(revisionCount/2)})
		}
		checkers = append(checkers, c)
	}
	releaseWorker()
	var clients sync.WaitGroup
	for _, c := range checkers {
		clients.Go(func() { assert.NoError(t, c.receiveAll()) })
	}
	clients.Wait()
	// Private scans would read the history 750 times, and one scan per stream 40 times.
	require.Less(t, f.getCounter("levee_watch_loaded_events_total")/revisionCount, float64(streamCount)/4)
}

func TestValuesAreReadOnceAndOnlyWhenNeeded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Hour})
	f.putKeys("watched/", 100, 50)
	f.ageHistory()
	checkers := make([]*historyChecker, 20)
	for i := range checkers {
		checkers[i] = f.startWatch(newPrefixRequest("watched/", 0))
	}
	f.putKeys("watched/", 100, 50)
	f.putKeys("other/", 100, 50)
	for _, c := range checkers {
		require.NoError(t, c.receiveAll())
	}
	require.EqualValues(t, 100, f.getCounter("levee_watch_loaded_values_total"))

	request := newPrefixRequest("watched/", 102)
	request.PrevKv = true
	require.NoError(t, f.startWatch(request).receiveAll())
	require.EqualValues(t, 200, f.getCounter("levee_watch_loaded_values_total"))
}

func TestWatchersThatAwaitValuesBlockNobodyAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(4 << 20), MonitorInterval: time.Hour})
	f.putKeys("old/", 1000, 10<<10)
	f.ageHistory()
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
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), BatchSizeBytes: 8 << 10, Scheduler: admission.NewScheduler(2), MonitorInterval: time.Hour})
	f.putKeys("old/", keyCount, 500)
	f.putKeys("live/", keyCount, 500)
	f.ageHistory()
	request := newPrefixRequest("live/", 0)
	request.PrevKv = true
	live := f.startWatch(request)

	// The loader waits for the disk on behalf of a watcher that catches up.
	f.oldValuesMutex.Lock()
	unblockDisk := sync.OnceFunc(f.oldValuesMutex.Unlock)
	defer unblockDisk()
	old := f.startWatch(newPrefixRequest("old/", 1))
	waitUntil(t, func() bool { return f.prefetchedCount.Load() > 0 })

	// The client reads nothing until its events have left the cache.
	f.putKeys("live/", keyCount, 500)
	f.ageHistory()
	require.NoError(t, live.receiveAll())
	require.Greater(t, f.prefetchedCount.Load(), int64(keyCount/2), "previous values are read ahead")
	unblockDisk()
	require.NoError(t, old.receiveAll())
}
