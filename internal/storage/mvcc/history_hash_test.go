package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestHistoryHashCoversSupersededValuesAndIgnoresMaintenance(t *testing.T) {
	t.Parallel()
	computeHash := func(supersededValue string, isDefragmented bool) uint32 {
		f := mvcctest.New(t, mvcctest.Options{})
		f.Put("deleted", "value")
		f.Put("key", "first")
		baseRevision := f.Delete("deleted")
		f.Put("key", supersededValue)
		revision := f.Put("key", "last")
		if isDefragmented {
			f.CompactPhysically(baseRevision)
			require.NoError(t, f.Store.Defragment(t.Context()))
			f.Delete("key")
			_, err := f.Store.ComputeHistoryHash(t.Context(), baseRevision-1, revision)
			require.ErrorIs(t, err, mvcc.ErrCompacted)
		}
		hash, err := f.Store.ComputeHistoryHash(t.Context(), baseRevision, revision)
		require.NoError(t, err)
		return hash
	}
	expectedHash := computeHash("second", false)
	require.Equal(t, expectedHash, computeHash("second", true))
	require.NotEqual(t, expectedHash, computeHash("stale!", false))
}
