package index

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/index/tablemask"
)

// The end of a table has its salt, so all blocks of such a table pass their checksums.
func TestTableThatEndsWithTheSaltOfAnEarlierOneIsNotOpened(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	fs := &tableHeadFS{FS: tablemask.WrapFS(memory), directory: "current"}
	for _, directory := range []string{"earlier", "current"} {
		require.NoError(t, fs.MkdirAll(directory, 0o700))
		file, err := fs.Create(directory+"/000001.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(strings.Repeat(directory, tableHeadSizeBytes) + tablemask.Magic))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.NoError(t, memory.Rename("earlier/000001.sst", "current/000001.sst"))
	_, err := fs.Open("current/000001.sst")
	require.ErrorIs(t, err, ErrCorrupt)
}
