package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	redirectionText    = "there is no connection available"
	pollingReadTimeout = 500 * time.Millisecond
)

// waitForRedirection returns a client of m that does not retry, once m has redirected a read of it.
func waitForRedirection(ctx context.Context, t *testing.T, m *membertest.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, MaxUnaryRetries: 1, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	for err == nil || rpctypes.ErrorDesc(err) != redirectionText {
		require.NoError(t, ctx.Err())
		// A read that is admitted before the member notices its delay waits for the request timeout.
		readContext, cancel := context.WithTimeout(ctx, pollingReadTimeout)
		_, err = client.Get(readContext, "key")
		cancel()
	}
	return client
}

func waitUntilLeaderless(ctx context.Context, t *testing.T, m *membertest.Member) {
	for client := pb.NewMaintenanceClient(m.NewClient().ActiveConnection()); ; time.Sleep(10 * time.Millisecond) {
		response, err := client.Status(ctx, &pb.StatusRequest{})
		require.NoError(t, err)
		if response.Leader == 0 {
			return
		}
	}
}

func TestMemberWithAHungDiskRedirectsWritesWithoutProposingThem(t *testing.T) {
	t.Parallel()
	members, blockSyncs := startClusterWithSyncGate(t)
	ctx, hung, healthy := newWatchContext(t), members[0], members[1].NewClient()
	watch, err := openRawWatch(ctx, t, hung)
	require.NoError(t, err)
	resume := blockSyncs()
	defer resume()
	firstRevision := putWatchedKeys(t, healthy, 1, 1)
	// A delay can end by itself, but not the stall that ends this watch.
	_, err = watch.Recv()
	requireResumableError(t, err)
	single := waitForRedirection(ctx, t, hung)

	_, err = single.Put(ctx, "refused", "")
	require.ErrorContains(t, err, redirectionText)
	_, err = single.Get(ctx, "key", clientv3.WithSerializable())
	require.NoError(t, err)
	_, err = single.Txn(ctx).Then(clientv3.OpGet("key", clientv3.WithSerializable())).Commit()
	require.NoError(t, err)
	_, err = single.Status(ctx, hung.ClientURL)
	require.NoError(t, err)

	const putCount = 10
	moving := hung.NewClient()
	moving.SetEndpoints(hung.ClientURL, members[1].ClientURL)
	for index := range int64(putCount) {
		response, err := moving.Put(ctx, fmt.Sprint("moved/", index), "")
		require.NoError(t, err)
		require.Equal(t, firstRevision+1+index, response.Header.Revision)
	}

	resume()
	response, err := hung.NewClient().Put(ctx, "last", "")
	require.NoError(t, err)
	require.Equal(t, firstRevision+putCount+1, response.Header.Revision, "a redirected write was applied")
}

func TestMemberWithoutALeaderRedirectsOnlyClientV3(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500")
	ctx, remaining := newWatchContext(t), members[0]
	watch, err := openRawWatch(ctx, t, remaining)
	require.NoError(t, err)
	members[1].Stop()
	waitUntilLeaderless(ctx, t, remaining)
	waitForRedirection(ctx, t, remaining)

	connection, err := grpc.NewClient(strings.TrimPrefix(remaining.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = watch.Recv()
	requireResumableError(t, err)
	plainWatch, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, plainWatch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = plainWatch.Recv()
	require.NoError(t, err)
	_, err = pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte("other")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)

	members[1].Start()
	remaining.WaitUntilReady()
	_, err = remaining.NewClient().Put(ctx, "key", "")
	require.NoError(t, err)
	response, err := plainWatch.Recv()
	require.NoError(t, err)
	require.Len(t, response.Events, 1)
}

func TestMemberWithoutALeaderRedirectsAPendingRenewal(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "200", "--election-timeout", "2000")
	ctx, client := clientv3.WithRequireLeader(newWatchContext(t)), members[0].NewClient()
	lease, err := client.Grant(ctx, 600)
	require.NoError(t, err)
	renewals, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	renewLease := func() error {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}) // Recv returns the cause of a failure.
		_, err := renewals.Recv()
		return err
	}
	require.NoError(t, renewLease())
	hasLeftConnection := make(chan bool, 1)
	go func() { hasLeftConnection <- client.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready) }()
	members[1].Stop()
	waitUntilLeaderless(newWatchContext(t), t, members[0])
	require.ErrorContains(t, renewLease(), "use another member")
	require.True(t, <-hasLeftConnection, "the client can open its next renewal stream on the same member")
}

func TestMemberWithoutALeaderRedirectsAuthenticationsAndNewRenewalStreams(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "200", "--election-timeout", "3000")
	ctx, client := newWatchContext(t), members[0].NewClient()
	members[1].Stop()
	waitUntilLeaderless(ctx, t, members[0])
	single := waitForRedirection(ctx, t, members[0])

	renewals, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(clientv3.WithRequireLeader(ctx))
	require.NoError(t, err)
	_, err = renewals.Recv()
	require.ErrorContains(t, err, "use another member")
	for _, callContext := range []context.Context{ctx, clientv3.WithRequireLeader(ctx)} {
		_, err = single.Authenticate(callContext, "user", "password")
		require.ErrorContains(t, err, redirectionText)
	}
}
