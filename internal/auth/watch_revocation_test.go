package auth_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

// compactOtherWrites moves the compaction revision past the position of every idle watch.
func (c *cluster) compactOtherWrites() {
	var revision int64
	for range 3 {
		response, err := c.root.Put(c.ctx, "/other", "")
		require.NoError(c.t, err)
		revision = response.Header.Revision
	}
	c.requireSuccess(c.root.Compact(c.ctx, revision))
}

// requireNextEvent writes key, and requires that its event follows nothing but progress notifications.
func (c *cluster) requireNextEvent(responses clientv3.WatchChan, key string) {
	c.requireSuccess(c.root.Put(c.ctx, key, ""))
	response := <-responses
	for response.IsProgressNotify() {
		response = <-responses
	}
	require.NoError(c.t, response.Err())
	require.Len(c.t, response.Events, 1)
}

// openRawStream creates the watches of requests on a stream that never resumes.
func (c *cluster) openRawStream(ctx context.Context, requests ...*pb.WatchCreateRequest) pb.Watch_WatchClient {
	return c.createRawWatches(ctx, c.dialMember(c.members[0]), requests...)
}

func (c *cluster) createRawWatches(ctx context.Context, connection *grpc.ClientConn, requests ...*pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(c.t, err)
	for _, request := range requests {
		require.NoError(c.t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		response := c.receiveResponse(stream)
		require.True(c.t, response.Created && !response.Canceled, "response %v", response)
	}
	return stream
}

// dialAsLibrary puts userAgent before that of grpc-go.
func (c *cluster) dialAsLibrary(userAgent string) *grpc.ClientConn {
	return c.dialMember(c.members[0], grpc.WithUserAgent(userAgent))
}

func (c *cluster) receiveResponse(stream pb.Watch_WatchClient) *pb.WatchResponse {
	response, err := stream.Recv()
	require.NoError(c.t, err)
	return response
}

func TestRevocationCancelsForbiddenWatchesWithoutEndingTheirStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	connection := c.dialAsLibrary("grpc-java-netty/1.60.0")
	stream := c.createRawWatches(c.authenticateUser(c.members[0], "alice"), connection, &pb.WatchCreateRequest{Key: []byte("/a/key")}, &pb.WatchCreateRequest{Key: []byte("/b/key")})
	c.revokePrefix("/a/")
	c.requireSuccess(c.root.Txn(c.ctx).Then(clientv3.OpPut("/a/key", ""), clientv3.OpPut("/b/key", "")).Commit())
	canceled := c.receiveResponse(stream)
	require.True(t, canceled.Canceled && canceled.WatchId == 0 && canceled.CompactRevision == 0, "response %v", canceled)
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), canceled.CancelReason)
	require.Equal(t, "/b/key", string(c.receiveResponse(stream).Events[0].Kv.Key))
}

// clientv3 with a stream interceptor has the headers of any user of grpc-go. It drops the reason of a cancellation.
func TestClientV3WithAnInterceptorGetsItsDenial(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	settings := newClientConfig(c.members[0], "alice")
	settings.DialOptions = append(settings.DialOptions, grpc.WithStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(ctx, description, connection, method, options...)
		}))
	alice, err := clientv3.New(settings)
	require.NoError(t, err)
	t.Cleanup(func() { _ = alice.Close() })
	revoked, kept := c.startWatch(alice, "/a/"), c.startWatch(alice, "/b/")
	c.compactOtherWrites()
	c.revokePrefix("/a/")
	requireWatchError(t, revoked, rpctypes.ErrPermissionDenied)
	c.requireNextEvent(kept, "/b/key")
}

// python3-etcd3 ignores a cancellation without a compaction.
func TestForbiddenWatchOfPythonEndsItsStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, changeAuth := range []func(){
		func() { c.requireSuccess(c.root.UserChangePassword(c.ctx, "alice", testPassword)) },
		func() { c.revokePrefix("/a/") },
	} {
		stream := c.createRawWatches(c.authenticateUser(c.members[0], "alice"), c.dialAsLibrary("grpc-python/1.51.1"),
			&pb.WatchCreateRequest{Key: []byte("/a/key")}, &pb.WatchCreateRequest{Key: []byte("/b/key")})
		changeAuth()
		_, err := stream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err), "error %v", err)
	}
}

func TestDeniedNewWatchOfPythonEndsItsStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	stream := c.createRawWatches(c.authenticateUser(c.members[0], "alice"), c.dialAsLibrary("grpc-python/1.51.1"))
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/other")}}}))
	response, err := stream.Recv()
	require.Equal(t, codes.PermissionDenied, status.Code(err), "python3-etcd3 drops this refusal: %v", response)
}

// python3-etcd3 takes the refusal for a watch with its ID, reports only a compaction of it, and resumes no watch after the end of a stream.
func TestDeniedNewWatchOfPythonLeavesItsOtherWatchesRunning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	stream := c.createRawWatches(c.authenticateUser(c.members[0], "alice"), c.dialAsLibrary("grpc-python/1.51.1"), &pb.WatchCreateRequest{Key: []byte("/a/key")})
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/other")}}}))
	refusal, cancellation := c.receiveResponse(stream), c.receiveResponse(stream)
	require.True(t, refusal.Created && refusal.Canceled && refusal.CompactRevision == 0, "response %v", refusal)
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), refusal.CancelReason)
	require.True(t, !cancellation.Created && cancellation.WatchId == refusal.WatchId && cancellation.CompactRevision > 0, "response %v", cancellation)
	c.requireSuccess(c.root.Put(c.ctx, "/a/key", ""))
	require.Len(t, c.receiveResponse(stream).Events, 1)
}

