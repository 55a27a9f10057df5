package mvcc_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const smallIndexBytes = 1 << 20

// putKeysUntilRefused puts the same long keys in all fixtures until checkCapacity fails.
func putKeysUntilRefused(t *testing.T, checkCapacity func() error, fixtures ...*mvcctest.Fixture) {
	random := rand.NewChaCha8([32]byte{4})
	for batchCount := 0; checkCapacity() == nil; batchCount++ {
		require.Less(t, batchCount, 20, "no key was refused")
		puts := newRandomKeyPuts(random, 24)
		for _, f := range fixtures {
			f.Apply(puts...)
			require.NoError(t, f.Store.CollectGarbage(t.Context()))
			mvcc.MeasureTables(t, f.Store)
		}
	}
}

func TestLargerStoreRefusesKeysBeforeAReplicaIsFull(t *testing.T) {
	t.Parallel()
	large := mvcctest.New(t, mvcctest.Options{})
	small := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes}})
	putKeysUntilRefused(t, func() error { return large.Store.CheckReplicaKeyCapacity(longKeyBytes, smallIndexBytes) }, large, small)
	require.NoError(t, small.Store.CheckKeyCapacity(longKeyBytes))
	require.NoError(t, large.Store.CheckReplicaKeyCapacity(100, smallIndexBytes))
}

func TestDeletingAllKeysOfAFullIndexStaysBelowTheHardLimit(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes}})
	putKeysUntilRefused(t, func() error { return f.Store.CheckKeyCapacity(longKeyBytes) }, f)
	revision, _ := f.Store.GetRevisions()
	for index, pair := range f.Model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(revision)) {
		// Ten deletions fill a memtable.
		if f.Delete(string(pair.Key)); index%10 == 9 {
			f.Flush()
			require.NoError(t, f.Store.CheckIndexCapacity())
		}
	}
}

func TestLargerStoreAcceptsKeysAgainAfterACompaction(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	checkCapacity := func() error { return f.Store.CheckReplicaKeyCapacity(longKeyBytes, smallIndexBytes) }
	putKeysUntilRefused(t, checkCapacity, f)
	f.Compact(f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{})))
	require.Eventually(t, func() bool { return checkCapacity() == nil }, indexWorkTimeout, time.Millisecond)
}

func TestCompactingAFullIndexOfLargestKeysStaysBelowTheHardLimit(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: smallIndexBytes}})
	putKeysUntilRefused(t, func() error { return f.Store.CheckKeyCapacity(longKeyBytes) }, f)
	f.Compact(f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{})))
	var capacityError error
	require.Eventually(t, func() bool {
		capacityError = f.Store.CheckIndexCapacity()
		return capacityError != nil || f.Store.CheckKeyCapacity(longKeyBytes) == nil
	}, indexWorkTimeout, time.Millisecond)
	require.NoError(t, capacityError)
}
