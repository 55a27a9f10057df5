package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestVerifyRowsDetectsEachMissingRow(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	f.CompactPhysically(f.Put("key", "compacted"))
	f.Put("key", "superseded")
	f.Delete("key")
	f.Apply(mvcctest.Operation{Kind: mvcctest.KindPut, Key: []byte("leased"), Lease: 7})
	for tag, expectedCount := range map[byte]int{'k': 4, 'e': 3, 'l': 1} {
		var detectedCount int
		mvcc.OmitEachRow(t, f.Store, tag, func() {
			if err := f.Store.VerifyRows(); err != nil {
				require.ErrorIs(t, err, mvcc.ErrCorrupt)
				detectedCount++
			}
		})
		require.Equal(t, expectedCount, detectedCount, "tag %c", tag)
	}
	require.NoError(t, f.Store.VerifyRows())
}
