package watch

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// pauseClientWithoutASpill returns a client that is paused inside the revision of puts, which the member cannot copy to its disk.
func pauseClientWithoutASpill(t *testing.T, sendPoolBytes int64) (_ *fixture, _ *historyChecker, puts []mvcctest.Operation) {
	var hasFailed atomic.Bool
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), SendPool: budget.NewPool("send", sendPoolBytes), MonitorInterval: 5 * time.Millisecond, CreateSpillFile: func() (vfs.File, error) {
		hasFailed.Store(true)
		return nil, syscall.ENOSPC
	}})
	c := f.startWatch(newPrefixRequest("busy/", 0))
	value := drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)
	puts = []mvcctest.Operation{newPut("busy/000000", value), newPut("busy/000001", value), newPut("busy/000002", value)}
	f.Apply(puts...)
	waitUntil(t, hasFailed.Load)
	waitUntil(t, c.stream.isSenderBlocked)
	return f, c, puts
}

// The first send pool can hold the revision of pauseClientWithoutASpill, and the second cannot.
const largeSendPoolBytes, smallSendPoolBytes = 64 << 20, 2 << 20

func checkPausedClientDelaysNoReclamation(t *testing.T, sendPoolBytes int64, timeout time.Duration) {
	f, c, puts := pauseClientWithoutASpill(t, sendPoolBytes)
	f.putKeys("busy/", len(puts), 10)
	f.Flush()
	revision := f.Put("other", "1")
	f.Compact(revision)
	require.NoError(t, waitForReclamation(f, revision, timeout), "the paused client delays the reclamation")
	require.NoError(t, c.receiveAll())
}

func TestPausedClientWithoutASpillDelaysNoReclamation(t *testing.T) {
	t.Parallel()
	checkPausedClientDelaysNoReclamation(t, largeSendPoolBytes, testTimeout)
}

func TestPausedClientWithoutDiskOrMemoryDelaysNoReclamation(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the paused client delays the reclamation", func(t *testing.T) {
		// The pin lasts for 10 minutes, so a longer timeout has the same result.
		checkPausedClientDelaysNoReclamation(t, smallSendPoolBytes, 2*time.Second)
	})
}

func checkSnapshotEndsNoStream(t *testing.T, sendPoolBytes int64, drainTimeout time.Duration) {
	f, c, puts := pauseClientWithoutASpill(t, sendPoolBytes)
	leader := mvcctest.New(t, mvcctest.Options{})
	leader.Apply(puts...)
	putKeys(leader, "busy/", len(puts), 10)
	leader.Flush()
	leader.CompactPhysically(leader.Put("other", "1"))
	// A member also waits for its pins before it installs a snapshot.
	ctx, cancel := context.WithTimeout(t.Context(), drainTimeout)
	defer cancel()
	defer f.Store.DrainPins(ctx)()
	f.InstallSnapshot(leader)
	require.NoError(t, c.receiveAll(), "the snapshot has ended the stream")
}

func TestSnapshotAfterAFailedSpillEndsNoStream(t *testing.T) {
	t.Parallel()
	checkSnapshotEndsNoStream(t, largeSendPoolBytes, testTimeout)
}

func TestSnapshotWithoutDiskOrMemoryEndsNoStream(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the snapshot has ended the stream", func(t *testing.T) { checkSnapshotEndsNoStream(t, smallSendPoolBytes, 2*time.Second) })
}

// pauseFragmentedWatchWithoutASpill is pauseClientWithoutASpill for the first of three fragments. It returns the revision of a later compaction.
func pauseFragmentedWatchWithoutASpill(t *testing.T, sendPoolBytes int64) (*fixture, *historyChecker, mvcc.Revision) {
	var hasFailed atomic.Bool
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), SendPool: budget.NewPool("send", sendPoolBytes), FragmentSizeBytes: 1 << 20, MonitorInterval: 5 * time.Millisecond, CreateSpillFile: func() (vfs.File, error) {
		hasFailed.Store(true)
		return nil, syscall.ENOSPC
	}})
	request := newPrefixRequest("busy/", 0)
	request.Fragment = true
	c, value := f.startWatch(request), drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)
	f.Apply(newPut("busy/000000", value), newPut("busy/000001", value), newPut("busy/000002", value))
	waitUntil(t, hasFailed.Load)
	waitUntil(t, c.stream.isSenderBlocked)
	f.putKeys("busy/", 3, 10)
	f.Flush()
	revision := f.Put("other", "1")
	f.Compact(revision)
	return f, c, revision
}

func waitForReclamation(f *fixture, revision mvcc.Revision, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.Store.WaitForReclamation(ctx, revision)
}

func requireCompleteRevision(t *testing.T, c *historyChecker) {
	var eventCount int
	c.observe = func(response *pb.WatchResponse) { eventCount += len(response.Events) }
	require.NoError(t, c.receiveAll())
	require.GreaterOrEqual(t, eventCount, 3, "the begun revision is incomplete")
}

func TestCompactionAfterAFailedSpillCancelsNoWatchBetweenFragments(t *testing.T) {
	t.Parallel()
	// This pool can hold a copy of the first fragment, but not of all.
	f, c, revision := pauseFragmentedWatchWithoutASpill(t, 8<<20)
	_ = waitForReclamation(f, revision, time.Second) // This succeeds only if the pin was released.
	requireCompleteRevision(t, c)
}

func TestPausedFragmentedWatchWithoutASpillDelaysNoReclamation(t *testing.T) {
	t.Parallel()
	f, c, revision := pauseFragmentedWatchWithoutASpill(t, largeSendPoolBytes)
	require.NoError(t, waitForReclamation(f, revision, testTimeout), "the paused client delays the reclamation")
	requireCompleteRevision(t, c)
}

// The fixture's cleanup requires an empty send pool.
func TestStreamThatEndsReleasesItsCopiedFragments(t *testing.T) {
	t.Parallel()
	f, _, revision := pauseFragmentedWatchWithoutASpill(t, largeSendPoolBytes)
	require.NoError(t, waitForReclamation(f, revision, testTimeout))
	require.Greater(t, f.hub.options.SendPool.GetUsedBytes(), int64(2*900<<10))
}

func TestFragmentsFollowAFailedSpill(t *testing.T) {
	t.Parallel()
	var failureCount atomic.Int64
	f := newFixture(t, Options{FragmentSizeBytes: 1 << 20, MonitorInterval: time.Millisecond, CreateSpillFile: func() (vfs.File, error) {
		failureCount.Add(1)
		return nil, syscall.ENOSPC
	}})
	request := newPrefixRequest("key/", 0)
	request.Fragment = true
	c, value := f.startWatch(request), drawValue(rand.New(rand.NewPCG(1, 0)), 400<<10)
	f.Apply(newPut("key/1", value), newPut("key/2", value), newPut("key/3", value), newPut("key/4", value), newPut("key/5", value))
	waitUntil(t, func() bool { return failureCount.Load() > 0 })
	require.NoError(t, c.receiveAll())
	require.Empty(t, c.compacted)
}
