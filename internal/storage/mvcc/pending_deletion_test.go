package mvcc_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

var pendingSeedCount = flag.Uint64("pending-seed-count", 2, "number of seeds in the tests of pending deletions")

func newDeletionWorkload(seed uint64) *workload {
	w := newWorkload(seed)
	w.keys = w.keys[:40]
	return w
}

// generateDeletionBatch returns transactions that often delete ranges and leases, and put the same keys again.
func (w *workload) generateDeletionBatch() [][]mvcctest.Operation {
	transactions := make([][]mvcctest.Operation, 1+w.random.IntN(3))
	for index := range transactions {
		for range 1 + w.random.IntN(2)*w.random.IntN(16) {
			operation := mvcctest.Operation{Key: w.chooseKey(), Value: []byte{byte(w.random.Uint32())}, Lease: mvcc.LeaseID(-w.random.IntN(leaseCount))}
			choice := w.random.IntN(24)
			switch {
			case choice == 0:
				operation = mvcctest.NewDeleteRange(w.chooseRange())
			case choice == 1 && operation.Lease != mvcc.NoLease:
				operation.Kind = mvcctest.KindDeleteLeaseKeys
			case choice == 2:
				operation = mvcctest.NewDelete(operation.Key)
			case choice < 6:
				operation.Kind = mvcctest.KindPutKeepingValue
			}
			transactions[index] = append(transactions[index], operation)
			if choice < 2 && w.random.IntN(2) == 0 {
				break
			}
		}
	}
	return transactions
}

// requireEqualReads covers the reads that requireEqualToModel does not.
func requireEqualReads(t *testing.T, f *mvcctest.Fixture, keys [][]byte) {
	at := mvcc.AtRevision(f.Model.GetRevision())
	var expected, actual []mvcc.Sequence
	sequences := map[string]mvcc.Sequence{}
	for _, live := range slices.Backward(f.Model.GetRange(mvcc.KeyRange{}, at)) {
		expected, sequences[string(live.Key)] = append(expected, live.Sequence), live.Sequence
	}
	_, _, err := f.Store.VisitVersionsDescendingInStep(mvcc.KeyRange{}, at, math.MaxInt, func(version *mvcc.Version) bool {
		actual = append(actual, version.Sequence)
		return true
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, key := range keys {
		version, _, err := f.Store.GetVersion(key, at)
		require.NoError(t, err)
		require.Equal(t, sequences[string(key)], version.Sequence, "key %q", key)
	}
}

// requireChangedKeys checks what FindDeletedRange knows against the model. It counts the known revisions with an event outside their deletions.
func requireChangedKeys(t *testing.T, f *mvcctest.Fixture, first mvcc.Revision) (mixedCount int) {
	for revision := first; revision <= f.Model.GetRevision(); revision++ {
		changed, isKnown := f.Store.FindDeletedRange(revision)
		if !isKnown {
			continue
		}
		events, isMixed := f.Model.GetEvents(mvcc.KeyRange{}, revision, revision), false
		for index, event := range events {
			require.True(t, changed.Overlaps(mvcc.NewKeyRange(event.Key, nil)), "event %s", event.Sequence)
			span := changed.FindSpan(event.Sequence)
			if isMixed = isMixed || span == nil; span != nil {
				require.True(t, span.Keys.Contains(event.Key), "event %s", event.Sequence)
				require.True(t, event.Sequence == span.First || bytes.Compare(events[index-1].Key, event.Key) < 0, "event %s", event.Sequence)
			}
		}
		if isMixed {
			mixedCount++
		}
	}
	return mixedCount
}

func TestPendingDeletionsEqualModel(t *testing.T) {
	t.Parallel()
	for seed := range *pendingSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			recorder, options := newCrashRecorder(seed, 2), getTuningOptions()["small"]
			options.Store = mvcc.DisableExpansion(options.Store)
			options.Store.FS = recorder.getFS()
			// replica expands at other times and in other chunks.
			f, replica, w := mvcctest.New(t, options), mvcctest.New(t, mvcctest.Options{Store: mvcc.DeferSmallDeletions(mvcc.Options{})}), newDeletionWorkload(seed)
			f.UpgradeFormat()
			replica.UpgradeFormat()
			maxPendingCount, mixedCount := 0, 0
			for batchIndex := range 60 {
				batch := w.generateDeletionBatch()
				if _, compacted := f.Store.GetRevisions(); batchIndex%8 == 7 {
					batch = append(batch, []mvcctest.Operation{{Kind: mvcctest.KindCompact, Revision: max(w.chooseRevision(f.Store), compacted+1)}})
				}
				firstRevision := f.Model.GetRevision() + 1
				require.Equal(t, replica.ApplyBatch(batch...), f.ApplyBatch(batch...))
				mixedCount += requireChangedKeys(t, f, firstRevision)
				require.Equal(t, replica.Store.GetStateHash(), f.Store.GetStateHash())
				recorder.acknowledgeWrites(f.Store)
				for range w.random.IntN(4) {
					mvcc.ExpandChunk(t, f.Store)
				}
				switch batchIndex % 30 {
				case 10:
					f.Restart()
				case 20:
					replica.InstallSnapshot(f)
					requireEqualToModel(t, replica.Store, f.Model)
				}
				maxPendingCount = max(maxPendingCount, mvcc.CountPendingDeletions(f.Store))
				requireEqualHistory(t, f.Store, f.Model)
				requireEqualReads(t, f, w.keys)
				require.NoError(t, f.Store.VerifyRows())
				require.NoError(t, checkRandomRead(f, w))
			}
			require.Greater(t, maxPendingCount, 1)
			require.Positive(t, mixedCount)
			requireEqualToModel(t, f.Store, f.Model)
			f.CompactPhysically(f.Put("last", "value"))
			requireEqualToModel(t, f.Store, f.Model)
			rowCounts := mvcc.CountDataRows(t, f.Store)
			require.Len(t, f.Model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(f.Model.GetRevision())), rowCounts['C'])
			require.Zero(t, rowCounts['D']+rowCounts['H']+rowCounts['k'])
			require.Zero(t, rowCounts['r'])
			f.Close()
			recorder.checkImages(t, f.Model, func(*testing.T, *mvcctest.Fixture, crashImage) {})
		})
	}
}

