package mvcc_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func TestStaleTableUnderAnOpenStoreIsCorruption(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		directory := t.TempDir()
		f := mvcctest.New(t, mvcctest.Options{
			Store: mvcc.Options{FS: vfs.Default, Directory: directory, IndexCache: budget.NewFixedCache(1), OnFatalError: func(error) {}},
			Log:   raftlog.Options{Directory: t.TempDir()},
		})
		for number := range 6 {
			f.Put(fmt.Sprint("key", number), "value")
			f.Flush()
		}
		if isRestarted {
			f.Restart()
		}
		paths, err := filepath.Glob(filepath.Join(directory, "index", "*.sst"))
		require.NoError(t, err)
		// Each flush writes a table of event rows, one of key rows and one of the other rows.
		contentsBySize := map[int][]byte{}
		for index := 1; index < len(paths); index += 3 {
			contents, err := os.ReadFile(paths[index])
			if contentsBySize[len(contents)] == nil {
				contentsBySize[len(contents)] = contents
			}
			require.NoError(t, errors.Join(err, os.WriteFile(paths[index], contentsBySize[len(contents)], 0)))
		}
		require.ErrorIs(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(f.Model.GetRevision())), mvcc.ErrCorrupt)
	}
}
