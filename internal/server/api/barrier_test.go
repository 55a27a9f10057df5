package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The barrier's watch shares its stream with the slow one. A fix must satisfy both callers.
func TestBarrierHoldsWhileASlowWatchGetsItsRevision(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the eviction opened a barrier that is held", func(t *testing.T) {
		f, ctx := startEvictionFixture(t), newWatchContext(t)
		require.NoError(t, recipe.NewBarrier(f.client, "barrier").Hold())
		waitResult := make(chan error, 1)
		go func() { waitResult <- recipe.NewBarrier(f.pausedClient, "barrier").Wait() }()
		var err error
		for response := range f.evictSecondWatch(ctx, t) {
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
