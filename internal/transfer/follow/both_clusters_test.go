package follow_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/follow"
)

func newRootClient(t *testing.T, members ...*membertest.Member) *clientv3.Client {
	config := clientv3.Config{Username: "root", Password: "password", DialTimeout: time.Minute, Logger: zap.NewNop()}
	for _, m := range members {
		config.Endpoints = append(config.Endpoints, m.ClientURL)
	}
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// startIndependentPairWithAuth returns a pair whose source has root, and alice, who may read "key".
func startIndependentPairWithAuth(t *testing.T) *clusterPair {
	p := startClusterPair(t, "--bcrypt-cost=4")
	ctx, client := t.Context(), p.sourceClient
	for _, name := range []string{"root", "alice"} {
		require.NoError(t, getError(client.RoleAdd(ctx, name)))
		require.NoError(t, getError(client.UserAdd(ctx, name, "password")))
		require.NoError(t, getError(client.UserGrantRole(ctx, name, name)))
	}
	require.NoError(t, getError(client.RoleGrantPermission(ctx, "alice", "key", "", clientv3.PermissionType(clientv3.PermRead))))
	require.NoError(t, getError(client.AuthEnable(ctx)))
	p.sourceClient = newRootClient(t, p.source)
	p.options.Source.User, p.options.Source.Password = "root", "password"
	p.options.Target.User, p.options.Target.Password = "root", "password"
	return p
}

// startPairWithAuth is startIndependentPairWithAuth with a target that follows the source.
func startPairWithAuth(t *testing.T) *clusterPair {
	p := startIndependentPairWithAuth(t)
	_, stop := startFollowing(t, p.options.Options, p.target)
	t.Cleanup(stop)
	require.Eventually(t, func() bool {
		response, err := p.targetClient.AuthStatus(t.Context())
		return err == nil && response.Enabled
	}, time.Minute, time.Millisecond)
	return p
}

func TestClientOfBothClustersUsesTheOneThatServes(t *testing.T) {
	t.Parallel()
	p := startPairWithAuth(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := newRootClient(t, p.source, p.target)
	// Each stream follows an Authenticate, which leaves the round robin at the other cluster.
	for index := range 4 {
		grant, err := client.Grant(ctx, 1000)
		require.NoError(t, err)
		revision := putKey(t, client, "key", clientv3.WithLease(grant.ID))
		// The metadata gives each watch its own stream.
		events := client.Watch(metadata.AppendToOutgoingContext(ctx, "index", fmt.Sprint(index)), "key", clientv3.WithRev(revision))
		response := <-events
		require.NoError(t, response.Err())
		require.Len(t, response.Events, 1)
		renewals, err := client.KeepAlive(ctx, grant.ID)
		require.NoError(t, err)
		require.NotNil(t, <-renewals)
	}
	for range 4 {
		client := newRootClient(t, p.source, p.target)
		for range 10 {
			require.NoError(t, getError(client.Get(ctx, "key")))
			require.NoError(t, getError(client.Get(ctx, "key", clientv3.WithSerializable())))
		}
		require.NoError(t, client.Sync(ctx))
		require.Equal(t, []string{p.source.ClientURL}, client.Endpoints())
	}
	// A client without another endpoint gets its token.
	require.NoError(t, getError(newRootClient(t, p.target).MemberList(ctx, clientv3.WithSerializable())))
}

func TestReaderOfAStandbyLogsInBetweenItsReads(t *testing.T) {
	t.Parallel()
	target := startPairWithAuth(t).target
	login, err := newRootClient(t, target).Authenticate(t.Context(), "root", "password")
	require.NoError(t, err)
	// This connection has the metadata of clientv3, but not its retries.
	connection := dialMember(t, target)
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, login.Token, rpctypes.MetadataClientAPIVersionKey, "3.6")
	require.Eventually(t, func() bool {
		_, readErr := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
		_, loginErr := pb.NewAuthClient(connection).Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: "password"})
		return readErr == nil && loginErr == nil
	}, time.Minute, 10*time.Millisecond)
}

// readValue returns the value of "key" that the member at connection shows to user.
func readValue(t *testing.T, connection *grpc.ClientConn, user string) (string, error) {
	login, err := pb.NewAuthClient(connection).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: user, Password: "password"})
	if err != nil {
		return "", err
	}
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, login.Token)
	response, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
	if len(response.GetKvs()) == 0 {
		return "", err
	}
	return string(response.Kvs[0].Value), err
}

func TestStandbyShowsNoLaterValueToARevokedUser(t *testing.T) {
	t.Parallel()
	p := startPairWithAuth(t)
	connection := dialMember(t, p.target)
	copyValue := func(value string) {
		require.NoError(t, getError(p.sourceClient.Put(t.Context(), "key", value)))
		require.Eventually(t, func() bool {
			copied, _ := readValue(t, connection, "root")
			return copied == value
		}, time.Minute, time.Millisecond)
	}
	copyValue("public")
	require.NoError(t, getError(readValue(t, connection, "alice")))
	require.NoError(t, getError(p.sourceClient.UserRevokeRole(t.Context(), "alice", "alice")))
	copyValue("secret")
	require.ErrorIs(t, getError(readValue(t, connection, "alice")), rpctypes.ErrGRPCPermissionDenied)
}

// connectToBothClusters returns a client of a new source and its standby.
func connectToBothClusters(t *testing.T) *clientv3.Client {
	p := startClusterPair(t)
	startScriptedSession(t, p.target).endSnapshot()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{p.source.ClientURL, p.target.ClientURL}, DialTimeout: time.Minute, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	// Status shows when the client is connected to both.
	for seen := map[uint64]bool{}; len(seen) < 2; {
		response, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(t.Context(), &pb.StatusRequest{})
		require.NoError(t, err)
		seen[response.Header.ClusterId] = true
	}
	return client
}

func TestRangeStreamsOfAClientOfBothClustersReachTheOneThatServes(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "this cluster follows another one", func(t *testing.T) {
		client := connectToBothClusters(t)
		for range 10 {
			chunks, err := client.GetStream(t.Context(), "key")
			require.NoError(t, err)
			require.NoError(t, getError(clientv3.GetStreamToGetResponse(chunks)))
		}
	})
}

func TestRenewalsOfAClientOfBothClustersReachTheOneThatServes(t *testing.T) {
	t.Parallel()
	client := connectToBothClusters(t)
	grant, err := client.Grant(t.Context(), 1000)
	require.NoError(t, err)
	renewals, err := client.KeepAlive(t.Context(), grant.ID)
	require.NoError(t, err)
	// Each read leaves the round robin at the target. The interval keeps the reads apart from the first attempts to open the stream.
	for deadline := time.Now().Add(20 * time.Second); len(renewals) == 0; {
		require.True(t, time.Now().Before(deadline), "no renewal has succeeded")
		time.Sleep(190 * time.Millisecond)
		require.NoError(t, getError(client.Get(t.Context(), "key")))
	}
}

func TestClientThatSyncsItsEndpointsFollowsACutover(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "there is no connection available", func(t *testing.T) {
		p := startClusterPair(t)
		p.followUntil("following the source")
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{p.source.ClientURL, p.target.ClientURL}, Logger: zap.NewNop()})
		require.NoError(t, err)
		defer func() { _ = client.Close() }()
		require.NoError(t, client.Sync(t.Context()))
		require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
		putKey(t, client, "key")
	})
}
