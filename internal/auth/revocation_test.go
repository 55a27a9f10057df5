package auth_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/client"
	"levee.example/levee/internal/server/member/membertest"
)

func (c *cluster) startWatch(watcher *clientv3.Client, prefix string) clientv3.WatchChan {
	responses := watcher.Watch(c.ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	require.True(c.t, (<-responses).Created)
	return responses
}

// requireWatchError reads responses to their end. None may have an event.
func requireWatchError(t *testing.T, responses clientv3.WatchChan, expected error) {
	var err error
	for response := range responses {
		require.Empty(t, response.Events)
		err = response.Err()
	}
	require.ErrorContains(t, err, expected.Error())
}

func TestRevocationEndsOnlyTheForbiddenWatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	alice := c.newClient(c.members[1], "alice")
	kept, revoked := c.startWatch(alice, "/a/"), c.startWatch(alice, "/b/")
	c.revokePrefix("/b/")
	c.requireSuccess(c.root.Txn(c.ctx).Then(clientv3.OpPut("/a/key", ""), clientv3.OpPut("/b/key", "")).Commit())
	requireWatchError(t, revoked, rpctypes.ErrPermissionDenied)
	require.Len(t, (<-kept).Events, 1)

	// This watch has no event to send.
	c.requireSuccess(c.root.UserChangePassword(c.ctx, "alice", "another"))
	requireWatchError(t, kept, rpctypes.ErrAuthFailed)
}

func TestEnablingAuthEndsAnonymousWatchesAndKeepsThoseWithAPassword(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4"))
	anonymous, authenticated := c.startWatch(c.members[0].NewClient(), "/a/"), c.startWatch(c.newClient(c.members[0], "alice"), "/a/")
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	c.requireSuccess(c.root.Put(c.ctx, "/a/key", ""))
	requireWatchError(t, anonymous, rpctypes.ErrUserEmpty)
	require.Len(t, (<-authenticated).Events, 1)
}

func TestMirrorAuthenticatesAgainUntilItsPermissionIsRevoked(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4"))
	mirror, err := client.New(client.Config{Config: newClientConfig(c.members[0], "alice")})
	require.NoError(t, err)
	defer func() { _ = mirror.Close() }()
	cache, result := client.NewCache(nil), make(chan error, 1)
	go func() { result <- mirror.Mirror(c.ctx, client.NewPrefixRequest("/a/"), cache) }()
	for range 3 {
		response, err := c.root.Put(c.ctx, "/a/key", "")
		require.NoError(t, err)
		require.NoError(t, cache.WaitForRevision(c.ctx, response.Header.Revision))
		c.requireSuccess(c.root.AuthDisable(c.ctx))
		c.requireSuccess(c.root.AuthEnable(c.ctx))
	}
	c.revokePrefix("/a/")
	require.ErrorIs(t, <-result, rpctypes.ErrPermissionDenied)
}

func TestRevocationEndsOnlyTheForbiddenLists(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "--list-stall-timeout=10m")
	for index := range 64 {
		c.requireSuccess(c.root.Put(c.ctx, fmt.Sprintf("/a/%02d", index), newIncompressibleValue(index)))
	}
	alice, request := c.authenticateUser(c.members[0], "alice"), &pb.RangeRequest{Key: []byte("/a/"), RangeEnd: []byte("/a0")}
	// listAcrossRevocation returns the status of a list that has begun before the revocation, and cannot have ended.
	listAcrossRevocation := func(method string, request proto.Message, revokedPrefix string) string {
		stream, err := c.dialMember(c.members[0]).NewStream(alice, &grpc.StreamDesc{ServerStreams: true}, method)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(request))
		c.requireSuccess(stream.Header())
		c.revokePrefix(revokedPrefix)
		defer c.grantPrefix(revokedPrefix)
		for err == nil {
			err = stream.RecvMsg(&emptypb.Empty{})
		}
		return err.Error()
	}
	for _, method := range []string{pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName} {
		require.Equal(t, "EOF", listAcrossRevocation(method, request, "/b/"), method)
		require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), listAcrossRevocation(method, request, "/a/"), method)
	}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}}
	require.Equal(t, "EOF", listAcrossRevocation(pb.KV_Txn_FullMethodName, txn, "/b/"))
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), listAcrossRevocation(pb.KV_Txn_FullMethodName, txn, "/a/"))

	// No client may repeat a Txn that has passed through the log.
	txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("/a/key")}}}}
	require.Equal(t, "EOF", listAcrossRevocation(pb.KV_Txn_FullMethodName, txn, "/b/"))
	require.Equal(t, "rpc error: code = Unknown desc = levee: the request was applied, but its response failed: "+rpctypes.ErrPermissionDenied.Error(),
		listAcrossRevocation(pb.KV_Txn_FullMethodName, txn, "/a/"))
}

func TestNoWriteIsAppliedAfterItsRevocation(t *testing.T) {
	t.Parallel()
	const writerCount = 16
	c := startCluster(t, 3)
	kv, alice := pb.NewKVClient(c.dialMember(c.members[1])), c.authenticateUser(c.members[2], "alice")
	var started, ended sync.WaitGroup
	acknowledgedCounts := make([]int64, writerCount)
	for index := range writerCount {
		started.Add(1)
		ended.Go(func() {
			markStarted := sync.OnceFunc(started.Done)
			for ; ; acknowledgedCounts[index]++ {
				_, err := kv.Put(alice, &pb.PutRequest{Key: fmt.Appendf(nil, "/a/%02d", index)})
				if markStarted(); err != nil {
					assert.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
					return
				}
			}
		})
	}
	started.Wait()
	// These revoke the permits of running writes, which must then be applied exactly once.
	for range 5 {
		c.revokePrefix("/b/")
		c.grantPrefix("/b/")
	}
	revocation, err := c.root.UserRevokeRole(c.ctx, "alice", "team")
	require.NoError(t, err)
	ended.Wait()
	stored, err := c.root.Get(c.ctx, "/a/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Equal(t, revocation.Header.Revision, stored.Header.Revision)
	require.Len(t, stored.Kvs, writerCount)
	for index, keyValue := range stored.Kvs {
		require.Equal(t, acknowledgedCounts[index], keyValue.Version)
	}
}

func TestPermissionForOneKeyAllowsNoWiderWatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.requireSuccess(c.root.RoleGrantPermission(c.ctx, "team", "/c", "", readWrite))
	alice := c.newClient(c.members[0], "alice")
	require.NoError(t, new(<-alice.Watch(c.ctx, "/c", clientv3.WithCreatedNotify())).Err())
	for _, keyRange := range [][2]string{{"/c", "\x00"}, {"/c", "/d"}, {"/a/", "\x00"}, {"", "\x00"}, {"/c", "/b"}} {
		response := <-alice.Watch(c.ctx, keyRange[0], clientv3.WithRange(keyRange[1]), clientv3.WithCreatedNotify())
		require.Error(t, response.Err(), "%q", keyRange)
	}
}
