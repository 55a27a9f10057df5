package watch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/mvcc/mvcctest"
)

func newPrefixRequest(prefix string, startRevision int64) *pb.WatchCreateRequest {
	end := []byte(prefix)
	end[len(end)-1]++
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: end, StartRevision: startRevision}
}

// startWatch opens a stream with one watch.
func (f *fixture) startWatch(request *pb.WatchCreateRequest) *historyChecker {
	c := newHistoryChecker(f, f.openStream())
	c.createWatch(request)
	return c
}

func (f *fixture) waitForPublication() {
	waitUntil(f.t, func() bool { return int64(f.hub.getPublishedRevision()) == f.getRevision() })
}

func (f *fixture) getEvictionCount(reason evictionReason) float64 {
	return testutil.ToFloat64(f.hub.metrics.evictions.WithLabelValues(string(reason)))
}

// receiveEviction checks every remaining response, and then the eviction.
func (c *historyChecker) receiveEviction() *EvictionError {
	err := c.receiveUntil(func() bool { return false })
	require.NotErrorIs(c.fixture.t, err, errTruncatedMessage)
	var eviction *EvictionError
	require.ErrorAs(c.fixture.t, err, &eviction)
	require.NoError(c.fixture.t, c.checkEviction(eviction))
	return eviction
}

// https://github.com/etcd-io/etcd/issues/22264
func TestCatchUpReadsBacklogOnceAndBlocksNobody(t *testing.T) {
	t.Parallel()
	const revisionCount = 3000
	f := newFixture(t, Options{CacheSizeBytes: 512 << 10})
	f.putKeys("old/", revisionCount, 20)
	f.waitForPublication()

	// Catch-up cannot proceed while the only worker is occupied.
	releaseWorker := f.occupyCatchUpWorker()
	c := f.startWatch(newPrefixRequest("old/", 1))
	c.createWatch(newPrefixRequest("new/", 0))
	f.Apply(newPut("new/a", "1"))
	require.NoError(t, c.receiveOne())
	require.Equal(t, f.getRevision(), c.watches[1].deliveredRevision)
	releaseWorker()

	require.NoError(t, c.receiveAll())
	require.EqualValues(t, revisionCount, testutil.ToFloat64(f.hub.metrics.loadedEvents))
	require.EqualValues(t, revisionCount+1, testutil.ToFloat64(f.hub.metrics.loadedValues))
}

func TestOnlyOldEventsReserveTheNetworkLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Hour})
	// A reservation after a pause requests a probe.
	var isLinkReserved atomic.Bool
	go func() {
		select {
		case <-f.hub.options.Pacer.GetLinkProbeRequests():
			isLinkReserved.Store(true)
		case <-t.Context().Done():
		}
	}()
	f.putKeys("key/", 100, catchUpStepBytes/25)
	f.waitForPublication()
	require.NoError(t, f.startWatch(newPrefixRequest("key/", 1)).receiveAll())
	require.False(t, isLinkReserved.Load())

	f.hub.catchUpRevision.Store(f.getRevision())
	waitUntil(t, func() bool {
		return assert.NoError(t, f.startWatch(newPrefixRequest("key/", 1)).receiveAll()) && isLinkReserved.Load()
	})
}

func TestCatchUpPrefetchesEachValueOnce(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, batchBytes = 3000, 500, 4 << 10
	for valuesPerEvent, includesPrevious := range map[int64]bool{1: false, 2: true} {
		f := newFixture(t, Options{CacheSizeBytes: 1 << 20, BatchSizeBytes: batchBytes})
		f.putKeys("key/", keyCount, valueBytes)
		f.Flush()
		request := newPrefixRequest("key/", f.getRevision()+1)
		request.PrevKv = includesPrevious
		f.putKeys("key/", keyCount, valueBytes)
		f.waitForPublication()

		require.NoError(t, f.startWatch(request).receiveAll())
		require.EqualValues(t, valuesPerEvent*keyCount, testutil.ToFloat64(f.hub.metrics.loadedValues))
		// The sender itself reads the values of a batch that ends with a block.
		require.Greater(t, f.prefetchedCount.Load(), valuesPerEvent*keyCount/2)
		require.LessOrEqual(t, f.prefetchedCount.Load(), valuesPerEvent*keyCount)
	}
}

