package backup

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The shipped unit has 512 MiB, and a member of 2 GiB accepts 2.2 million leases. A listing and a snapshot need about 300 MiB beside the tables.
func TestLeaseTablesFitTheShippedMemoryLimit(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the tables of leases are too large", func(t *testing.T) {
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
			table.recorded[id] = recordedLease{}
			evidence.addListedLease(id)
		}
		require.Less(t, measureHeap()-initialBytes, int64(maxSizeBytes), "the tables of leases are too large")
		runtime.KeepAlive([]any{table, evidence})
	})
}
