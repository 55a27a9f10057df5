package mvcc_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func requireOpenFindsCorruption(t *testing.T, fs vfs.FS, f *mvcctest.Fixture, expectedText string) {
	_, err := mvcc.Open(mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: f.Log, OnFatalError: func(error) {}})
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
	require.ErrorContains(t, err, expectedText)
}

func TestMissingFirstSegmentIsCorruption(t *testing.T) {
	t.Parallel()
	for name, isCopied := range map[string]bool{"skipped value": true, "uncopied value": false} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			f := newSmallSegmentFixture(t, mvcc.Options{FS: fs, CopyDelay: time.Hour})
			for range 3 {
				f.Apply(mvcctest.NewPut([]byte("key"), generateRandomBytes(9000)))
			}
			if isCopied {
				f.Flush()
			}
			require.NoError(t, f.Store.Close())
			require.NoError(t, f.Log.DeleteSegmentsBefore(2))
			requireOpenFindsCorruption(t, fs, f, "log segment 1")
		})
	}
}

func TestEmptiedOrOldValueStoreIsCorruption(t *testing.T) {
	t.Parallel()
	fs, valuePath := vfs.NewMem(), path.Join(mvcctest.StoreDirectory, "values")
	f := newSmallSegmentFixture(t, mvcc.Options{FS: fs})
	_, err := vfs.Clone(fs, fs, valuePath, "/old")
	require.NoError(t, err)
	f.Put("first", "value")
	f.CompactPhysically(f.Put("second", "value"))
	require.NoError(t, f.Store.Close())

	damageFiles(t, fs, path.Join(valuePath, "*"), nil)
	requireOpenFindsCorruption(t, fs, f, "MANIFEST")
	_, err = vfs.Clone(fs, fs, "/old", valuePath)
	require.NoError(t, err)
	requireOpenFindsCorruption(t, fs, f, "reclaimed later events")
}

func TestIntactFileInPlaceOfAnotherIsCorruption(t *testing.T) {
	t.Parallel()
	keepFS := func(fs vfs.FS) vfs.FS { return fs }
	for _, test := range []struct {
		pattern, expectedText string
		wrapFS                func(vfs.FS) vfs.FS
	}{
		{"values/*.run", "checksum mismatch", keepFS}, {"index/*.sst", "bad magic number", keepFS},
		// This writes unmasked tables, which the migration gives the masks of their new names.
		{"index/*.sst", "of another", tablemask.WrapFS},
	} {
		fs := vfs.NewMem()
		f := newSmallSegmentFixture(t, mvcc.Options{FS: fs})
		for number := range 4 {
			f.Put(fmt.Sprint("key", number), "value")
			f.Flush()
		}
		require.NoError(t, f.Store.Close())
		contentsBySize := map[int][]byte{}
		damageFiles(t, test.wrapFS(fs), path.Join(mvcctest.StoreDirectory, test.pattern), func(contents []byte) []byte {
			if contentsBySize[len(contents)] == nil {
				contentsBySize[len(contents)] = contents
			}
			return contentsBySize[len(contents)]
		})
		_, err := migrate.MigrateStore(migrate.Options{
			FS: fs, Generation: datadir.Generation{StorePath: mvcctest.StoreDirectory}, RunStep: func(step func() error) error { return step() },
		})
		require.NoError(t, err)
		requireOpenFindsCorruption(t, fs, f, test.expectedText)
	}
}

func TestDamagedVersionFieldIsCorruption(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"values/MANIFEST", "values/*.run"} {
		for _, version := range []byte{0, 1, 2, 3, 17} {
			err := readDamagedStore(t, pattern, func(contents []byte) []byte {
				if contents[4] == version {
					version = 4
				}
				contents[4] = version
				return contents
			})
			require.ErrorIs(t, err, mvcc.ErrCorrupt, "%s with version %d", pattern, version)
		}
	}
}
