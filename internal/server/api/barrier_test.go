package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"
)

// The barrier's watch shares its stream with a busy one. Barrier.Wait returns nil if its watch ends.
func TestBarrierHoldsAcrossAStall(t *testing.T) {
	t.Parallel()
	f, ctx := startStallFixture(t), newWatchContext(t)
	barrier := recipe.NewBarrier(f.client, "barrier")
	require.NoError(t, barrier.Hold())
	waitResult := make(chan error, 1)
	go func() { waitResult <- recipe.NewBarrier(f.pausedClient, "barrier").Wait() }()
	responses, lastRevision := f.stallWithSecondWatch(ctx, t)
	requireRevisions(t, responses, 3, lastRevision)
	requireRevisions(t, responses, lastRevision+1, putWatchedKeys(t, f.client, 1, 1))
	waitForWatchMetric(t, f.member, "levee_watch_watchers 2")
	require.Empty(t, waitResult, "the stall opened a barrier that is held")
	require.NoError(t, barrier.Release())
	require.NoError(t, <-waitResult)
}
