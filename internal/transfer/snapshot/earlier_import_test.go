package snapshot_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

// After a lost write, a file of an import can have the bytes of a deleted trial import.
func TestFileOfAnEarlierImportIsCorruption(t *testing.T) {
	t.Parallel()
	importFixture := func() (dataDirectory string) {
		options := newRestoreOptions(t, readTestData(t, "etcd.db"))
		options.FS, options.DataDirectory = vfs.Default, t.TempDir()
		_, err := snapshot.Restore(t.Context(), options)
		require.NoError(t, err)
		return options.DataDirectory
	}
	earlierDirectory, directory := importFixture(), importFixture()
	for _, pattern := range []string{"*.run", "*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			listFiles := func(dataDirectory string) []string {
				paths, err := filepath.Glob(filepath.Join(dataDirectory, "generation-*", "*", "*", pattern))
				require.NoError(t, err)
				require.NotEmpty(t, paths)
				return paths
			}
			replaceAndVerify := func(path, sourcePath string) error {
				contents, err := os.ReadFile(sourcePath)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, contents, 0))
				return mvcc.VerifyCheckpointFile(vfs.Default, path, bytes.NewReader(contents), int64(len(contents)))
			}
			for _, path := range listFiles(directory) {
				require.NoError(t, replaceAndVerify(path, path))
				for _, earlierPath := range listFiles(earlierDirectory) {
					require.ErrorIs(t, replaceAndVerify(path, earlierPath), mvcc.ErrCorrupt, "%s has the bytes of %s", path, earlierPath)
				}
			}
		})
	}
}
