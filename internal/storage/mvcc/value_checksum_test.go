package mvcc_test

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func TestIntactValueOfAnotherPutInTheLogIsCorruption(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("isUpgraded=", isUpgraded), func(t *testing.T) {
			fs := vfs.NewMem()
			f := mvcctest.New(t, mvcctest.Options{
				Store: mvcc.Options{FS: fs, CopyDelay: time.Hour, OnFatalError: func(error) {}}, Log: raftlog.Options{CacheSizeBytes: 1},
			})
			if isUpgraded {
				f.UpgradeFormat()
			}
			at := mvcc.AtRevision(f.Put("key", "current"))
			entries, err := f.Log.ReadEntries(f.Log.GetLastIndex(), f.Log.GetLastIndex()+1, 0)
			require.NoError(t, err)
			segment, err := fs.OpenReadWrite(path.Join(mvcctest.LogDirectory, "0000000001.log"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = segment.WriteAt(mvcc.EncodeValue(nil, []byte("earlier")), entries[0].DataPosition.GetOffset())
			require.NoError(t, errors.Join(err, segment.Close()))
			_, err = readRange(f.Store, mvcc.KeyRange{}, at)
			require.ErrorIs(t, err, mvcc.ErrCorrupt)
			require.ErrorIs(t, f.Store.Flush(t.Context()), mvcc.ErrCorrupt, "the copier")
		})
	}
}
