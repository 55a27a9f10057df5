package follow_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/follow"
)

func TestCommandThatWaitsForAStoppedSourceReportsAPromotion(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	last := putKey(t, p.sourceClient, "first")
	p.interruptStop()
	p.source.Stop()
	revision, err := follow.Follow(t.Context(), p.getOptionsWithHook("retrying after an error of the source", func() { p.promoteTarget() }).Options)
	require.NoError(t, err)
	require.EqualValues(t, last, revision)
}

// Both tests wait for connectTimeout, after which Follow prints stoppingAdvice.
const stoppingAdvicePattern = "neither cluster accepts writes"

func TestFollowerWaitsForAPromotionAfterItsConnectTimeout(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	last := putKey(t, p.sourceClient, "first")
	p.interruptStop()
	p.source.Stop()
	revision, err := follow.Follow(t.Context(), p.getOptionsWithHook(stoppingAdvicePattern, func() { p.promoteTarget() }).Options)
	require.NoError(t, err)
	require.EqualValues(t, last, revision)
}

func TestFollowerResumesAfterAnAbortThatFollowsItsConnectTimeout(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.interruptStop()
	p.source.Stop()
	options := p.getOptionsWithHook(stoppingAdvicePattern, func() {
		p.source.Start()
		p.source.WaitUntilReady()
		require.NoError(t, follow.AbortCutover(t.Context(), p.options.Options))
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Output = outputHook{Writer: options.Output, text: "following the source", run: cancel}
	_, err := follow.Follow(ctx, options.Options)
	require.ErrorIs(t, err, context.Canceled)
}
