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

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// pauseClientWithoutASpill returns a client that is paused inside the revision of puts, which the member cannot copy to its disk.
func pauseClientWithoutASpill(t *testing.T) (_ *fixture, _ *historyChecker, puts []mvcctest.Operation) {
	var hasFailed atomic.Bool
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), MonitorInterval: 5 * time.Millisecond, CreateSpillFile: func() (vfs.File, error) {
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

func TestPausedClientWithoutASpillDelaysNoReclamation(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the paused client delays the reclamation", func(t *testing.T) {
		f, _, puts := pauseClientWithoutASpill(t)
		f.putKeys("busy/", len(puts), 10)
		f.Flush()
		revision := f.Put("other", "1")
		f.Compact(revision)
		// The pin lasts for 10 minutes, so a longer timeout has the same result.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.NoError(t, f.Store.WaitForReclamation(ctx, revision), "the paused client delays the reclamation")
	})
}

func TestSnapshotAfterAFailedSpillEndsNoStream(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the snapshot has ended the stream", func(t *testing.T) {
		f, c, puts := pauseClientWithoutASpill(t)
		leader := mvcctest.New(t, mvcctest.Options{})
		leader.Apply(puts...)
		putKeys(leader, "busy/", len(puts), 10)
		leader.Flush()
		leader.CompactPhysically(leader.Put("other", "1"))
		f.InstallSnapshot(leader)
		require.NoError(t, c.receiveAll(), "the snapshot has ended the stream")
	})
}
