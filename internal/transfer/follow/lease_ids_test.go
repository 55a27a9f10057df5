package follow

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

func TestLeaseIDResponseHasTheHeaderAndEachLease(t *testing.T) {
	t.Parallel()
	expectedIDs := []mvcc.LeaseID{math.MinInt64, -1, math.MaxInt64}
	for id := range mvcc.LeaseID(leaseListFragmentBytes) {
		expectedIDs = append(expectedIDs, id)
	}
	listed := &pb.LeaseLeasesResponse{Header: &pb.ResponseHeader{ClusterId: 7}}
	for _, id := range expectedIDs {
		listed.Leases = append(listed.Leases, &pb.LeaseStatus{ID: int64(id)})
	}
	encoded, err := proto.Marshal(listed)
	require.NoError(t, err)

	var response leaseIDResponse
	require.Error(t, response.decodeMessage(encoded[:len(encoded)-1]))
	require.NoError(t, response.decodeMessage(encoded))
	require.Equal(t, expectedIDs, response.ids)
	require.EqualValues(t, 7, response.GetHeader().GetClusterId())
}
