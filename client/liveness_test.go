package client

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"levee.example/levee/internal/base/wait"
)

// memberBehavior configures a simulatedMember.
type memberBehavior struct {
	// chunkDuration is the time for the only chunk of a list.
	chunkDuration time.Duration
	// hasSlowLink means that the member answers no probe and no health check during a list.
	hasSlowLink        bool
	healthCheckLatency time.Duration
	otherListCount     int
}

// A simulatedMember has no keys, and runs on the clock of package synctest.
type simulatedMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedAuthServer
	memberBehavior
	// A paused member sends no byte. A stalled one answers only health checks.
	// An unreachable one also refuses new connections.
	isPaused, isStalled, isUnreachable                                atomic.Bool
	listCount, watchCount, renewalCount, probeCount, healthCheckCount atomic.Int64
}

func (m *simulatedMember) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if request.CountOnly {
		m.probeCount.Add(1)
	}
	if m.isStalled.Load() || request.CountOnly && m.hasSlowLink && m.listCount.Load() > 0 {
		return wait.SleepFor(stream.Context(), time.Hour)
	}
	if err := stream.SendHeader(metadata.Pairs(listInfoKey, fmt.Sprint("cluster_id=7 revision=1 other_lists=", m.otherListCount))); err != nil || request.CountOnly {
		return err
	}
	m.listCount.Add(1)
	defer m.listCount.Add(-1)
	if err := wait.SleepFor(stream.Context(), m.chunkDuration); err != nil {
		return err
	}
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Header: scriptedHeader}})
}

func (m *simulatedMember) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	if m.isStalled.Load() {
		return nil, wait.SleepFor(ctx, time.Hour)
	}
	m.listCount.Add(1)
	defer m.listCount.Add(-1)
	return &pb.RangeResponse{Header: scriptedHeader}, wait.SleepFor(ctx, m.chunkDuration)
}

func (m *simulatedMember) Watch(stream pb.Watch_WatchServer) error {
	m.watchCount.Add(1)
	defer m.watchCount.Add(-1)
	return wait.SleepFor(stream.Context(), time.Hour)
}

type simulatedHealth struct {
	healthpb.UnimplementedHealthServer
	member *simulatedMember
}

func (h simulatedHealth) Check(ctx context.Context, _ *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	h.member.healthCheckCount.Add(1)
	for h.member.hasSlowLink && h.member.listCount.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return new(healthpb.HealthCheckResponse), wait.SleepFor(ctx, h.member.healthCheckLatency)
}

// pausableConnection delays what the client receives while its member is paused.
type pausableConnection struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelFunc
	member *simulatedMember
}

func (c pausableConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	for c.member.isPaused.Load() && err == nil {
		err = wait.SleepFor(c.ctx, 10*time.Millisecond)
	}
	return sizeBytes, err
}

// runWithFakeClock is synctest.Test on one thread, so t must not be parallel. A receive from an expired timer runs that timer in the race
// detector's context for the whole bubble, and two threads in that context crash ThreadSanitizer (Go 1.26). See journal/client-liveness.md.
func runWithFakeClock(t *testing.T, run func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, run)
}

// startSimulation returns the members in the order in which the client prefers them.
func startSimulation(t *testing.T, memberCount int, behavior memberBehavior, configure ...func(*clientv3.Config)) (c *Client, members []*simulatedMember) {
	listeners, membersByEndpoint := map[string]*bufconn.Listener{}, map[string]*simulatedMember{}
	var endpoints []string
	for index := range memberCount {
		endpoint, listener, member, server := fmt.Sprintf("m%d.invalid:1", index), bufconn.Listen(1<<20), &simulatedMember{memberBehavior: behavior}, grpc.NewServer(grpc.WaitForHandlers(true))
		pb.RegisterKVServer(server, member)
		pb.RegisterLeaseServer(server, member)
		pb.RegisterAuthServer(server, member)
		pb.RegisterWatchServer(server, member)
		healthpb.RegisterHealthServer(server, simulatedHealth{member: member})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		endpoints, listeners[endpoint], membersByEndpoint[endpoint] = append(endpoints, endpoint), listener, member
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if membersByEndpoint[address].isUnreachable.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		connection, err := listeners[address].DialContext(ctx)
		lifetime, cancel := context.WithCancel(t.Context())
		return pausableConnection{connection, lifetime, cancel, membersByEndpoint[address]}, err
	}
	config := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialKeepAliveTime: time.Hour, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}
	for _, modify := range configure {
		modify(&config)
	}
	c, err := New(Config{Config: config})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	for _, endpoint := range c.endpoints {
		members = append(members, membersByEndpoint[endpoint])
	}
	return c, members
}

