package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// writeWithoutCommit leaves the rows of transactions in the flushed index, as a checkpoint can contain them. The log does not get them.
func writeWithoutCommit(t *testing.T, f *mvcctest.Fixture, transactions [][]mvcctest.Operation) {
	writer := f.Store.BeginWrite()
	defer writer.Abort()
	for _, operations := range transactions {
		var deleted mvcc.DeletedCount
		for _, operation := range operations {
			err := writer.CompleteCount(&deleted)
			require.NoError(t, err)
			switch operation.Kind {
			case mvcctest.KindDeleteRange:
				deleted, err = writer.DeleteRange(operation.Range)
			case mvcctest.KindDeleteLeaseKeys:
				deleted, err = writer.DeleteLeaseKeys(operation.Lease)
			default:
				_, _, err = writer.Put(operation.Key, mvcc.ValueReference{}, operation.Lease)
			}
			require.NoError(t, err)
		}
		writer.EndRevision()
	}
	require.NoError(t, mvcc.CommitAllRows(writer))
	f.Flush()
}

// A restore does not replay the entries of an unfinished write, so the undo alone must give the earlier state.
func TestUndoOfAWriteWithPendingDeletionsEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range *pendingSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := getTuningOptions()["small"]
			options.Store = mvcc.DisableExpansion(options.Store)
			f, w := mvcctest.New(t, options), newDeletionWorkload(seed)
			f.UpgradeFormat()
			for range 30 {
				for range 3 {
					f.ApplyBatch(w.generateDeletionBatch()...)
				}
				for range w.random.IntN(4) {
					mvcc.ExpandChunk(t, f.Store)
				}
				writeWithoutCommit(t, f, append(w.generateDeletionBatch(), w.generateDeletionBatch()...))
				f.Restart()
				requireEqualHistory(t, f.Store, f.Model)
				require.NoError(t, f.Store.VerifyRows())
			}
			requireEqualToModel(t, f.Store, f.Model)
		})
	}
}
