package space

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/storage/mvcc"
)

func (d *Disk) measureCredit() capacity.Amounts {
	return *d.limits.getCredit(d.measureUsage(), 0).CreditBytes
}

func TestOtherDeletionsLeaveTheSpaceOfLeasedKeys(t *testing.T) {
	disk, fs := openTestDisk(t)
	fs.freeMebibytes = 64 + 200
	disk.setDeletionSizes(mvcc.DeletionSizes{UnleasedBytes: 1 << 30, LeasedBytes: 150 << 20})
	require.Equal(t, capacity.Amounts{capacity.UnleasedDeletion: 50 << 20, capacity.LeasedDeletion: 232 << 20}, disk.measureCredit())
}

func TestDeletionIsNotMeasuredIfAllKeysFit(t *testing.T) {
	disk, fs := openTestDisk(t)
	fs.freeMebibytes = 64 + 200
	disk.setDeletionSizes(mvcc.DeletionSizes{UnleasedBytes: 100 << 20})
	require.Positive(t, disk.measureCredit()[capacity.UnmeasuredDeletion])
}

func TestSmallDeletionsContinueWithoutSpaceAfterEachCompaction(t *testing.T) {
	disk, fs := openTestDisk(t)
	fs.freeMebibytes = 44
	store := &laggingNode{sizes: mvcc.DeletionSizes{UnleasedBytes: 1 << 30}}
	for store.compacted = 1; store.compacted < 3; store.compacted++ {
		disk.measureDeletionSizes(t.Context(), store)
		require.EqualValues(t, 1024<<10, disk.measureCredit()[capacity.UnleasedDeletion])
		store.sizes.UnleasedBytes -= 600 << 10
		disk.measureDeletionSizes(t.Context(), store)
		require.EqualValues(t, 424<<10, disk.measureCredit()[capacity.UnleasedDeletion])
	}
}
