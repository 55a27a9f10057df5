package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/server/member/membertest"
)

// A member reads no further renewals of a stream whose responses it cannot send.
func TestUnreadRenewalsPostponeExpiryOnEveryMember(t *testing.T) {
	t.Parallel()
	const ttlSeconds, minLifetime, unreadCount = 6, 9 * time.Second, 4000
	for _, member := range membertest.StartCluster(t, 3) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "http://"),
				grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
			require.NoError(t, err)
			defer func() { require.NoError(t, connection.Close()) }()
			stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(t.Context())
			require.NoError(t, err)
			client := member.NewClient()
			otherID, id := grantLease(t, client, longTTLSeconds), grantLease(t, client, ttlSeconds)
			attachKeys(t, client, id, []string{member.ClientURL})
			sendTime := time.Now()
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
			for range unreadCount {
				require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(otherID)}))
			}
			deletion := <-client.Watch(t.Context(), member.ClientURL, clientv3.WithRev(1), clientv3.WithFilterPut())
			require.Len(t, deletion.Events, 1)
			require.Greater(t, time.Since(sendTime), minLifetime)
		})
	}
}
