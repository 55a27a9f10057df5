package diskio

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestManifestIsWrittenAgainAfterASyncFindsNoSpace(t *testing.T) {
	t.Parallel()
	path, failureCount, isFinal, storedBytes := filepath.Join(t.TempDir(), "MANIFEST"), 0, false, 0
	// A failed sync loses everything since the last successful one.
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync || failureCount == 0 {
			return nil
		}
		failureCount--
		require.NoError(t, os.Truncate(path, int64(storedBytes)))
		return syscall.ENOSPC
	}))
	file, err := WithFullSyncHandler(fs, func() bool { return isFinal }).Create(path, manifestCategory)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	appendRecord := func(record string, syncFailureCount int) error {
		_, err := file.Write([]byte(record))
		require.NoError(t, err)
		failureCount = syncFailureCount
		defer func() { storedBytes += len(record) }()
		return file.Sync()
	}
	require.NoError(t, appendRecord("first,", 0))
	require.NoError(t, appendRecord("second,", 3))
	isFinal = true
	require.NoError(t, appendRecord("third", 1))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first,second,third", string(content))
	require.ErrorIs(t, appendRecord("fourth", 2), syscall.ENOSPC)
}
