package member_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"levee.example/levee/internal/server/member/membertest"
)

func TestStopBesideASlowFsyncSucceeds(t *testing.T) {
	t.Parallel()
	// syncDuration exceeds the timeout of the hand-over.
	const syncDuration = 4 * time.Second
	var isNextSyncSlow atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	m := membertest.New(t, "m0")
	m.LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isNextSyncSlow.Swap(false) {
			cancel()
			time.Sleep(syncDuration)
		}
		return nil
	}))
	membertest.StartMembers([]*membertest.Member{m})
	client := m.NewClient()
	isNextSyncSlow.Store(true)
	for ctx.Err() == nil {
		_, _ = client.Put(ctx, "key", "value") // The slow fsync cancels it.
	}
	m.Stop() // It requires that the member reports no error.
}
