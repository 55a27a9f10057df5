package backup

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

// The shipped unit has 512 MiB, and a member of 2 GiB accepts 2.2 million leases. A listing and a snapshot need about 300 MiB beside the tables.
// The test is not parallel, because it measures the heap of the process.
func TestLeaseTablesFitTheShippedMemoryLimit(t *testing.T) {
	const scaleDivisor = 8
	const leaseCount, maxSizeBytes = 2_200_000 / scaleDivisor, 200 << 20 / scaleDivisor
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := measureHeap()
	table, evidence := newLeaseTable(segmentRecord{}), newLeaseEvidence(segmentRecord{})
	for id := range mvcc.LeaseID(leaseCount) {
		table.setLease(id, recordedLease{})
		evidence.addListedLease(id)
	}
	require.Less(t, measureHeap()-initialBytes, int64(maxSizeBytes), "the tables of leases are too large")
	runtime.KeepAlive([]any{table, evidence})
}

func TestPackedLeaseKeepsEachField(t *testing.T) {
	t.Parallel()
	for _, listingCount := range []uint64{1, 2, 1 << 32} {
		table := newLeaseTable(segmentRecord{})
		table.listingCount = listingCount
		expectedLeases := map[mvcc.LeaseID]recordedLease{}
		for id := range mvcc.LeaseID(24) {
			expectedLeases[id] = recordedLease{
				ttlSeconds: 9_000_000_000 - int64(id), tenantName: []string{"first", "", "second"}[id/8],
				listingCount: listingCount - uint64(id&1), isOwnerRead: id&2 != 0, isOutdated: id&4 != 0,
			}
			table.setLease(id, expectedLeases[id])
		}
		for id := range mvcc.LeaseID(25) {
			expected, exists := expectedLeases[id]
			actual, isRecorded := table.getLease(id)
			require.Equal(t, exists, isRecorded)
			require.Equal(t, expected, actual)
		}
		require.Len(t, table.tenantNames, 3)
	}
}
