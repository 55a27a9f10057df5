package diskio

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadYieldingEqualsReadAt(t *testing.T) {
	const offset, sizeBytes = 3000, 3 * AlignmentBytes
	content := make([]byte, 8*AlignmentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, fileSystem := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		directory := t.TempDir()
		require.NoError(t, fileSystem.MkdirAll(directory, 0o700))
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, "file"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		// The page cache has all of the range, its first pages, and none of it.
		for _, cachedBytes := range []int64{int64(len(content)), 2 * AlignmentBytes, 0} {
			DropPageCache(file, cachedBytes, 0)
			actual := make([]byte, sizeBytes)
			count, err := ReadYielding(file, actual, offset)
			require.NoError(t, err)
			require.Equal(t, content[offset:offset+sizeBytes], actual[:count], "cachedBytes=%d", cachedBytes)
		}
		_, err = ReadYielding(file, make([]byte, sizeBytes), int64(len(content))-1)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, file.Close())
	}
}
