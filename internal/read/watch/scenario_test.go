package watch

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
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

// https://github.com/etcd-io/etcd/issues/17529
func TestCompactionWhileStreamIsBlocked(t *testing.T) {
	t.Parallel()
	const watcherCount = 800
	f := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10), MonitorInterval: time.Millisecond})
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
	// A watcher counts as current for pinIntervalCount intervals. Only a machine that takes longer for a round gets longer intervals.
	for interval := DefaultMonitorInterval; !checkCurrentWatcherIsSpared(t, interval); interval *= 2 {
		require.Less(t, interval, 2*time.Second, "the watcher was canceled with every interval")
	}
}

// checkCurrentWatcherIsSpared returns false if the watcher was canceled when it was no longer current.
func checkCurrentWatcherIsSpared(t *testing.T, monitorInterval time.Duration) bool {
	// Nothing is cached, so every event and previous value comes from the store.
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1), MonitorInterval: monitorInterval})
	request := newPrefixRequest("key/", 0)
	request.PrevKv = true
	c := f.startWatch(request)
	for range 3 {
		startTime := time.Now()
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
		if len(c.compacted) > 0 {
			require.Greater(t, time.Since(startTime), (pinIntervalCount-1)*monitorInterval, "a current watcher was canceled")
			return false
		}
	}
	return true
}

// https://github.com/etcd-io/etcd/issues/15220
func TestProgressIsOrderedWithEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(256 << 10), BatchSizeBytes: 1 << 10})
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
	w := &watcher{stream: &Stream{}}
	delivered, pending := mvcc.Sequence{Revision: 2}, mvcc.Sequence{Revision: 3}
	w.extendCursor(delivered, delivered)
	w.extendCursor(pending, pending)
	w.deliveredRevision = delivered.Revision
	w.advanceCursor(delivered.GetSuccessor())
	require.Equal(t, pending, w.next)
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
			f := newFixture(t, Options{Cache: budget.NewFixedCache(64 << 10)})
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
