package regression

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/time/rate"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// fleet is a set of clientv3 clients, each with a concurrency.Session and a watch of its own key.
type fleet struct {
	*fixture
	clientCount int
	ttl         time.Duration
	eventCount  atomic.Int64
}

func getFleetKey(clientIndex int) string { return fmt.Sprintf("/nodes/%06d", clientIndex) }

// startFleet connects each client to every member.
func (f *fixture) startFleet(clientCount int) *fleet {
	const ttlSeconds = 10
	started := &fleet{fixture: f, clientCount: clientCount, ttl: ttlSeconds * time.Second}
	ctx, cancel := context.WithCancel(f.t.Context())
	defer time.AfterFunc(chooseSize(verifytest.Timeout, 10*time.Minute), cancel).Stop()
	f.runConcurrently(clientCount, func(index int) error {
		client := f.newClient(f.cluster.GetEndpoints()...)
		if _, err := concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds), concurrency.WithContext(ctx)); err != nil {
			return fmt.Errorf("start session %d: %w", index, err)
		}
		responses := client.Watch(ctx, getFleetKey(index), clientv3.WithCreatedNotify())
		if response := <-responses; !response.Created {
			return errors.Join(fmt.Errorf("watch %d was not created", index), response.Err())
		}
		go func() {
			for response := range responses {
				started.eventCount.Add(int64(len(response.Events)))
			}
		}()
		return nil
	})
	return started
}

// writeKeys puts the clients' keys in turn, and requires that every write succeeds and reaches its watcher.
func (f *fleet) writeKeys(writesPerSecond int, duration time.Duration) {
	const connectionCount, writerCount = 8, 1000
	latencies := make([]time.Duration, writesPerSecond*int(duration.Seconds()))
	limiter, value, startTime := rate.NewLimiter(rate.Limit(writesPerSecond), writesPerSecond/10), newRandomValue(500), time.Now()
	var writers sync.WaitGroup
	var client *clientv3.Client
	for first := range writerCount {
		if first%(writerCount/connectionCount) == 0 {
			client = f.newClient(f.cluster.GetEndpoints()...)
		}
		writer := client
		writers.Go(func() {
			for index := first; index < len(latencies) && limiter.Wait(f.t.Context()) == nil && !f.t.Failed(); index += writerCount {
				callTime := time.Now()
				_, err := writer.Put(f.t.Context(), getFleetKey(index%f.clientCount), value)
				latencies[index] = time.Since(callTime)
				assert.NoError(f.t, err)
			}
		})
	}
	initialUsage, _ := f.GetUsage()
	f.requireWithinBudget(duration)
	writers.Wait()
	usage, _ := f.GetUsage()
	seconds := time.Since(startTime).Seconds()
	slices.Sort(latencies)
	f.t.Logf("%.0f writes/s, p99 %s, %.1f cores, %.0f MiB reserved, %.0f MiB live", float64(len(latencies))/seconds, latencies[len(latencies)*99/100],
		(usage.CPUTime-initialUsage.CPUTime).Seconds()/seconds, f.getMetric("levee_pool_used_bytes")/mebibyte, f.getMetric("levee_memory_live_bytes")/mebibyte)
	require.False(f.t, f.t.Failed())
	require.Eventually(f.t, func() bool { return f.eventCount.Load() == int64(len(latencies)) }, verifytest.Timeout, 10*time.Millisecond, "events")
}

func (f *fleet) requireLeasesAndControlCalls() {
	operator, ctx := f.newClient(f.address), verifytest.NewContext(f.t)
	leases, err := operator.Leases(ctx)
	require.NoError(f.t, err)
	assert.Equal(f.t, f.clientCount, len(leases.Leases), "lease count")
	_, err = operator.Status(ctx, f.address)
	assert.NoError(f.t, err, "Status")
	_, err = operator.MemberList(ctx)
	assert.NoError(f.t, err, "MemberList")
	_, err = healthpb.NewHealthClient(f.newConnection(f.address)).Check(ctx, &healthpb.HealthCheckRequest{})
	assert.NoError(f.t, err, "gRPC health check")
	assert.Zero(f.t, f.getMetric("levee_pool_refusals_total"))
	assert.Less(f.t, f.getMetric("go_threads"), 128.0, "thread count")
}

func TestMutualTLSClientsKeepWatchesAndLeasesBesideWrites(t *testing.T) {
	f := startCluster(t, localcluster.Options{MemberCount: 1, UsesTLS: true}, chooseSize(128, 2048)).startFleet(chooseSize(200, 12_000))
	f.writeKeys(chooseSize(300, 15_000), chooseSize(f.ttl*3/2, 3*f.ttl))
	f.requireLeasesAndControlCalls()
}

func TestSessionsAndWatchesSurviveAMemberFailure(t *testing.T) {
	t.Parallel()
	for name, leaderIndex := range map[string]int{"follower": 0, "leader": 2} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{MemberCount: 3}, chooseSize(128, 2048))
			members := cluster.cluster.GetMembers()
			require.NoError(t, cluster.cluster.MoveLeader(verifytest.NewContext(t), members[leaderIndex]))
			f := cluster.startFleet(chooseSize(200, 2000))
			require.NoError(t, members[2].Kill())
			f.requireWithinBudget(2 * f.ttl)
			f.writeKeys(f.clientCount, time.Second)
			f.requireLeasesAndControlCalls()
		})
	}
}
