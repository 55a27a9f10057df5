package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/member/membertest"
)

// requireRefusalAwaitsRequest opens a watch stream of clientv3 without a request, which m must keep for its timeout of 1 s.
// gRPC returns io.EOF for a repeated stream that ends before it has written the request, and clientv3 then ends its watches.
func requireRefusalAwaitsRequest(t *testing.T, m *membertest.Member, metadataPairs ...string) {
	ctx, client, startTime := newWatchContext(t), pb.NewWatchClient(m.NewClient().ActiveConnection()), time.Now()
	stream, err := client.Watch(metadata.AppendToOutgoingContext(ctx, metadataPairs...))
	require.NoError(t, err)
	_, err = stream.Recv()
	requireResumableError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), time.Second)
}

func TestCutOffMemberRefusesAWatchOnlyAfterItsRequest(t *testing.T) {
	t.Parallel()
	members, ctx := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500"), newWatchContext(t)
	members[1].Stop()
	waitUntilLeaderless(ctx, t, members[0])
	waitForRedirection(ctx, t, members[0])
	requireRefusalAwaitsRequest(t, members[0], rpctypes.TokenFieldNameGRPC, "token")
}

func TestRebootedMemberRefusesAWatchOnlyAfterItsRequest(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2)
	for _, m := range members {
		m.Stop()
	}
	rebooted := members[0]
	rebooted.Arguments[slices.Index(rebooted.Arguments, "--witness-directory")+1] = t.TempDir()
	rebooted.Start()
	_, err := rebooted.NewClient().Status(newWatchContext(t), rebooted.ClientURL)
	require.NoError(t, err)
	requireRefusalAwaitsRequest(t, rebooted)
}
