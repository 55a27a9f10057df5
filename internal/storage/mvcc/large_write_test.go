package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// Each write has dozens of batches, and more keys than the Writer's cache has entries.
func TestLargeWritesEqualModelAndSurviveCrashes(t *testing.T) {
	t.Parallel()
	const seed = 1
	recorder, w := newCrashRecorder(seed, 2), newWorkload(seed)
	w.keys = w.keys[:100]
	for index := range 400 {
		w.keys = append(w.keys, fmt.Appendf(nil, "key%03d", index))
	}
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.UseSmallSteps(mvcc.DeferSmallDeletions(mvcc.Options{FS: recorder.getFS(), IndexBytes: 1 << 20}))})
	replica := mvcctest.New(t, mvcctest.Options{Store: mvcc.DeferSmallDeletions(mvcc.Options{})})
	f.UpgradeFormat()
	replica.UpgradeFormat()
	runWithReaders(t, f, seed, func() {
		for range 8 {
			var batch [][]mvcctest.Operation
			for range 60 {
				batch = append(batch, w.generateBatch()...)
			}
			require.Equal(t, replica.ApplyBatch(batch...), f.ApplyBatch(batch...))
			require.Equal(t, replica.Store.GetStateHash(), f.Store.GetStateHash())
			recorder.acknowledgeWrites(f.Store)
		}
	})
	requireEqualToModel(t, f.Store, f.Model)
	f.Close()
	recorder.checkImages(t, f.Model, func(*testing.T, *mvcctest.Fixture, crashImage) {})
}

func TestExpansionKeepsLeaseRowsOfAnOpenWrite(t *testing.T) {
	t.Parallel()
	const keyCount, lease = 100, 1
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(mvcc.DeferSmallDeletions(mvcc.Options{IndexBytes: 1 << 20}))})
	f.UpgradeFormat()
	var puts []mvcctest.Operation
	for index := range keyCount {
		puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%0500d", index), Lease: lease})
	}
	f.Apply(puts...)
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	applied, writer := f.Store.GetAppliedState(), f.Store.BeginWrite()
	defer writer.Abort()
	for index, put := range puts {
		_, _, err := writer.Put(put.Key, mvcc.ValueReference{}, lease)
		require.NoError(t, err)
		// The next chunk has the last two keys.
		if index > 1 && index%2 == 1 {
			require.NoError(t, mvcc.CommitAllRows(writer))
			mvcc.ExpandChunk(t, f.Store)
		}
	}
	require.NoError(t, writer.Commit(applied))
	require.Equal(t, keyCount, mvcc.CountDataRows(t, f.Store)['l'])
}
