package api_test

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/internal/server/election/v3electionpb"

	"levee.example/levee/internal/server/election/v3lockpb"

	"levee.example/levee/internal/server/member/membertest"
)

// isAnsweredInPlace lists the methods that a member answers or refuses itself, although it cannot serve.
func isAnsweredInPlace(fullName string) bool {
	service, method := path.Split(fullName)
	// These concern the member itself, or are an operator's, who needs the cause of a refusal.
	return slices.Contains([]string{"/etcdserverpb.Maintenance/", "/grpc.health.v1.Health/"}, service) || strings.HasPrefix(service, "/levee") ||
		slices.Contains([]string{"MemberAdd", "MemberRemove", "MemberUpdate", "MemberPromote"}, method) ||
		// These streams first deliver what the member has, and end later.
		method == "Watch" || method == "Observe"
}

// newClientOfMembers returns a client that has used each of members, and so is connected to all.
func newClientOfMembers(ctx context.Context, t *testing.T, config clientv3.Config, members ...*membertest.Member) *clientv3.Client {
	for _, m := range members {
		config.Endpoints = append(config.Endpoints, m.ClientURL)
	}
	config.Logger = zap.NewNop()
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	for addresses := map[string]bool{}; len(addresses) < len(members); {
		var server peer.Peer
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{}, grpc.Peer(&server))
		require.NoError(t, err)
		addresses[server.Addr.String()] = true
	}
	return client
}

// findAnsweringURL makes one call, whose request may be invalid.
func findAnsweringURL(ctx context.Context, client *clientv3.Client, fullName string) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var request proto.Message = new(emptypb.Empty)
	switch fullName {
	case pb.Cluster_MemberList_FullMethodName:
		request = &pb.MemberListRequest{Linearizable: true}
	case v3lockpb.Lock_Lock_FullMethodName:
		// A second Lock would wait for the first, unless their lease is missing.
		request = &v3lockpb.LockRequest{Lease: 1}
	case v3electionpb.Election_Campaign_FullMethodName:
		request = &v3electionpb.CampaignRequest{Lease: 1}
	}
	server := new(peer.Peer)
	switch fullName {
	case pb.KV_RangeStream_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName:
		if stream, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fullName); err == nil {
			_, _ = stream.SendMsg(request), stream.RecvMsg(request) // Only the origin of the result matters.
			server, _ = peer.FromContext(stream.Context())
		}
	default:
		_ = client.ActiveConnection().Invoke(ctx, fullName, request, new(emptypb.Empty), grpc.Peer(server)) // As above.
	}
	if server == nil || server.Addr == nil {
		return ""
	}
	return "http://" + server.Addr.String()
}

func TestEveryMethodLeavesAMemberThatCannotServe(t *testing.T) {
	t.Parallel()
	// The second endpoint is of another cluster, because a test cannot cut off one member of three.
	members, healthy := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500"), membertest.StartCluster(t, 1)[0]
	ctx, clients := newWatchContext(t), map[string]*clientv3.Client{}
	for _, fullName := range slices.DeleteFunc(slices.Clone(healthy.GetRoutes().GRPCMethods), isAnsweredInPlace) {
		clients[fullName] = newClientOfMembers(ctx, t, clientv3.Config{}, members[0], healthy)
	}
	require.Contains(t, clients, v3lockpb.Lock_Lock_FullMethodName)
	members[1].Stop()
	waitUntilLeaderless(ctx, t, members[0])
	waitForRedirection(ctx, t, members[0])
	var calls sync.WaitGroup
	for fullName, client := range clients {
		calls.Go(func() {
			for range 4 {
				assert.Equal(t, healthy.ClientURL, findAnsweringURL(ctx, client, fullName), fullName)
				assert.NoError(t, ctx.Err(), fullName)
			}
		})
	}
	calls.Wait()
}

