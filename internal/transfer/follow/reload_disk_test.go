package follow

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

func TestReloadLeavesTheFreeSpaceThatATargetWithoutAQuotaNeeds(t *testing.T) {
	t.Parallel()
	// A member on a file system of 600 MB reported this usage, and raised NOSPACE after 272 MB of large values.
	availableBytes := estimateAvailableBytes(&pb.StatusResponse{DbSize: 101_400_000, DbSizeInUse: 100_500_000, DbSizeQuota: 418_700_000})
	shortKey, longKey := make([]byte, 4), make([]byte, 58)
	require.Greater(t, 27_200*estimateDiskBytes(shortKey, mvcc.NoLease, 10_000), availableBytes)
	// A quota counts 100 MB for each of these.
	require.Greater(t, 1_000_000*estimateDiskBytes(longKey, mvcc.NoLease, 10), availableBytes)
	require.Less(t, 10_000*estimateDiskBytes(shortKey, mvcc.NoLease, 10_000), availableBytes)

	require.EqualValues(t, math.MaxInt64, estimateAvailableBytes(&pb.StatusResponse{DbSize: 100_500_000, DbSizeInUse: 100_500_000, DbSizeQuota: 418_700_000}))
}