// The loader reads several blocks before it wakes many streams. With keys this long, the cache holds only four.
func TestLoaderKeepsTheRequestedBlockUntilItsStreamsAreWoken(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CacheSizeBytes: 768 << 10})
	f.putKeys(strings.Repeat("k", 56<<10), 4*maxBlocksPerVisit, 10)
	f.putKeys("key/", 1, 10)
	f.waitForPublication()
	releaseWorker := f.occupyCatchUpWorker()
	var checkers []*historyChecker
	for range 2 * maxUnreadStreamCount {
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
	f := newFixture(t, Options{CacheSizeBytes: 768 << 10})
	f.putKeys("key/", revisionCount, 10)
	f.waitForPublication()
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
	require.Less(t, testutil.ToFloat64(f.hub.metrics.loadedEvents)/revisionCount, float64(streamCount)/2)
}

func TestLoaderMergesScansFromLowestRevision(t *testing.T) {
	t.Parallel()
	const revisionCount, blockEventCount = 1000, 10
	f := newFixture(t, Options{})
	f.putKeys("key/", revisionCount, 10)
	end := mvcc.Sequence{Revision: revisionCount + 2}
	cache := newEventCache(f.Store, nil, newMetrics(nil), int64(minimumBlockCount*blockEventCount*blockBytesPerEvent), end)
	w := &watcher{group: &watcherGroup{}}
	positions := map[*stream]mvcc.Sequence{}
	for revision := mvcc.Revision(2); revision < revisionCount; revision += 7 {
		positions[new(stream)] = mvcc.Sequence{Revision: revision}
	}
	// Every stream reads all that it can between two loads.
	for len(positions) > 0 {
		for s := range positions {
			var err error
			for err == nil && positions[s] != end {
				var result visitResult
				result, err = cache.visitEvents(w, positions[s], end.GetPredecessor(), func(*mvcc.Event) bool { return true })
				positions[s] = result.next
			}
			if err == nil {
				delete(positions, s)
				continue
			}
			require.ErrorIs(t, err, errNotCached)
			cache.requestLoad(s, loadRequest{sequence: positions[s]})
		}
		if block, limit := cache.beginLoad(0); block != nil {
			var err error
			block.blockContents, err = block.readEvents(f.Store, limit)
			cache.finishLoad(block, err)
			require.LessOrEqual(t, cache.sizeBytes, cache.limitBytes)
		}
	}
	require.EqualValues(t, revisionCount, testutil.ToFloat64(cache.metrics.loadedEvents))
}

func TestValuesAreReadOnceAndOnlyWhenNeeded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.putKeys("watched/", 100, 50)
	f.waitForPublication()
	checkers := make([]*historyChecker, 20)
	for i := range checkers {
		checkers[i] = f.startWatch(newPrefixRequest("watched/", 0))
	}
	f.putKeys("watched/", 100, 50)
	f.putKeys("other/", 100, 50)
	for _, c := range checkers {
		require.NoError(t, c.receiveAll())
	}
	require.EqualValues(t, 100, testutil.ToFloat64(f.hub.metrics.loadedValues))

	request := newPrefixRequest("watched/", 102)
	request.PrevKv = true
	require.NoError(t, f.startWatch(request).receiveAll())
	require.EqualValues(t, 200, testutil.ToFloat64(f.hub.metrics.loadedValues))
}

// https://github.com/etcd-io/etcd/issues/17529
func TestCompactionWhileStreamIsBlocked(t *testing.T) {
	t.Parallel()
	const watcherCount = 800
	f := newFixture(t, Options{CacheSizeBytes: 64 << 10, MonitorInterval: time.Millisecond})
	c := newHistoryChecker(f, f.openStream())
	for range watcherCount {
		c.createWatch(newPrefixRequest("key/", 0))
	}
	f.putKeys("key/", 1000, 100)
	compactedRevision := f.getRevision()
	f.reclaim(compactedRevision)
	f.putKeys("key/", 10, 100)

	require.NoError(t, c.receiveAll())
	require.Len(t, c.compacted, watcherCount)
	for _, watch := range c.compacted {
		require.Equal(t, compactedRevision, watch.compactRevision)
	}
}

