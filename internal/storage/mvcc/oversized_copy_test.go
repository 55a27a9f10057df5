package mvcc_test

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func TestCopierCopiesValuesAboveTheDataLimit(t *testing.T) {
	t.Parallel()
	options := mvcctest.Options{Store: mvcc.Options{FS: vfs.NewMem(), DataLimit: 1 << 20, CopyDelay: time.Hour}}
	f, random := mvcctest.New(t, options), rand.NewChaCha8([32]byte{7})
	for index, sizeBytes := range []int{100, 700 << 10, 600 << 10, 100, 1 << 20, 100} {
		value := make([]byte, sizeBytes)
		_, _ = random.Read(value) // It cannot fail.
		f.Apply(mvcctest.NewPut([]byte{'k', byte(index)}, value))
	}
	f.Flush()
	f.DeleteFreeSegments()
	require.Greater(t, f.Log.GetFirstIndex(), uint64(3))
	f.Close()

	options.Store.DataLimit = 0
	requireEqualToModel(t, mvcctest.New(t, options).Store, f.Model)
}

func TestCopierVerifiesValuesAboveTheDataLimit(t *testing.T) {
	t.Parallel()
	value := generateRandomBytes(300 << 10)
	damaged, other := mvcc.EncodeValue(nil, value), slices.Clone(value)
	damaged[len(damaged)-1]++
	other[len(other)-1]++
	for _, replacement := range [][]byte{damaged, mvcc.EncodeValue(nil, other)} {
		for _, isUpgraded := range []bool{false, true} {
			fs := vfs.NewMem()
			f := mvcctest.New(t, mvcctest.Options{
				Store: mvcc.Options{FS: fs, DataLimit: 1 << 20, CopyDelay: time.Hour, OnFatalError: func(error) {}}, Log: raftlog.Options{CacheSizeBytes: 1},
			})
			if isUpgraded {
				f.UpgradeFormat()
			}
			f.Put("key", string(value))
			entries, err := f.Log.ReadEntries(f.Log.GetLastIndex(), f.Log.GetLastIndex()+1, 0)
			require.NoError(t, err)
			segment, err := fs.OpenReadWrite(path.Join(mvcctest.LogDirectory, "0000000001.log"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = segment.WriteAt(slices.Clone(replacement), entries[0].DataPosition.GetOffset())
			require.NoError(t, errors.Join(err, segment.Close()))
			require.ErrorIs(t, f.Store.Flush(t.Context()), mvcc.ErrCorrupt, "isUpgraded=%t", isUpgraded)
		}
	}
}
