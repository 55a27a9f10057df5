package mvcc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestOversizedIndexOpensAfterTheDeletionOfItsKeys(t *testing.T) {
	t.Parallel()
	const keyCount, keyBytes = 12, 130_000
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes}})
	random, key := rand.NewChaCha8([32]byte{6}), make([]byte, keyBytes)
	for range keyCount {
		_, _ = random.Read(key) // It cannot fail.
		f.Put(string(key), "")
	}
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	f.Restart()
	t.Log("the index opens before the deletion")
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	f.Flush()
	f.Restart()
}

const oversizedKeyBytes = 60_000

// newOversizedIndex has one table for each key. It also returns the options that open its store again.
func newOversizedIndex(t *testing.T, keyCount int) (*mvcctest.Fixture, mvcc.Options) {
	options := mvcc.Options{FS: vfs.NewMem(), Directory: mvcctest.StoreDirectory, IndexBytes: smallIndexBytes}
	f := mvcctest.New(t, mvcctest.Options{Store: options})
	random, key := rand.NewChaCha8([32]byte{6}), make([]byte, oversizedKeyBytes)
	for range keyCount {
		_, _ = random.Read(key) // It cannot fail.
		f.Put(string(key), "")
	}
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	options.Log = f.Log
	return f, options
}

func TestRecoveryOfAnOversizedIndexMergesItsTables(t *testing.T) {
	t.Parallel()
	const keyCount = 16
	f, options := newOversizedIndex(t, keyCount)
	writer := f.Store.BeginWrite()
	_, err := writer.DeleteRange(mvcc.KeyRange{})
	require.NoError(t, err)
	writer.Abort()
	require.NoError(t, f.Store.FlushIndex(t.Context()))
	require.NoError(t, f.Store.Close())

	store, err := mvcc.Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	// The charge is four key sizes for each table. Without merges, each key has about two. With them, it has about one.
	require.Less(t, mvcc.GetTableMetadataBytes(store), int64(4*oversizedKeyBytes*keyCount*3/2))
	requireEqualToModel(t, store, f.Model)
}

func TestOversizedIndexStatesTheBudgetThatItsKeysNeed(t *testing.T) {
	t.Parallel()
	f, options := newOversizedIndex(t, 3)
	require.NoError(t, f.Store.Close())
	options.DataLimit = 128 * oversizedKeyBytes
	_, err := mvcc.Open(options)
	require.ErrorIs(t, err, budget.ErrDataTooLarge)
	require.ErrorContains(t, err, "raise --memory-budget to 59MiB")
	options.DataLimit = 59 << 20
	store, err := mvcc.Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}
