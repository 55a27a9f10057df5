package api_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/naming/endpoints"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// clientv3's gRPC resolver reads this channel, and opens no other once it is closed.
func TestEndpointWatchContinuesAfterAnEviction(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the eviction closed the channel of endpoint updates", func(t *testing.T) {
		m := membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]
		var gate sync.RWMutex
		ctx, client, pausedClient := newWatchContext(t), m.NewClient(), newPausableClient(t, m, &gate)
		manager, err := endpoints.NewManager(pausedClient, "service")
		require.NoError(t, err)
		updates, err := manager.NewWatchChannel(ctx)
		require.NoError(t, err)
		pausedClient.Watch(ctx, "key/", clientv3.WithPrefix())
		waitForWatchMetric(t, m, "levee_watch_watchers 2")

		gate.Lock()
		resume := sync.OnceFunc(gate.Unlock)
		defer resume()
		putWatchedKeys(t, client, 100, 3000)
		waitForWatchMetric(t, m, `levee_watch_evictions_total{reason="stalled"} 1`)
		resume()
		require.NoError(t, manager.AddEndpoint(ctx, "service/first", endpoints.Endpoint{Addr: "first"}))
		require.Len(t, <-updates, 1, "the eviction closed the channel of endpoint updates")
	})
}
