package follow

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

func TestReloadLeavesTheFreeSpaceThatATargetWithoutAQuotaNeeds(t *testing.T) {
	t.Parallel()
	// A member on a file system of 600 MB reported this usage, and raised NOSPACE after 272 MB of large values.
	const availableBytes int64 = 418_700_000 - 101_400_000 - 418_700_000/4
	shortKey, longKey := make([]byte, 4), make([]byte, 58)
	require.Greater(t, 27_200*estimateDiskBytes(shortKey, mvcc.NoLease, 10_000), availableBytes)
	// A quota counts 100 MB for each of these.
	require.Greater(t, 1_000_000*estimateDiskBytes(longKey, mvcc.NoLease, 10), availableBytes)
	require.Less(t, 10_000*estimateDiskBytes(shortKey, mvcc.NoLease, 10_000), availableBytes)
}

func TestDiskEstimateCountsTheCopiesOfStagedValues(t *testing.T) {
	t.Parallel()
	const putCount, valueBytes = 20, 100_000
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(value)
	// A member with 1.6 times the size of the values available raised NOSPACE for one revision, and loaded single Puts.
	members := []memberSpace{{availableBytes: 2 * putCount * valueBytes}}
	checkFit := func(putsPerRevision int) error {
		estimate := (&copier{batcher: changes.Batcher{RequestLimitBytes: 2 * valueBytes}}).newDiskEstimate()
		for index := range putCount {
			keyValue := &mvccpb.KeyValue{Key: []byte{byte(index)}, Value: value, ModRevision: int64(2 + index/putsPerRevision)}
			require.NoError(t, estimate.addEvent(t.Context(), keyValue, false))
		}
		return estimate.checkFit(t.Context(), members, "the reload", "")
	}
	require.NoError(t, checkFit(1))
	require.ErrorContains(t, checkFit(putCount), "database space exceeded")
}
