package mvcc_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func generateIncompressibleBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never returns an error.
	return data
}

func TestPutKeepingValueStoresTheValueOnce(t *testing.T) {
	t.Parallel()
	const valueSizeBytes = 1 << 20
	keep := mvcctest.Operation{Kind: mvcctest.KindPutKeepingValue, Key: []byte("key")}
	for name, isInline := range map[string]bool{"logged value": false, "inline value of format 2": true} {
		t.Run(name, func(t *testing.T) {
			f := mvcctest.New(t, mvcctest.Options{})
			if f.Put("key", string(generateIncompressibleBytes(1, valueSizeBytes))); isInline {
				f.Apply(keep)
			}
			f.UpgradeFormat()
			for range 20 {
				f.Apply(keep)
			}
			require.NoError(t, f.Store.CollectGarbage(t.Context()))
			require.Less(t, f.Store.GetSizeBytes(), int64(3*valueSizeBytes))

			f.CompactPhysically(f.Apply(keep))
			f.Restart()
			requireEqualToModel(t, f.Store, f.Model)

			f.Delete("key")
			f.CompactPhysically(f.Put("other", ""))
			require.Less(t, f.Store.GetSizeBytes(), int64(valueSizeBytes/2))
			require.Zero(t, mvcc.CountDataRows(t, f.Store)['v'])
		})
	}
}

func TestUndoKeepsOnlyTheInlineRowsOfCommittedVersions(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	f.UpgradeFormat()
	f.Put("shared", "first")
	f.Put("unshared", "second")
	f.Apply(mvcctest.Operation{Kind: mvcctest.KindPutKeepingValue, Key: []byte("shared")})
	writer := f.Store.BeginWrite()
	for _, key := range []string{"shared", "unshared", "unshared"} {
		_, err := writer.PutKeepingValue([]byte(key), mvcc.NoLease)
		require.NoError(t, err)
		writer.EndRevision()
	}
	// A range deletion hands the pending rows to the index.
	_, err := writer.DeleteRange(mvcc.KeyRange{Start: []byte{math.MaxUint8}})
	require.NoError(t, err)
	require.Equal(t, 2, mvcc.CountDataRows(t, f.Store)['v'])
	writer.Abort()

	f.Restart()
	require.Equal(t, 1, mvcc.CountDataRows(t, f.Store)['v'])
	f.CompactPhysically(f.Put("other", ""))
	requireEqualToModel(t, f.Store, f.Model)
}