func TestKeepAliveOnceFailsIfItsOnlyMemberIsCutOff(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500")
	ctx, client := newWatchContext(t), members[0].NewClient()
	members[1].Stop()
	waitUntilLeaderless(ctx, t, members[0])
	waitForRedirection(ctx, t, members[0])
	_, err := client.KeepAliveOnce(ctx, 1)
	require.ErrorAs(t, err, new(rpctypes.EtcdError))
}

// enableAuthWithUser adds the users root and app, which may use the prefix "key/" and read "unused".
func enableAuthWithUser(ctx context.Context, t *testing.T, m *membertest.Member) (root, app clientv3.Config) {
	client := m.NewClient()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	for _, name := range []string{"root", "app"} {
		requireSuccess(client.RoleAdd(ctx, name))
		requireSuccess(client.UserAdd(ctx, name, "password"))
		requireSuccess(client.UserGrantRole(ctx, name, name))
	}
	requireSuccess(client.RoleGrantPermission(ctx, "app", "key/", "key0", clientv3.PermissionType(clientv3.PermReadWrite)))
	requireSuccess(client.RoleGrantPermission(ctx, "app", "unused", "", clientv3.PermissionType(clientv3.PermRead)))
	requireSuccess(client.AuthEnable(ctx))
	return clientv3.Config{Username: "root", Password: "password"}, clientv3.Config{Username: "app", Password: "password"}
}

func TestCallsWithAPasswordLeaveAMemberWithAHungDisk(t *testing.T) {
	t.Parallel()
	members, blockSyncs := startClusterWithSyncGate(t)
	ctx, hung, healthy := newWatchContext(t), members[0], members[1]
	rootConfig, appConfig := enableAuthWithUser(ctx, t, healthy)
	root, renewing := newClientOfMembers(ctx, t, rootConfig, healthy), newClientOfMembers(ctx, t, appConfig, hung)
	watching, reading := newClientOfMembers(ctx, t, appConfig, hung, healthy), newClientOfMembers(ctx, t, appConfig, hung, healthy)
	single := newClientOfMembers(ctx, t, appConfig, hung)
	lease, err := renewing.Grant(ctx, 600)
	require.NoError(t, err)
	renewals, err := pb.NewLeaseClient(renewing.ActiveConnection()).LeaseKeepAlive(clientv3.WithRequireLeader(ctx))
	require.NoError(t, err)
	raw, err := pb.NewWatchClient(single.ActiveConnection()).Watch(ctx)
	require.NoError(t, err)
	defer blockSyncs()()
	for err = rpctypes.ErrTimeout; err != nil && ctx.Err() == nil; {
		// The write can time out if the member was the leader.
		if _, err = root.Put(ctx, "other", ""); err == nil {
			_, err = root.RoleRevokePermission(ctx, "app", "unused", "")
		}
	}
	revision := putWatchedKeys(t, root, 1, 1)
	_, err = raw.Recv()
	requireResumableError(t, err)

	// The request timeout, for which each of these calls used to wait, is above this one.
	const callTimeout = 4 * time.Second
	startTime := time.Now()
	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
	_, err = renewals.Recv()
	require.ErrorContains(t, err, "use another member")
	require.Less(t, time.Since(startTime), callTimeout)

	requireRevisions(t, watching.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(revision)), revision, revision)

	// The member's permissions are too old for a serializable read once it refuses one.
	for hasRefused := false; !hasRefused; time.Sleep(50 * time.Millisecond) {
		readContext, cancel := context.WithTimeout(ctx, pollingReadTimeout)
		_, err = single.Get(readContext, "key/0", clientv3.WithSerializable())
		hasRefused = err != nil
		cancel()
	}
	for range 2 {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		_, err = reading.Get(callContext, "key/0", clientv3.WithSerializable())
		require.NoError(t, err)
		_, err = reading.Txn(callContext).Then(clientv3.OpGet("key/0", clientv3.WithSerializable())).Commit()
		require.NoError(t, err)
		cancel()
	}
}