func TestReadsEqualModelDuringExpansion(t *testing.T) {
	t.Parallel()
	for seed := range *pendingSeedCount {
		f, w := mvcctest.New(t, getTuningOptions()["small"]), newDeletionWorkload(seed)
		f.UpgradeFormat()
		runWithReaders(t, f, seed, func() {
			for range 60 {
				earlier := f.Model.GetRevision()
				require.NoError(t, compareEvents(f.Store, f.Model, earlier+1, f.ApplyBatch(w.generateDeletionBatch()...)), "seed %d", seed)
				w.compactRandomly(f)
			}
		})
		requireEqualToModel(t, f.Store, f.Model)
		requireEqualHistory(t, f.Store, f.Model)
		f.Close()
	}
}

func TestChangedKeysOfManyWritesStaySeparateFromOtherPrefixes(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DeferSmallDeletions(mvcc.Options{})})
	f.UpgradeFormat()
	newPuts := func(prefix string) (puts []mvcctest.Operation) {
		for number := range 40 {
			puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "%s%d", prefix, number), nil))
		}
		return puts
	}
	f.Apply(newPuts("m/")...)
	revision := f.Apply(slices.Concat(newPuts("z/"), []mvcctest.Operation{mvcctest.NewDeleteRange(mvcc.NewKeyRange([]byte("m/"), []byte("m0")))}, newPuts("a/"))...)
	require.Equal(t, 1, requireChangedKeys(t, f, revision))
	changed, _ := f.Store.FindDeletedRange(revision)
	require.LessOrEqual(t, len(changed.Ranges), 16)
	require.False(t, changed.Overlaps(mvcc.NewKeyRange([]byte("b"), []byte("m"))))
	require.False(t, changed.Overlaps(mvcc.NewKeyRange([]byte("n"), []byte("z"))))
}

