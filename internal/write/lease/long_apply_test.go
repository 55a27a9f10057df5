package lease_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

// testTimeout only turns a hang into a failure.
const testTimeout = time.Minute

func getStatus(t *testing.T, client *clientv3.Client) *pb.StatusResponse {
	status, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err)
	return status
}

// commitRevoke returns once the revoke is committed. The channel gets the result of the call.
func commitRevoke(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) <-chan error {
	result, commitIndex := make(chan error, 1), getStatus(t, client).RaftIndex
	go func() {
		_, err := client.Revoke(t.Context(), id)
		result <- err
	}()
	require.Eventually(t, func() bool { return getStatus(t, client).RaftIndex > commitIndex }, testTimeout, time.Millisecond)
	return result
}

func TestRenewalsOvertakeARevokedLeaseDuringALongApply(t *testing.T) {
	t.Parallel()
	for name, movesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, blockApply := membertest.StartClusterWithApplyGate(t, 3)
			client := members[0].NewClient()
			revokedID, renewedID := grantLease(t, client, longTTLSeconds), grantLease(t, client, longTTLSeconds)
			resumeApply := blockApply()
			commitRevoke(t, client, revokedID)
			for _, member := range members {
				candidate := member.NewClient()
				if status := getStatus(t, candidate); movesLeader && status.Leader != status.Header.MemberId {
					moveLeader(t, members, status.Header.MemberId)
					break
				}
			}

			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
			require.NoError(t, err)
			requireResponse := func(expectedID clientv3.LeaseID, expectedTTLSeconds int64) {
				response, err := stream.Recv()
				require.NoError(t, err)
				require.Equal(t, []int64{int64(expectedID), expectedTTLSeconds}, []int64{response.ID, response.TTL})
			}
			const roundCount, unknownID = 3, -1
			for range roundCount {
				for _, id := range []clientv3.LeaseID{revokedID, unknownID, renewedID} {
					require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
				}
				requireResponse(unknownID, 0)
				requireResponse(renewedID, longTTLSeconds)
			}
			require.NoError(t, stream.CloseSend())
			resumeApply()
			for range roundCount {
				requireResponse(revokedID, 0)
			}
			_, err = stream.Recv()
			require.ErrorIs(t, err, io.EOF)
		})
	}
}

func moveLeader(t *testing.T, members []*membertest.Member, successorID uint64) {
	for _, member := range members {
		client := member.NewClient()
		if status := getStatus(t, client); status.Leader == status.Header.MemberId {
			_, err := client.MoveLeader(t.Context(), successorID)
			require.NoError(t, err)
			return
		}
	}
	require.Fail(t, "no member is the leader")
}

func TestRevokeOutlastsTheRequestTimeoutDuringALongApply(t *testing.T) {
	t.Parallel()
	members, blockApply := membertest.StartClusterWithApplyGate(t, 1)
	client := members[0].NewClient()
	id := grantLease(t, client, longTTLSeconds)
	resumeApply := blockApply()
	result := commitRevoke(t, client, id)
	// This request is later than the revoke, so its timeout is too.
	_, err := client.Put(t.Context(), "key", "")
	require.ErrorContains(t, err, "request timed out")
	resumeApply()
	require.NoError(t, <-result)
}
