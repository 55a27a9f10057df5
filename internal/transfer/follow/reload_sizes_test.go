package follow

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestReloadLeavesTheFreeSpaceThatATargetWithoutAQuotaNeeds(t *testing.T) {
	t.Parallel()
	// A member on a file system of 600 MB reported this usage, and raised NOSPACE after 272 MB of large values.
	disk := &pb.StatusResponse{DbSize: 101_400_000, DbSizeInUse: 100_500_000, DbSizeQuota: 418_700_000}
	large := reloadSizes{totalBytes: 382e6, addedBytes: 281e6, addedKeyBytes: 1e6}
	_, err := large.checkFit(disk)
	require.ErrorContains(t, err, "free disk space")
	_, err = reloadSizes{totalBytes: 200e6, addedBytes: 100e6, addedKeyBytes: 90e6}.checkFit(disk)
	require.ErrorContains(t, err, "free disk space")
	fitsBesideOldKeys, err := reloadSizes{totalBytes: 200e6, addedBytes: 100e6, addedKeyBytes: 1e6}.checkFit(disk)
	require.NoError(t, err)
	require.True(t, fitsBesideOldKeys)

	fitsBesideOldKeys, err = large.checkFit(&pb.StatusResponse{DbSize: disk.DbSizeInUse, DbSizeInUse: disk.DbSizeInUse, DbSizeQuota: disk.DbSizeQuota})
	require.NoError(t, err)
	require.False(t, fitsBesideOldKeys)
}