// The rows that a Commit writes are the work for which other requests wait.
func TestLargeDeletionIsAppliedWithBoundedWork(t *testing.T) {
	t.Parallel()
	const keyCount, lease = 1000, -1
	// 512 of these keys, with their overhead of 128 bytes, are the 512 KiB that the format specifies.
	const keyBytes, immediateCount = 896, 512
	for name, deleteKeys := range map[string]func(*mvcc.Writer) (mvcc.DeletedCount, error){
		"range": func(writer *mvcc.Writer) (mvcc.DeletedCount, error) { return writer.DeleteRange(mvcc.KeyRange{}) },
		"lease": func(writer *mvcc.Writer) (mvcc.DeletedCount, error) { return writer.DeleteLeaseKeys(lease) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(mvcc.Options{})})
			var puts []mvcctest.Operation
			for number := range keyCount {
				puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%0*d", keyBytes, number), Lease: lease})
			}
			putAndDelete := func() mvcc.DeletedCount {
				f.Apply(puts...)
				writer := f.Store.BeginWrite()
				count, err := deleteKeys(writer)
				require.NoError(t, err)
				f.AppendEntry([]mvcctest.Operation{mvcctest.NewDeleteRange(mvcc.KeyRange{})})
				require.NoError(t, writer.Commit(mvcc.AppliedState{Index: f.Log.GetLastIndex(), Term: 1}))
				return count
			}
			require.Equal(t, mvcc.DeletedCount{KeyCount: keyCount}, putAndDelete(), "earlier formats have no pending deletions")

			f.UpgradeFormat()
			mvcc.CompleteConversion(t, f.Store)
			count := putAndDelete()
			require.NoError(t, f.Store.Flush(t.Context()))
			deletionIndex := f.Store.GetAppliedState().Index
			require.Equal(t, keyCount+immediateCount, mvcc.CountDataRows(t, f.Store)['D'])
			f.Put(string(puts[keyCount-1].Key), "created again")
			for !count.IsComplete() {
				require.NoError(t, f.Store.CountDeletedKeysInStep(&count))
			}
			require.EqualValues(t, keyCount, count.KeyCount)
			require.Equal(t, deletionIndex-1, f.Store.GetExpandedIndex(), "disk credit must not count the deletion as written")

			requireEqualToModel(t, f.Store, f.Model)
			require.Equal(t, 2*keyCount, mvcc.CountDataRows(t, f.Store)['D'], "MeasureDeletionSizes must wait for the tombstones")
			require.Equal(t, deletionIndex+1, f.Store.GetExpandedIndex())
		})
	}
}

func TestKeysOfPendingDeletionsAreCharged(t *testing.T) {
	t.Parallel()
	const deletionCount, keyBytes = 16, 64 << 10
	// Each deletion retains its first key, its next key and its end.
	const retainedBytes = deletionCount * 3 * keyBytes
	ledger := budget.NewLedger(64<<20, 0)
	options := mvcc.DeferSmallDeletions(mvcc.Options{IndexBytes: 64 << 20, IndexTables: ledger.AddCache("tables", 0, 0, 1)})
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(options)})
	go ledger.ResizeCaches(t.Context())
	f.UpgradeFormat()
	for lease := mvcc.LeaseID(1); lease <= deletionCount; lease++ {
		for number := range 3 {
			f.Apply(mvcctest.Operation{Key: fmt.Appendf(nil, "%0*d%d", keyBytes-1, lease, number), Lease: lease})
		}
		f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: lease})
	}
	require.Equal(t, deletionCount, mvcc.CountPendingDeletions(f.Store))
	require.Eventually(t, func() bool { return ledger.GetStatus().UsedBytes >= retainedBytes }, indexWorkTimeout, time.Millisecond)

	for mvcc.CountPendingDeletions(f.Store) > 0 {
		mvcc.ExpandChunk(t, f.Store)
	}
	require.Eventually(t, func() bool { return ledger.GetStatus().UsedBytes < retainedBytes }, indexWorkTimeout, time.Millisecond)
}
