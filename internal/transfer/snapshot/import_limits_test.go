package snapshot_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/transfer/snapshot/etcdfile/etcdfiletest"
)

func newImportOptions(t *testing.T, keyCount, valueSizeBytes int) snapshot.RestoreOptions {
	options := newRestoreOptions(t, nil)
	options.SnapshotPath, options.SkipHashCheck = etcdfiletest.CreateDatabase(t, keyCount, valueSizeBytes), true
	return options
}

func TestImportRefusesValuesThatExceedTheBudget(t *testing.T) {
	t.Parallel()
	// One value exceeds its own limit, and four that of their leaf.
	for keyCount, expected := range map[int]string{1: "needs a budget of", 4: "page"} {
		options := newImportOptions(t, keyCount, 5<<20)
		_, err := snapshot.Restore(t.Context(), options)
		require.ErrorIs(t, err, etcdfile.ErrValuesTooLarge)
		require.ErrorContains(t, err, expected)
		options.IndexBytes = 64 << 20
		_, err = snapshot.Restore(t.Context(), options)
		require.NoError(t, err)
	}
}

func TestImportFailsIfItsIndexFindsNoSpace(t *testing.T) {
	t.Parallel()
	options := newImportOptions(t, 10, 10)
	var hasFailed atomic.Bool
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && !hasFailed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := snapshot.Restore(t.Context(), options)
	require.ErrorIs(t, err, syscall.ENOSPC)
}
