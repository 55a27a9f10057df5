package differential

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
)

// TestLockAndElectionHaveEtcdsWireFormat covers the names and field numbers, which the JSON of gatewayScript does not show.
func TestLockAndElectionHaveEtcdsWireFormat(t *testing.T) {
	t.Parallel()
	binaries := prepareBinaries(t)
	etcd := startServer(t, binaries.etcd, serverOptions{memberCount: 1, arguments: []string{"--unsafe-no-fsync"}})
	levee := startServer(t, binaries.levee, serverOptions{memberCount: 1, arguments: []string{"--witness-directory=" + t.TempDir()}})
	name, key := []byte("name"), []byte("name/1f")
	leader := &v3electionpb.LeaderKey{Name: name, Key: key, Rev: 4, Lease: 31}
	for _, call := range []authCall{
		{pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: 31, TTL: 3600}, &pb.LeaseGrantResponse{}, false},
		{v3lockpb.Lock_Lock_FullMethodName, &v3lockpb.LockRequest{Name: name, Lease: 31}, &v3lockpb.LockResponse{}, false},
		{v3lockpb.Lock_Unlock_FullMethodName, &v3lockpb.UnlockRequest{Key: key}, &v3lockpb.UnlockResponse{}, false},
		{v3electionpb.Election_Campaign_FullMethodName, &v3electionpb.CampaignRequest{Name: name, Lease: 31, Value: []byte("a")}, &v3electionpb.CampaignResponse{}, false},
		{v3electionpb.Election_Leader_FullMethodName, &v3electionpb.LeaderRequest{Name: name}, &v3electionpb.LeaderResponse{}, false},
		{v3electionpb.Election_Proclaim_FullMethodName, &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte("b")}, &v3electionpb.ProclaimResponse{}, false},
		{v3electionpb.Election_Observe_FullMethodName, &v3electionpb.LeaderRequest{Name: name}, &v3electionpb.LeaderResponse{}, true},
		{v3electionpb.Election_Resign_FullMethodName, &v3electionpb.ResignRequest{Leader: leader}, &v3electionpb.ResignResponse{}, false},
	} {
		expected := authServer{server: etcd}.invokeAs(t.Context(), "", call)
		require.Equal(t, proto.MessageName(call.emptyResponse), proto.MessageName(expected), expected)
		require.NoError(t, compareMessages(func() string { return call.method }, expected, authServer{server: levee}.invokeAs(t.Context(), "", call)))
	}
}
