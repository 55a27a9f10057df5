package follow_test

import (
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