func TestIdleWatchesOfClientV3OutliveAuthChangesAfterACompaction(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4"))
	c.grantPrefix("/unused/")
	alice := c.newClient(c.members[0], "alice")
	kept, revoked := c.startWatch(alice, "/a/"), c.startWatch(alice, "/b/")
	for _, changeAuth := range []func(){
		func() { c.requireSuccess(c.root.AuthEnable(c.ctx)) },
		func() { c.revokePrefix("/unused/") },
		func() {
			c.revokePrefix("/b/")
			requireWatchError(t, revoked, rpctypes.ErrPermissionDenied)
		},
	} {
		// Both watches have resumed before the compaction.
		c.requireNextEvent(revoked, "/b/key")
		c.compactOtherWrites()
		changeAuth()
		c.requireNextEvent(kept, "/a/key")
	}
}

// startWatchWithProxyOptions watches /a/ as alice, with no proxy in between.
func (c *cluster) startWatchWithProxyOptions() clientv3.WatchChan {
	responses := c.newClient(c.members[0], "alice").Watch(c.ctx, "/a/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithCreatedNotify())
	require.True(c.t, (<-responses).Created)
	return responses
}

func TestForbiddenDirectWatchWithTheOptionsOfAProxyGetsItsDenial(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	responses := c.startWatchWithProxyOptions()
	c.revokePrefix("/a/")
	requireWatchError(t, responses, rpctypes.ErrPermissionDenied)
}

func TestForbiddenWatchBesideAnAllowedOneWithTheOptionsOfAProxyGetsItsDenial(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice := c.newClient(c.members[0], "alice")
	var watches []clientv3.WatchChan
	for _, prefix := range []string{"/a/", "/b/"} {
		watches = append(watches, alice.Watch(c.ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify()))
	}
	c.revokePrefix("/a/")
	requireWatchError(t, watches[0], rpctypes.ErrPermissionDenied)
	c.requireNextEvent(watches[1], "/b/key")
}

func TestDirectWatchWithTheOptionsOfAProxyOutlivesItsToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	responses := c.startWatchWithProxyOptions()
	c.requireSuccess(c.root.UserChangePassword(c.ctx, "alice", testPassword))
	c.requireNextEvent(responses, "/a/key")
}

// grpc-proxy drops every other error, and resumes its watches with their first token.
func TestForbiddenWatchOfAProxyIsCanceledAsCompacted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice, request := c.authenticateUser(c.members[0], "alice"), &pb.WatchCreateRequest{Key: []byte("/a/key"), PrevKv: true, ProgressNotify: true, StartRevision: 1}
	running := c.openRawStream(alice, request)
	c.requireSuccess(c.root.UserDelete(c.ctx, "alice"))
	c.requireSuccess(c.root.Put(c.ctx, "/a/key", ""))
	for _, stream := range []pb.Watch_WatchClient{running, c.openRawStream(alice, request)} {
		canceled := c.receiveResponse(stream)
		require.True(t, canceled.Canceled && canceled.CompactRevision > 0, "response %v", canceled)
		require.Equal(t, rpctypes.ErrGRPCInvalidAuthToken.Error(), canceled.CancelReason)
	}
}

// The proxy shares the watch of its first client, and would drop the refusal of its resumption.
func TestProxyWatchThatResumesAfterARevocationIsCanceledAsCompacted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice := c.authenticateUser(c.members[0], "alice")
	c.revokePrefix("/a/")
	c.requireSuccess(c.root.Put(c.ctx, "/a/key", ""))
	canceled := c.receiveResponse(c.openRawStream(alice, &pb.WatchCreateRequest{Key: []byte("/a/key"), PrevKv: true, ProgressNotify: true, StartRevision: 1}))
	require.True(t, canceled.Canceled && canceled.CompactRevision > 0 && len(canceled.Events) == 0, "response %v", canceled)
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), canceled.CancelReason)
}

// A client of the proxy lists again after each cancellation. The second start revision is in the future, so that watch has no events.
func TestCancellationOfANewForbiddenProxyWatchIsDelayed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice := c.authenticateUser(c.members[0], "alice")
	c.revokePrefix("/a/")
	c.requireSuccess(c.root.Put(c.ctx, "/a/key", ""))
	stream := c.openRawStream(alice, &pb.WatchCreateRequest{Key: []byte("/b/key")})
	for _, startRevision := range []int64{1, 1000} {
		startTime := time.Now()
		request := &pb.WatchCreateRequest{Key: []byte("/a/key"), PrevKv: true, ProgressNotify: true, StartRevision: startRevision}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		require.True(t, c.receiveResponse(stream).Created)
		canceled := c.receiveResponse(stream)
		require.GreaterOrEqual(t, time.Since(startTime), 100*time.Millisecond)
		require.True(t, canceled.Canceled && canceled.CompactRevision > 0 && len(canceled.Events) == 0, "response %v", canceled)
		require.Equal(t, rpctypes.ErrGRPCPermissionDenied.Error(), canceled.CancelReason)
	}
	c.requireSuccess(c.root.Txn(c.ctx).Then(clientv3.OpPut("/a/key", ""), clientv3.OpPut("/b/key", "")).Commit())
	require.Equal(t, "/b/key", string(c.receiveResponse(stream).Events[0].Kv.Key))
}
