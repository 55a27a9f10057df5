package follow_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// waitForConnections returns once the round robin of connection has reached endpointCount members, the last of them at lastEndpoint.
func waitForConnections(t *testing.T, connection *grpc.ClientConn, endpointCount int, lastEndpoint string) {
	addresses := map[string]bool{}
	require.Eventually(t, func() bool {
		var member peer.Peer
		if _, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{}, grpc.Peer(&member)); err != nil {
			return false
		}
		addresses[member.Addr.String()] = true
		return len(addresses) == endpointCount && strings.HasSuffix(lastEndpoint, member.Addr.String())
	}, time.Minute, time.Millisecond)
}

// startLargeStandby returns the endpoints of a source with one member, and of its standby with five.
func startLargeStandby(t *testing.T) (endpoints []string) {
	source, target := membertest.StartCluster(t, 1), membertest.StartCluster(t, 5)
	startScriptedSession(t, target[0]).endSnapshot()
	return append([]string{source[0].ClientURL}, waitForFollowingMembers(t, target)...)
}

// waitForFollowingMembers returns the endpoints of members, once each refuses clients.
func waitForFollowingMembers(t *testing.T, members []*membertest.Member) (endpoints []string) {
	for _, member := range members {
		require.Eventually(t, func() bool {
			_, err := pb.NewKVClient(dialMember(t, member)).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
			return err != nil && strings.Contains(err.Error(), "follows another one")
		}, time.Minute, 10*time.Millisecond)
		endpoints = append(endpoints, member.ClientURL)
	}
	return endpoints
}

// The order of each client's round robin is random. Its renewal stream loses 0.5 s at each member of the standby.
func TestClientsOfBothClustersKeepTheirLeasesWithShortTimeouts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dialTimeout time.Duration
		ttlSeconds  int64
	}{"DialTimeout of 1 s": {time.Second, 1000}, "TTL of 2 s": {time.Minute, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectedfailure.RunIntermittent(t, "ended before its first renewal", func(t *testing.T) {
				endpoints := startLargeStandby(t)
				var lessors []clientv3.Lease
				for range 20 {
					client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
					require.NoError(t, err)
					t.Cleanup(func() { _ = client.Close() })
					waitForConnections(t, client.ActiveConnection(), len(endpoints), endpoints[0])
					// This is the lessor of a client with c.dialTimeout, whose dial could time out on a busy machine.
					lessor := clientv3.NewLeaseFromLeaseClient(clientv3.RetryLeaseClient(client), client, c.dialTimeout+time.Second)
					t.Cleanup(func() { _ = lessor.Close() })
					lessors = append(lessors, lessor)
				}
				var channels []<-chan *clientv3.LeaseKeepAliveResponse
				for _, lessor := range lessors {
					grant, err := lessor.Grant(t.Context(), c.ttlSeconds)
					require.NoError(t, err)
					renewals, err := lessor.KeepAlive(t.Context(), grant.ID)
					require.NoError(t, err)
					channels = append(channels, renewals)
				}
				for index, renewals := range channels {
					require.NotNil(t, <-renewals, "the lease of client %d has ended before its first renewal", index)
				}
			})
		})
	}
}

// The source becomes reachable between the login that precedes a watch stream, and the stream.
func TestWatchOfAClientOfBothClustersOutlivesTheTokenOfTheStandby(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "invalid auth token", func(t *testing.T) {
		p := startPairWithAuth(t)
		sourceReachable := make(chan struct{})
		connectToSource := sync.OnceFunc(func() { close(sourceReachable) })
		defer connectToSource()
		dialAddress := func(ctx context.Context, address string) (net.Conn, error) {
			if strings.HasSuffix(p.source.ClientURL, address) {
				<-sourceReachable
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		openStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			connectToSource()
			waitForConnections(t, connection, 2, p.target.ClientURL)
			return streamer(ctx, description, connection, method, options...)
		}
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{p.source.ClientURL, p.target.ClientURL}, Username: "root", Password: "password", DialTimeout: time.Minute, Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(dialAddress), grpc.WithChainStreamInterceptor(openStream)},
		})
		require.NoError(t, err)
		defer func() { _ = client.Close() }()
		response := <-client.Watch(t.Context(), "key", clientv3.WithRev(putKey(t, p.sourceClient, "key")))
		require.NoError(t, response.Err())
		require.Len(t, response.Events, 1)
	})
}

// logInWithStalls pauses for longer than 0.5 s before every 15th attempt. dialTimeout is the timeout of the login.
func logInWithStalls(t *testing.T, dialTimeout time.Duration) {
	attemptCount := 0
	delayAttempt := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if attemptCount++; attemptCount%15 == 0 {
			time.Sleep(600 * time.Millisecond)
		}
		return invoker(ctx, method, request, response, connection, options...)
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{startPairWithAuth(t).target.ClientURL}, Username: "root", Password: "password", DialTimeout: dialTimeout, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delayAttempt)},
	})
	require.NoError(t, err)
	require.NoError(t, client.Close())
}

func TestStalledClientLogsInOnAStandby(t *testing.T) {
	t.Parallel()
	logInWithStalls(t, time.Minute)
}

// Without a deadline, the attempts after a pause equal the logins that precede the watches of a client of both clusters.
func TestStalledClientWithoutADialTimeoutLogsInOnAStandby(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "there is no connection available", func(t *testing.T) { logInWithStalls(t, 0) })
}
