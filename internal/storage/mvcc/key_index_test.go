package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/keyindex"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func init() { useSmallSteps = mvcc.UseSmallSteps }

// compareSummaries checks the counts and the bounds of r, and returns the number of keys that needed no walk.
func compareSummaries(store *mvcc.Store, model *mvcctest.Model, r mvcc.KeyRange, at mvcc.Sequence, minModRevision mvcc.Revision) (countedKeyCount int, _ error) {
	isCandidate := func(b *keyindex.Bounds) bool { return b.Max[keyindex.ModRevision] >= int64(minModRevision) }
	for expected := model.GetRange(r, at); !r.IsEmpty(); {
		summaries, err := store.ReadSummariesInStep(r, at, isCandidate)
		if err != nil {
			return 0, err
		}
		for _, summary := range summaries {
			keyCount, keyBytes := 0, 0
			for ; len(expected) > 0 && summary.Range.Contains(expected[0].Key); expected, keyCount = expected[1:], keyCount+1 {
				live := &expected[0]
				keyBytes += len(live.Key)
				for attribute, value := range (keyindex.Attributes{int64(live.Sequence.Revision), int64(live.CreateRevision), live.VersionNumber, int64(live.Lease)}) {
					if live.Sequence.Revision >= minModRevision && (value < summary.Bounds.Min[attribute] || value > summary.Bounds.Max[attribute]) {
						return 0, fmt.Errorf("at %s, attribute %d of key %q is %d, outside %v", at, attribute, live.Key, value, summary.Bounds)
					}
				}
			}
			if string(summary.Range.Start) != string(r.Start) || summary.IsCounted && (summary.KeyCount != keyCount || summary.KeyBytes != keyBytes) {
				return 0, fmt.Errorf("at %s, the summary of %q has %v, expected %d keys with %d bytes from %q on", at, summary.Range, summary.KeyTotals, keyCount, keyBytes, r.Start)
			}
			if r.Start = summary.Range.End; summary.IsCounted {
				countedKeyCount += keyCount
			}
		}
		if r.Start == nil {
			break
		}
	}
	return countedKeyCount, nil
}

// The keys grow and shrink by thousands, so buckets split and merge, also in the middle of a write that a crash interrupts.
func TestSummariesEqualModel(t *testing.T) {
	t.Parallel()
	for seed := range *pendingSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const keyCount = 4000
			recorder, random := newCrashRecorder(seed, 1), rand.New(rand.NewPCG(seed, 0))
			f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(mvcc.Options{FS: recorder.getFS(), IndexBytes: 1 << 20})})
			formatKey := func(number int) []byte { return fmt.Appendf(nil, "%04d%0*d", number, 190+number%20, 0) }
			var countedKeyCount atomic.Int64
			requireSummaries := func(t *testing.T, store *mvcc.Store) {
				current, compacted := store.GetRevisions()
				random := rand.New(rand.NewPCG(seed, uint64(current)))
				for _, revision := range []mvcc.Revision{current, max(current-1, compacted), max(compacted, 1)} {
					r := mvcc.KeyRange{Start: formatKey(random.IntN(keyCount / 4))[:4*random.IntN(2)]}
					count, err := compareSummaries(store, f.Model, r, mvcc.AtRevision(revision), revision-mvcc.Revision(random.IntN(8)))
					require.NoError(t, err)
					countedKeyCount.Add(int64(count))
				}
			}
			for step := range 16 {
				var operations []mvcctest.Operation
				first, count := random.IntN(keyCount), 10<<random.IntN(8)
				if step == 0 {
					first, count = 0, keyCount
				}
				for number := first; number < min(first+count, keyCount); number++ {
					operations = append(operations, mvcctest.Operation{Key: formatKey(number), Lease: mvcc.LeaseID(-random.IntN(2))})
				}
				switch step % 8 {
				case 1:
					f.UpgradeFormat()
					mvcc.CompleteConversion(t, f.Store)
				case 2, 5:
					first = random.IntN(keyCount)
					operations = append(operations, mvcctest.NewDeleteRange(mvcc.KeyRange{Start: formatKey(first), End: formatKey(first + 25<<random.IntN(8))}))
				case 4:
					f.Compact(f.Model.GetRevision() - 1)
				case 7:
					for mvcc.CountPendingDeletions(f.Store) > 0 {
						mvcc.ExpandChunk(t, f.Store)
						requireSummaries(t, f.Store)
					}
					f.Restart()
				}
				f.Apply(operations...)
				recorder.acknowledgeWrites(f.Store)
				requireSummaries(t, f.Store)
			}
			require.Greater(t, countedKeyCount.Load(), int64(10*keyCount))
			f.Close()
			recorder.checkImages(t, f.Model, func(t *testing.T, recovered *mvcctest.Fixture, _ crashImage) { requireSummaries(t, recovered.Store) })
		})
	}
}

