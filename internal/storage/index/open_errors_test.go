package index

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

func TestOpenReportsCorruptionOnlyForDamagedFiles(t *testing.T) {
	t.Parallel()
	cache := NewCache(budget.NewFixedCache(MinMemoryBytes))
	defer cache.Close()
	failTest := func(err error) { t.Error(err) }
	options := Options{
		FS: vfs.Default, Directory: t.TempDir(), MemoryBytes: MinMemoryBytes, Cache: cache, Disk: unlimitedDisk{},
		OnBackgroundError: failTest, OnFatalError: failTest, Logger: slog.New(slog.DiscardHandler),
	}
	requireOtherError := func(err error, message string) {
		t.Helper()
		require.ErrorContains(t, err, message)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
	x, err := Open(options)
	require.NoError(t, err)
	_, err = Open(options)
	requireOtherError(err, "lock held by current process")
	require.NoError(t, x.Close())

	failing := options
	failing.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		return &fs.PathError{Op: "read", Path: operation.Path, Err: os.ErrDeadlineExceeded}
	}))
	_, err = Open(failing)
	requireOtherError(err, "i/o timeout")

	_, err = openWithValidOptions(options.Directory, &pebble.Options{L0CompactionThreshold: 2, L0StopWritesThreshold: 1})
	requireOtherError(ClassifyOpenError(err), "L0StopWritesThreshold")

	manifests, err := filepath.Glob(filepath.Join(options.Directory, "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}
	_, err = Open(options)
	require.ErrorIs(t, err, ErrCorrupt)
}
