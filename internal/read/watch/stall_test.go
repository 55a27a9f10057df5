package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestStalledStreamIsEvictedWithExactRevision(t *testing.T) {
	t.Parallel()
	// With the larger values, the client stalls in the middle of a message.
	for _, valueBytes := range []int{100, 5000} {
		t.Run(fmt.Sprint("valueBytes=", valueBytes), func(t *testing.T) {
			f := newFixture(t, Options{BatchSizeBytes: 1 << 10, MonitorInterval: time.Millisecond})
			c := f.startWatch(newPrefixRequest("key/", 0))
			f.putKeys("key/", 400, valueBytes)
			waitUntil(t, func() bool { return c.stream.getQueuedPieceCount() > 1 && c.stream.isSenderBlocked() })
			c.stream.reportStall()
			require.EqualValues(t, 1, f.getEvictionCount(reasonStalled))
			require.Positive(t, f.hub.options.SendPool.GetUsedBytes(), "unread responses stay charged")

			var lastEventRevision int64
			c.observe = func(response *pb.WatchResponse) {
				lastEventRevision = response.Events[len(response.Events)-1].Kv.ModRevision
			}
			eviction := c.receiveEviction()
			require.Equal(t, WatchPosition{WatchID: 0, LastDeliveredRevision: mvcc.Revision(lastEventRevision)}, eviction.Positions[0])
			require.ErrorContains(t, eviction, fmt.Sprintf("last_delivered_revision=%d;", lastEventRevision))
		})
	}
}

func (f *fixture) waitForSpills(count int) {
	waitUntil(f.t, func() bool { return int(f.getCounter("levee_watch_spilled_revisions_total")) == count })
}

func TestEvictionInsideAMessageSurvivesCompaction(t *testing.T) {
	t.Parallel()
	for _, acceptsFragments := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsFragments=", acceptsFragments), func(t *testing.T) {
			f := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10), MonitorInterval: 10 * time.Millisecond, FragmentSizeBytes: 400 << 10, BatchSizeBytes: 64 << 10})
			request := newPrefixRequest("key/", 0)
			request.Fragment = acceptsFragments
			c := f.startWatch(request)
			value := drawValue(rand.New(rand.NewPCG(1, 0)), 300<<10)
			f.Apply(newPut("key/1", value), newPut("key/2", value), newPut("key/3", value))
			largeRevision := f.getRevision()
			f.waitForSpills(1)
			c.stream.reportStall()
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
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1), MonitorInterval: time.Millisecond, LagTimeout: time.Hour})
	s := f.openStream()
	c := newHistoryChecker(f, s)
	c.createWatch(newPrefixRequest("key/", 0))
	f.Apply(newPut("key/a", drawValue(rand.New(rand.NewPCG(1, 0)), 1<<20)))
	// The next event arrives while the sender is inside the first. The sender has
	// spilled the rest of the value, so it no longer depends on its pin, which expires.
	f.waitForSpills(1)
	f.CompactPhysically(f.Put("key/b", "1"))
	f.putKeys("other/", 100, 10) // These events displace the first from the cache.
	f.waitForPublication()
	require.NoError(t, c.receiveAll())
	require.Empty(t, c.compacted)
}

// A snapshot removes the remaining fragments just before the blocked stream would spill them.
func TestCompactionBetweenFragmentsReachesABlockedClient(t *testing.T) {
	t.Parallel()
	const monitorInterval = 50 * time.Millisecond
	f, leader := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10), MonitorInterval: monitorInterval, FragmentSizeBytes: 1}), mvcctest.New(t, mvcctest.Options{})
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
	time.Sleep(3 * spillDelayIntervalCount * monitorInterval) // The client stays blocked while the spill fails.
	for response := s.requireResponse(); !response.Canceled && (response.Fragment || len(response.Events) == 0); {
		response = s.requireResponse()
	}
}

func TestStalledStreamsDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		stalledCount int
		exceedsPool  bool
	}{"within the pool": {40, false}, "beyond the pool": {600, true}} {
		t.Run(name, func(t *testing.T) {
			pool := budget.NewPool("send", 4<<20)
			f := newFixture(t, Options{SendPool: pool, MonitorInterval: 10 * time.Millisecond})
			f.putKeys("key/", 20, 100<<10)
			var stalled []*testStream
			for range testCase.stalledCount {
				s := f.openStream()
				s.createWatch(newPrefixRequest("key/", 1))
				stalled = append(stalled, s)
			}
			c := f.startWatch(newPrefixRequest("key/", 1))
			if testCase.exceedsPool {
				// The transport closes stalled connections while streams wait for their memory.
				waitUntil(t, pool.HasWaiters)
				for _, s := range stalled[:len(stalled)-20] {
					s.close()
				}
			}
			require.NoError(t, c.receiveAll())
		})
	}
}

func TestStalledSharedStreamLosesOnlyItsCompactedWatch(t *testing.T) {
	t.Parallel()
	for _, compactedCount := range []int{0, 1} {
		t.Run(fmt.Sprint("compactedCount=", compactedCount), func(t *testing.T) {
			f := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10), BatchSizeBytes: 8 << 10, MonitorInterval: time.Millisecond})
			c := f.startWatch(newPrefixRequest("idle/", 0))
			c.createWatch(newPrefixRequest("key/", 0))
			f.putKeys("key/", 400, 2000)
			waitUntil(t, func() bool { return c.stream.getQueuedPieceCount() > 1 && c.stream.isSenderBlocked() })
			c.stream.reportStall()
			usedBytes := f.hub.options.SendPool.GetUsedBytes()
			f.putKeys("key/", 400, 2000)
			f.waitForPublication()
			if compactedCount > 0 {
				f.CompactPhysically(f.Put("other", "1"))
			}
			require.Equal(t, usedBytes, f.hub.options.SendPool.GetUsedBytes(), "the backlog must hold no memory")

			f.putKeys("idle/", 1, 10)
			require.NoError(t, c.receiveAll())
			require.Len(t, c.compacted, compactedCount)
			require.Contains(t, c.watches, int64(0))
		})
	}
}

// Only an oversized revision evicts a shared stream.
func TestEvictionOfASharedStreamNamesItsLowestPositions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{BatchSizeBytes: 1 << 10, MonitorInterval: time.Millisecond})
	c := f.startWatch(newPrefixRequest("idle/", 0))
	for range maxReportedWatchCount {
		c.createWatch(newPrefixRequest("idle/", 0))
	}
	c.createWatch(newPrefixRequest("key/", 0))
	f.putKeys("key/", 400, 5000)
	waitUntil(t, func() bool { return c.stream.getQueuedPieceCount() > 1 && c.stream.isSenderBlocked() })
	f.waitForPublication()
	c.stream.server.evict(reasonOversizedRevision)

	eviction := c.receiveEviction()
	require.Len(t, eviction.Positions, maxReportedWatchCount)
	require.Equal(t, WatchPosition{WatchID: maxReportedWatchCount + 1, LastDeliveredRevision: eviction.LastDeliveredRevision}, eviction.Positions[0])
	require.Equal(t, WatchPosition{WatchID: 0, LastDeliveredRevision: f.hub.getPublishedRevision()}, eviction.Positions[1])
}

func TestManyPendingEvictionsDelayTheirStatuses(t *testing.T) {
	t.Parallel()
	const monitorInterval = 10 * time.Millisecond
	f := newFixture(t, Options{MonitorInterval: monitorInterval})
	streams := make([]*testStream, 3*evictionsPerDelayInterval)
	for index := range streams {
		streams[index] = f.openStream()
		// The unread response keeps the eviction pending.
		streams[index].sendCreate(newPrefixRequest("key/", 0))
		waitUntil(t, func() bool { return streams[index].getQueuedPieceCount() > 0 })
		streams[index].reportStall()
	}
	const expectedDelay = (evictionDelayIntervalCount + 3) * monitorInterval
	waitUntil(t, func() bool { return f.hub.getEvictionDelay() == expectedDelay })
	startTime := time.Now()
	streams[0].requireResponse()
	_, err := streams[0].receive()
	require.ErrorAs(t, err, new(*EvictionError))
	require.GreaterOrEqual(t, time.Since(startTime), expectedDelay)
}