func TestCompactionAtNewestRevisionSparesCurrentWatcher(t *testing.T) {
	t.Parallel()
	// Nothing is cached, so every event and previous value comes from the store.
	// A watcher counts as current for 20 monitor intervals, which must outlast these reads on a loaded machine.
	f := newFixture(t, Options{CacheSizeBytes: 1, MonitorInterval: 2 * time.Second})
	request := newPrefixRequest("key/", 0)
	request.PrevKv = true
	c := f.startWatch(request)
	for range 3 {
		for range 3 {
			f.putKeys("key/", 20, 2000)
		}
		reclaimed := make(chan struct{})
		go func() {
			defer close(reclaimed)
			f.reclaim(f.getRevision())
		}()
		require.NoError(t, c.receiveAll())
		<-reclaimed
	}
	require.Empty(t, c.compacted)
}

// https://github.com/etcd-io/etcd/issues/15220
func TestProgressIsOrderedWithEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CacheSizeBytes: 256 << 10, BatchSizeBytes: 1 << 10})
	f.putKeys("key/", 2000, 20)
	c := f.startWatch(newPrefixRequest("key/", 2))
	var writer sync.WaitGroup
	writer.Go(func() { f.putKeys("key/", 2000, 20) })
	defer writer.Wait()
	random := rand.New(rand.NewPCG(1, 1))
	for c.watches[0].deliveredRevision < 3900 {
		if random.IntN(50) == 0 {
			require.NoError(t, c.resume())
		}
		// The request must not wait for this goroutine to read.
		go c.stream.sendProgressRequest()
		require.NoError(t, c.receiveOne())
	}
}

// https://github.com/etcd-io/etcd/issues/18089 and https://github.com/etcd-io/etcd/issues/10681
func TestWatchFromCompactionRevision(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]mvcctest.Operation{"delete": newDelete("key/a"), "overwrite": newPut("key/a", "2")} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{MonitorInterval: time.Millisecond})
			f.Apply(newPut("key/a", "1"))
			f.Apply(change)
			f.Apply(newPut("key/b", "3"))
			f.reclaim(3)

			s := f.openStream()
			s.createWatch(newPrefixRequest("key/", 3))
			require.EqualValues(t, 3, s.requireResponse().Events[0].Kv.ModRevision)

			// The previous value is compacted, which matters only to a watch of its key.
			s = f.openStream()
			s.createWatch(&pb.WatchCreateRequest{Key: []byte("key/a"), StartRevision: 3, PrevKv: true})
			s.requireNext(&pb.WatchResponse{
				Header: newTestHeader(0), Canceled: true, CompactRevision: 4,
				CancelReason: "mvcc: required revision has been compacted; last_delivered_revision=2",
			})
			s = f.openStream()
			s.createWatch(&pb.WatchCreateRequest{Key: []byte("key/b"), StartRevision: 3, PrevKv: true})
			require.EqualValues(t, 4, s.requireResponse().Events[0].Kv.ModRevision)

			s = f.openStream()
			s.createWatch(newPrefixRequest("key/", 2))
			s.requireNext(&pb.WatchResponse{
				Header: newTestHeader(0), Canceled: true, CompactRevision: 3,
				CancelReason: "mvcc: required revision has been compacted; last_delivered_revision=1",
			})
		})
	}
}

// The dispatcher can extend a cursor while its sender delivers the last event of a revision.
func TestCursorLeavesADeliveredRevision(t *testing.T) {
	t.Parallel()
	w := &watcher{stream: &stream{}}
	delivered, pending := mvcc.Sequence{Revision: 2}, mvcc.Sequence{Revision: 3}
	w.extendCursor(delivered, delivered)
	w.extendCursor(pending, pending)
	w.deliveredRevision = delivered.Revision
	w.advanceCursor(delivered.GetSuccessor())
	first, _ := w.getBacklog(pending.Revision)
	require.Equal(t, pending, first)
}

// The metadata of the events stays cached, but their previous values are gone.
func TestPreviousValueReclaimedDuringStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Millisecond})
	f.putKeys("key/", 300, 10<<10)
	request := newPrefixRequest("key/", 0)
	request.PrevKv = true
	c := f.startWatch(request)
	f.putKeys("key/", 300, 10)
	f.Flush()
	f.CompactPhysically(f.Put("other", "1"))
	require.NoError(t, c.receiveAll())
	require.Len(t, c.compacted, 1)
}