func TestConversionBesideWritesAndReadsSurvivesCrashes(t *testing.T) {
	t.Parallel()
	for seed := range *pendingSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			recorder, w, options := newCrashRecorder(seed, 3), newWorkload(seed), getTuningOptions()["tiny"]
			options.Store.FS = recorder.getFS()
			f := mvcctest.New(t, options)
			writeBatch := func() {
				f.ApplyBatch(w.generateBatch()...)
				w.compactRandomly(f)
				recorder.acknowledgeWrites(f.Store)
			}
			for range 40 {
				writeBatch()
			}
			f.UpgradeFormat()
			require.False(t, mvcc.IsConverted(f.Store))
			runWithReaders(t, f, seed, func() {
				for range 30 {
					writeBatch()
				}
			})
			requireEqualToModel(t, f.Store, f.Model)
			mvcc.CompleteConversion(t, f.Store)
			requireEqualToModel(t, f.Store, f.Model)
			f.CompactPhysically(f.Put("last", "value"))
			rowCounts := mvcc.CountDataRows(t, f.Store)
			require.Zero(t, rowCounts['D']+rowCounts['H']+rowCounts['k'])
			f.Close()
			recorder.checkImages(t, f.Model, func(*testing.T, *mvcctest.Fixture, crashImage) {})
		})
	}
}

func TestKeysThatWereDeletedOftenEqualModelAtEachRevision(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	f.UpgradeFormat()
	var transactions [][]mvcctest.Operation
	for number := range 150 {
		key := []byte{"abbbbbc"[number%7]}
		if number%3 == 2 {
			transactions = append(transactions, []mvcctest.Operation{mvcctest.NewDelete(key)})
		} else {
			transactions = append(transactions, []mvcctest.Operation{mvcctest.NewPut(key, nil)})
		}
	}
	current := f.ApplyBatch(transactions...)
	f.Flush()
	for revision := mvcc.Revision(1); revision <= current; revision++ {
		at := mvcc.AtRevision(revision)
		require.NoError(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, at))
		var descending []mvcctest.KeyValue
		_, _, err := f.Store.VisitVersionsDescendingInStep(mvcc.KeyRange{}, at, 100, func(version *mvcc.Version) bool {
			descending = slices.Insert(descending, 0, mvcctest.NewKeyValue(version, nil))
			return true
		})
		require.NoError(t, err)
		require.Equal(t, f.Model.GetRange(mvcc.KeyRange{}, at), descending, "revision %d", revision)
	}
}

func TestWalksOverRecentDeletionsCauseACheckpoint(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{CopyDelay: time.Hour}})
	f.UpgradeFormat()
	operations := []mvcctest.Operation{mvcctest.NewPut([]byte("first"), nil)}
	for number := range 300 {
		key := fmt.Append(nil, "key", number)
		operations = append(operations, mvcctest.NewPut(key, nil), mvcctest.NewDelete(key))
	}
	f.Apply(operations...)
	require.Equal(t, 301, mvcc.CountExaminedKeys(t, f.Store, mvcc.KeyRange{}))
	require.Eventually(t, func() bool { return mvcc.CountExaminedKeys(t, f.Store, mvcc.KeyRange{}) == 1 }, time.Minute, time.Millisecond)
}
