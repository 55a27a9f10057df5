package index

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestIndexSurvivesAFullDirectorySyncWhileItChangesManifests(t *testing.T) {
	t.Parallel()
	for createdPrefix, failurePattern := range map[string]string{"MANIFEST": "exiting, because the disk of index is full", "marker.manifest": "panic: .*no space left on device"} {
		t.Run(createdPrefix, func(t *testing.T) {
			t.Parallel()
			expectedfailure.Run(t, failurePattern, func(t *testing.T) { flushUntilADirectorySyncFails(t, createdPrefix) })
		})
	}
}

// flushUntilADirectorySyncFails fails the first sync of the directory that follows the creation of a file with createdPrefix.
func flushUntilADirectorySyncFails(t *testing.T, createdPrefix string) {
	var isOpen, isCreated, hasFailed atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "index/"+createdPrefix) && isOpen.Load() {
			isCreated.Store(true)
		} else if operation.Kind == errorfs.OpFileSync && operation.Path == "index" && isCreated.Load() && !hasFailed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	}))
	cache, ignoreError := NewCache(budget.NewFixedCache(32<<20)), func(error) {}
	defer cache.Close()
	x, err := Open(Options{
		FS: diskio.WithFullSyncHandler(fs, func() (isFinal bool) { return false }), Directory: "index", MemoryBytes: 64 << 20, Cache: cache, Disk: unlimitedDisk{},
		OnBackgroundError: ignoreError, OnFatalError: ignoreError, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	isOpen.Store(true)
	// Each flush adds this key twice to the manifest.
	rowKey := append(bytes.Repeat([]byte{'a'}, 60_000), PrefixTerminator)
	for flushCount := 0; !hasFailed.Load(); flushCount++ {
		require.Less(t, flushCount, 1000, "the index has kept its manifest")
		require.NoError(t, errors.Join(x.Set(rowKey, nil, pebble.NoSync), x.Flush()))
	}
	require.NoError(t, x.Close())
}
