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

func TestVerifyRowsIgnoresAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	f.Put("deleted", "value")
	f.Compact(f.Apply(mvcctest.Operation{Kind: mvcctest.KindPut, Key: []byte("compacted"), Lease: 7}))
	f.Put("uncompacted", "value")
	writer := f.Store.BeginWrite()
	defer writer.Abort()
	for _, key := range []string{"new", "compacted", "uncompacted", "compacted", "deleted"} {
		var err error
		if key == "deleted" {
			_, err = writer.DeleteRange(mvcc.NewKeyRange([]byte(key), nil))
		} else {
			_, _, err = writer.Put([]byte(key), mvcc.ValueReference{}, 8)
		}
		require.NoError(t, err)
		writer.EndRevision()
		for _, commitRows := range []func(*mvcc.Writer) error{mvcc.CommitAllRows} {
			require.NoError(t, commitRows(writer))
			require.NoError(t, f.Store.VerifyRows(), "key %q", key)
		}
	}
}
