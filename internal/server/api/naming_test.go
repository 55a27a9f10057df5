package api_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/naming/endpoints"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// evictionFixture has a client whose watch stream can be evicted.
type evictionFixture struct {
	member               *membertest.Member
	gate                 sync.RWMutex
	client, pausedClient *clientv3.Client
}

func startEvictionFixture(t *testing.T) *evictionFixture {
	f := &evictionFixture{member: membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]}
	f.client, f.pausedClient = f.member.NewClient(), newPausableClient(t, f.member, &f.gate)
	return f
}

// evictSecondWatch adds a watch to the stream of pausedClient, which must have one, and stalls that stream until its eviction.
func (f *evictionFixture) evictSecondWatch(ctx context.Context, t *testing.T) clientv3.WatchChan {
	responses := f.pausedClient.Watch(ctx, "key/", clientv3.WithPrefix())
	waitForWatchMetric(t, f.member, "levee_watch_watchers 2")
	f.gate.Lock()
	defer f.gate.Unlock()
	putWatchedKeys(t, f.client, 20, 30_000)
	waitForWatchMetric(t, f.member, `levee_watch_evictions_total{reason="stalled"} 1`)
	return responses
}

// clientv3's gRPC resolver reads this channel, and opens no other once it is closed.
func TestEndpointWatchContinuesAfterAnEviction(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the eviction closed the channel of endpoint updates", func(t *testing.T) {
		f, ctx := startEvictionFixture(t), newWatchContext(t)
		manager, err := endpoints.NewManager(f.pausedClient, "service")
		require.NoError(t, err)
		updates, err := manager.NewWatchChannel(ctx)
		require.NoError(t, err)
		f.evictSecondWatch(ctx, t)
		require.NoError(t, manager.AddEndpoint(ctx, "service/first", endpoints.Endpoint{Addr: "first"}))
		require.Len(t, <-updates, 1, "the eviction closed the channel of endpoint updates")
	})
}