// startMirrors runs until the test ends.
func startMirrors(t *testing.T, c *Client, mirrorCount int) {
	var mirrors sync.WaitGroup
	t.Cleanup(mirrors.Wait)
	for range mirrorCount {
		mirrors.Go(func() {
			assert.ErrorIs(t, c.Mirror(t.Context(), NewPrefixRequest(testPrefix), NewCache(nil)), context.Canceled)
		})
	}
}

func (m *simulatedMember) getCallCount() int64 { return m.listCount.Load() + m.watchCount.Load() }

func TestCallsLeaveTwoPausedMembersWithinASecond(t *testing.T) {
	const mirrorCount = 3
	for name, chunkDuration := range map[string]time.Duration{"watches": 0, "queued lists": time.Hour} {
		for _, pauseTime := range []time.Duration{0, time.Millisecond, 3*maxSilence + time.Millisecond, 5 * time.Second} {
			runWithFakeClock(t, func(t *testing.T) {
				c, members := startSimulation(t, 5, memberBehavior{chunkDuration: chunkDuration, otherListCount: 10})
				startMirrors(t, c, mirrorCount)
				time.Sleep(pauseTime)
				members[0].isPaused.Store(true)
				members[1].isPaused.Store(true)
				time.Sleep(time.Second)
				require.EqualValues(t, mirrorCount, members[2].getCallCount(), "%s, paused after %s", name, pauseTime)

				members[0].isPaused.Store(false)
				time.Sleep(10 * time.Second)
				require.Equal(t, c.endpoints[0], c.getNextEndpoint(""), "new calls use a member that has resumed")
				members[2].isPaused.Store(true)
				time.Sleep(time.Second)
				require.EqualValues(t, mirrorCount, members[3].getCallCount(), "%s, paused after %s", name, pauseTime)
			})
		}
	}
}

func TestReadsLeaveAMemberThatAnswersOnlyHealthChecks(t *testing.T) {
	for pageSize := range int64(2) {
		runWithFakeClock(t, func(t *testing.T) {
			c, members := startSimulation(t, 2, memberBehavior{otherListCount: 60})
			members[0].isStalled.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 2*comparisonInterval+probeTimeout)
			defer cancel()
			require.NoError(t, c.List(ctx, Request{Key: testPrefix, PageSize: pageSize}, NewCache(nil)))
		})
	}
}

func TestCallsStayIfEveryMemberIsSlow(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 3, memberBehavior{healthCheckLatency: 400 * time.Millisecond})
		members[0].healthCheckLatency *= 3
		startMirrors(t, c, 1)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.EqualValues(t, 1, members[0].getCallCount())
		}
	})
}

func TestProbesDoNotGrowWithTheCallsOfAConnection(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		const duration = 200 * time.Second
		c, members := startSimulation(t, 5, memberBehavior{chunkDuration: time.Hour, otherListCount: 2400})
		startMirrors(t, c, 20)
		time.Sleep(duration)
		require.EqualValues(t, 20, members[0].getCallCount())
		require.LessOrEqual(t, members[0].healthCheckCount.Load(), int64(duration/maxSilence))
		require.Less(t, members[0].probeCount.Load(), int64(duration/comparisonInterval/2))
		require.False(t, slices.ContainsFunc(members[1:], func(m *simulatedMember) bool { return m.healthCheckCount.Load() > 0 }))
	})
}

func TestListCompletesIfEveryLinkIsSlow(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		const chunkDuration = 25 * time.Second
		c, _ := startSimulation(t, 2, memberBehavior{chunkDuration: chunkDuration, hasSlowLink: true})
		ctx, cancel := context.WithTimeout(t.Context(), 4*chunkDuration)
		defer cancel()
		require.NoError(t, c.List(ctx, NewPrefixRequest(testPrefix), NewCache(nil)))
	})
}
