package follow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/follow"
)

func TestReaderWithTheEndpointsOfBothClustersUsesTheOneThatServes(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	p.followUntil("following the source")
	last := putKey(t, p.sourceClient, "key")
	bothClusters := p.options.Source
	bothClusters.Endpoints = []string{p.target.ClientURL, p.source.ClientURL}
	// On a busy machine, the source can miss the timeout of one probe.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		reader, err := follow.OpenReader(t.Context(), bothClusters, t.Output())
		require.NoError(c, err)
		defer reader.Close()
		revision, err := reader.ReadRevision(t.Context())
		require.NoError(c, err)
		require.EqualValues(c, last, revision)
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	require.Empty(t, follow.FindServingEndpoint(t.Context(), p.options.Source))
	require.Eventually(t, func() bool { return follow.FindServingEndpoint(t.Context(), bothClusters) == p.target.ClientURL }, time.Minute, 10*time.Millisecond)
}

func TestPromotionReportsNoSuccessForThePromotedSourceOfAListedStandby(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.followUntil("following the source")
	p.promoteTarget()
	chained := p.newChainedPair()
	chained.followUntil("following the source")
	bothClusters := follow.Cluster{Endpoints: []string{p.target.ClientURL, chained.target.ClientURL}}
	// On a busy machine, the standby can miss the timeout of one probe.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, getError(follow.ForcePromotion(t.Context(), bothClusters, t.Output(), nil)), "a standby")
	}, 30*time.Second, 100*time.Millisecond)
	p.promoteTarget()
}