// https://github.com/etcd-io/etcd/issues/8411
func TestWatchAcrossSnapshotInstallation(t *testing.T) {
	t.Parallel()
	for _, compactedRevision := range []int64{0, 300} {
		t.Run(fmt.Sprint("compactedRevision=", compactedRevision), func(t *testing.T) {
			f := newFixture(t, Options{CacheSizeBytes: 64 << 10})
			f.putKeys("key/", 10, 20)
			c := newHistoryChecker(f, f.openStream())
			for _, startRevision := range []int64{0, 100, 300, 400} {
				request := newPrefixRequest("key/", startRevision)
				request.PrevKv = true
				c.createWatch(request)
			}
			c.createWatch(newPrefixRequest("idle/", 0))
			leader := mvcctest.New(t, mvcctest.Options{})
			putKeys(leader, "key/", 10, 20)
			putKeys(leader, "key/", 500, 20)
			if compactedRevision != 0 {
				leader.Compact(mvcc.Revision(compactedRevision))
				require.NoError(t, leader.Store.WaitForReclamation(t.Context(), mvcc.Revision(compactedRevision)))
			}
			f.InstallSnapshot(leader)
			f.putKeys("key/", 10, 20)

			require.NoError(t, c.receiveAll())
			if compactedRevision == 0 {
				require.Empty(t, c.compacted)
			} else {
				require.Len(t, c.compacted, 3)
				require.Contains(t, c.watches, int64(2))
				require.Contains(t, c.watches, int64(3))
			}
		})
	}
}

func TestStalledStreamIsEvictedWithExactRevision(t *testing.T) {
	t.Parallel()
	// With the larger values, the client stalls in the middle of a message.
	for _, valueBytes := range []int{100, 5000} {
		t.Run(fmt.Sprint("valueBytes=", valueBytes), func(t *testing.T) {
			f := newFixture(t, Options{BatchSizeBytes: 1 << 10, StallTimeout: 20 * time.Millisecond, MonitorInterval: time.Millisecond})
			c := f.startWatch(newPrefixRequest("idle/", 0))
			c.createWatch(newPrefixRequest("key/", 0))
			f.putKeys("key/", 100, valueBytes)
			waitUntil(t, func() bool { return f.getEvictionCount(reasonStalled) == 1 })
			require.Positive(t, f.hub.options.SendPool.GetUsedBytes(), "unread responses stay charged")

			var lastEventRevision int64
			c.observe = func(response *pb.WatchResponse) {
				lastEventRevision = response.Events[len(response.Events)-1].Kv.ModRevision
			}
			eviction := c.receiveEviction()
			require.Equal(t, WatchPosition{WatchID: 1, LastDeliveredRevision: mvcc.Revision(lastEventRevision)}, eviction.Positions[0])
			require.ErrorContains(t, eviction, fmt.Sprintf("last_delivered_revision=%d;", lastEventRevision))
		})
	}
}

func TestEvictionInsideAMessageSurvivesCompaction(t *testing.T) {
	t.Parallel()
	for _, acceptsFragments := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsFragments=", acceptsFragments), func(t *testing.T) {
			f := newFixture(t, Options{CacheSizeBytes: 64 << 10, StallTimeout: 200 * time.Millisecond, MonitorInterval: 10 * time.Millisecond, FragmentSizeBytes: 400 << 10})
			request := newPrefixRequest("key/", 0)
			request.Fragment = acceptsFragments
			c := f.startWatch(request)
			value := drawValue(rand.New(rand.NewPCG(1, 0)), 300<<10)
			f.Apply(newPut("key/1", value), newPut("key/2", value), newPut("key/3", value))
			largeRevision := f.getRevision()
			waitUntil(t, func() bool { return f.getEvictionCount(reasonStalled) == 1 })
			f.Apply(newPut("key/1", value[:1]), newPut("key/2", value[:1]), newPut("key/3", value[:1]))
			f.putKeys("filler/", 300, 10<<10) // The log moves on to another segment.
			f.Flush()
			f.CompactPhysically(f.Put("other", "1"))
			require.EqualValues(t, largeRevision, c.receiveEviction().Positions[0].LastDeliveredRevision)
		})
	}
}

