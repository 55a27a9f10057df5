package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The barrier's watch shares its stream with the slow one. A fix must satisfy both callers.
func TestBarrierHoldsWhileASlowWatchGetsItsRevision(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the eviction opened a barrier that is held", func(t *testing.T) {
		m := membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]
		var gate sync.RWMutex
		ctx, client, pausedClient := newWatchContext(t), m.NewClient(), newPausableClient(t, m, &gate)
		require.NoError(t, recipe.NewBarrier(client, "barrier").Hold())
		waitResult := make(chan error, 1)
		go func() { waitResult <- recipe.NewBarrier(pausedClient, "barrier").Wait() }()
		responses := pausedClient.Watch(ctx, "key/", clientv3.WithPrefix())
		waitForWatchMetric(t, m, "levee_watch_watchers 2")

		gate.Lock()
		resume := sync.OnceFunc(gate.Unlock)
		defer resume()
		putWatchedKeys(t, client, 20, 30_000)
		waitForWatchMetric(t, m, `levee_watch_evictions_total{reason="stalled"} 1`)
		resume()
		var err error
		for response := range responses {
			err = response.Err()
		}
		require.NoError(t, ctx.Err(), "the slow watch did not end")
		select {
		case waitErr := <-waitResult:
			require.Error(t, waitErr, "the eviction opened a barrier that is held")
		case <-time.After(watchTestTimeout / 4):
		}
		require.ErrorContains(t, err, "last_delivered_revision=")
	})
}
