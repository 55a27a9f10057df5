package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

func TestClientWithTLSDiscoversNoPlaintextEndpoint(t *testing.T) {
	t.Parallel()
	const secureURL = "https://127.0.0.1:1"
	c, err := New(Config{Config: clientv3.Config{Endpoints: []string{secureURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(_ context.Context, _ string, _, response any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			response.(*pb.MemberListResponse).Members = []*pb.Member{{Name: "a", ClientURLs: []string{"http://127.0.0.1:2", secureURL}}}
			return nil
		})}}})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	c.config.AutoSyncInterval = testTimeout
	c.discoverEndpoints(t.Context())
	require.Equal(t, []string{secureURL}, c.endpoints)
	require.NoError(t, c.Sync(t.Context()))
	c.adoptSynchronizedEndpoints()
	require.Equal(t, []string{secureURL}, c.endpoints)
}

func TestDenialOfACallWithoutATokenCausesOneAuthentication(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, _ := startSimulation(t, 1, memberBehavior{}, func(config *clientv3.Config) { config.Username, config.Password = "user", "password" })
		member, err := c.getConnection(c.endpoints[0])
		require.NoError(t, err)
		c.token.Store(new(""))
		for _, expectsRetry := range []bool{true, false} {
			err := c.callWithToken(t.Context(), member.connection, func(context.Context) error { return rpctypes.ErrGRPCPermissionDenied })
			require.Equal(t, expectsRetry, isRetryable(err), err)
		}
	})
}

func TestRejectedTokenIsReplacedOnceOnTheSameMember(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, _ := startSimulation(t, 2, memberBehavior{}, func(config *clientv3.Config) { config.Username, config.Password = "user", "password" })
		first, second := c.endpoints[0], c.endpoints[1]
		s := &session{client: c, endpoint: first, hasFailed: map[string]bool{}}
		var calledEndpoints []string
		require.NoError(t, s.callWithRetries(t.Context(), unaryCall, func(context.Context, *memberCall) error {
			if calledEndpoints = append(calledEndpoints, s.endpoint); len(calledEndpoints) < 4 {
				return rpctypes.ErrGRPCInvalidAuthToken
			}
			return nil
		}))
		require.Equal(t, []string{first, first, second, second}, calledEndpoints)
	})
}

func TestCheckpointLoadsIfEverySecondRequestIsRefused(t *testing.T) {
	t.Parallel()
	members, view := membertest.StartCluster(t, 1), newTestView()
	view.checkpointPath = newCheckpointPath(t)
	putKeys(t, members[0].NewClient(), 1, 1)
	runController(t, members[0], view.checkpointPath)
	// Each list takes the only token of the rate, so the request after it is refused.
	var hasNoToken atomic.Bool
	c := newTestClient(t, getEndpoints(members),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			hasNoToken.Store(true)
			return open(ctx, description, connection, method, options...)
		}),
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if method == pb.KV_Txn_FullMethodName && hasNoToken.Swap(false) {
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
	c.startMirror(t, view)
	waitUntilExact(t, members[0].NewClient(), view)
}