// The watcher's next event is the compaction revision's own, so it has lost nothing.
func TestCompactionOfADeliveredRevisionCancelsNoWatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{CacheSizeBytes: 1, MonitorInterval: time.Millisecond, StallTimeout: time.Hour, LagTimeout: time.Hour})
	s := f.openStream()
	c := newHistoryChecker(f, s)
	c.createWatch(newPrefixRequest("key/", 0))
	f.Apply(newPut("key/a", drawValue(rand.New(rand.NewPCG(1, 0)), 1<<20)))
	// The next event arrives while the sender is inside the first. The sender blocks again only
	// after it has read the whole value ahead, so it no longer depends on its pin, which expires.
	f.hub.mutex.Lock()
	sender := slices.Collect(maps.Keys(f.hub.streams))[0]
	f.hub.mutex.Unlock()
	waitUntil(t, func() bool { return sender.readAhead.sizeBytes.Load() > 0 && sender.isBlocked.Load() })
	f.CompactPhysically(f.Put("key/b", "1"))
	f.putKeys("other/", 100, 10) // These events displace the first from the cache.
	f.waitForPublication()
	require.NoError(t, c.receiveAll())
	require.Empty(t, c.compacted)
}

// A snapshot removes the remaining fragments just before the blocked stream would read them ahead.
func TestCompactionBetweenFragmentsReachesABlockedClient(t *testing.T) {
	t.Parallel()
	const monitorInterval = time.Second
	f, leader := newFixture(t, Options{CacheSizeBytes: 64 << 10, MonitorInterval: monitorInterval, FragmentSizeBytes: 1}), mvcctest.New(t, mvcctest.Options{})
	putKeys(leader, "key/", 300, 5<<10)
	putKeys(leader, "key/", 300, 10)
	leader.Flush()
	leader.CompactPhysically(leader.Put("other", "1"))

	request := newPrefixRequest("key/", 0)
	request.Fragment = true
	s := f.openStream()
	s.createWatch(request)
	random := rand.New(rand.NewPCG(1, 0))
	var puts []mvcctest.Operation
	for i := range 300 {
		puts = append(puts, newPut(fmt.Sprint("key/", i), drawValue(random, 5<<10)))
	}
	f.Apply(puts...)
	waitUntil(t, func() bool { return s.getQueuedPieceCount() > 0 })
	f.InstallSnapshot(leader)
	time.Sleep(3 * monitorInterval) // The client stays blocked while the stream reads ahead and then cancels the watch.
	for response := s.requireResponse(); !response.Canceled && (response.Fragment || len(response.Events) == 0); {
		response = s.requireResponse()
	}
}

func TestStalledStreamsDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		stalledCount      int
		closesSomeStreams bool
	}{"within the pool": {40, false}, "beyond the pool": {300, true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{SendPool: budget.NewPool("send", 1<<20), MonitorInterval: 10 * time.Millisecond})
			f.putKeys("key/", 20, 100<<10)
			var stalled []*testStream
			for range testCase.stalledCount {
				s := f.openStream()
				s.createWatch(newPrefixRequest("key/", 1))
				stalled = append(stalled, s)
			}
			require.NoError(t, f.startWatch(newPrefixRequest("key/", 1)).receiveAll())

			require.Equal(t, testCase.closesSomeStreams, testutil.ToFloat64(f.hub.metrics.closedConnections) > 0)
			require.Equal(t, testCase.closesSomeStreams, slices.ContainsFunc(stalled, func(s *testStream) bool { return s.ctx.Err() != nil }))
		})
	}
}

// The client reads continuously, so it never stalls, but ten times more slowly than the writes.
func TestLaggingStreamIsEvictedWithExactRevision(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{BatchSizeBytes: 100, StallTimeout: time.Hour, LagTimeout: 50 * time.Millisecond, MonitorInterval: time.Millisecond})
	c := f.startWatch(newPrefixRequest("key/", 0))
	var err error
	for deadline := time.Now().Add(testTimeout); err == nil && f.getEvictionCount(reasonLagging) == 0; {
		require.True(t, time.Now().Before(deadline), "no eviction within %s", testTimeout)
		f.putKeys("key/", 10, 50)
		time.Sleep(2 * time.Millisecond) // Limits the rate of reads.
		err = c.receiveOne()
	}
	if err != nil {
		require.ErrorAs(t, err, new(*EvictionError))
	}
	require.Equal(t, reasonLagging, c.receiveEviction().reason)
}
