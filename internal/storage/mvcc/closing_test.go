package mvcc_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestCloseSucceedsIfItsFlushTimesOut(t *testing.T) {
	t.Parallel()
	var isDiskFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs}})
	isDiskFull.Store(true)
	f.Put("key", "value")
	mvcc.SetCloseFlushTimeout(f.Store, time.Millisecond)
	require.NoError(t, f.Store.Close())
	isDiskFull.Store(false)
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}

func TestCloseDoesNotWaitForAFlushWhoseSyncFails(t *testing.T) {
	t.Parallel()
	var isDiskFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && strings.HasSuffix(operation.Path, ".sst") && isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs}})
	isDiskFull.Store(true)
	f.Put("key", "value")
	const timeout = time.Minute
	mvcc.SetCloseFlushTimeout(f.Store, timeout)
	startTime := time.Now()
	require.NoError(t, f.Store.Close())
	require.Less(t, time.Since(startTime), timeout)
	isDiskFull.Store(false)
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}
