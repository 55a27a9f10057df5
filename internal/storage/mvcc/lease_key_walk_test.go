package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func countBlockReads(store *mvcc.Store, read func()) int64 {
	before := mvcc.GetIndexMetrics(store).BlockCache
	read()
	after := mvcc.GetIndexMetrics(store).BlockCache
	return after.Hits + after.Misses - before.Hits - before.Misses
}

func TestLeaseKeysAreFoundWithoutTheRowsOfAPendingDeletion(t *testing.T) {
	t.Parallel()
	const keyCount, lease = 12_000, mvcc.LeaseID(-1)
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(mvcc.Options{})})
	f.UpgradeFormat()
	putKeys := func(step int) {
		var puts []mvcctest.Operation
		for number := keyCount - 1; number >= 0; number -= step {
			puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%08d/%0100d", number, number), Lease: lease})
		}
		f.Apply(puts...)
	}
	putKeys(1)
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	putKeys(keyCount / 10)
	f.Restart()
	require.Equal(t, 1, mvcc.CountPendingDeletions(f.Store))
	// The lookup of one key reads at least one block.
	require.Less(t, countBlockReads(f.Store, func() {
		require.NoError(t, f.Store.VisitLeaseKeys(lease, nil, func([]byte) bool { return true }))
	}), int64(keyCount/2))
	require.Less(t, countBlockReads(f.Store, func() {
		f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: lease})
	}), int64(keyCount/2))
	requireEqualHistory(t, f.Store, f.Model)
}

// The later Puts exceed both the memory and the first limit of events of one search.
func TestLeaseKeysEqualModelAfterManyPutsIntoAPendingDeletion(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	options := getTuningOptions()["tiny"]
	options.Store = mvcc.DisableExpansion(options.Store)
	f, random := mvcctest.New(t, options), rand.New(rand.NewPCG(1, 0))
	f.UpgradeFormat()
	putKeys := func(count int) {
		var puts []mvcctest.Operation
		for _, number := range random.Perm(keyCount)[:count] {
			puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%03d/%0400d", number, 0), Lease: mvcc.LeaseID(-random.IntN(3))})
		}
		f.ApplyBatch(slices.Collect(slices.Chunk(puts, 7))...)
	}
	putKeys(keyCount)
	for round := range 6 {
		if round%3 == 0 {
			f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("02"), End: [][]byte{nil, []byte("17")}[round/3]}))
		}
		putKeys(40)
		mvcc.ExpandChunk(t, f.Store)
		requireEqualHistory(t, f.Store, f.Model)
	}
	f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: -1})
	requireEqualHistory(t, f.Store, f.Model)
}
