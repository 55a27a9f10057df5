package storm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWarmStorm(t *testing.T) {
	options := newSmallStorms(t, "warm")[0]
	options.Traffic.MaxViewAge, options.Traffic.ControllerCount = 500*time.Millisecond, 8
	report, err := RunStorm(t.Context(), options)
	requireCorrectRun(t, report, err)
	warm := report.Storm.Warm
	require.Positive(t, warm.OutdatedViewCount)
	// A compacted view of an unchanged range needs its difference only if the member cannot prove that.
	require.GreaterOrEqual(t, warm.ResynchronizationCount, warm.OutdatedViewCount)
	require.LessOrEqual(t, warm.ResynchronizationCount, warm.CompactedViewCount)
	require.Zero(t, report.RelistCount)
	require.Less(t, report.Storm.ListWireBytes, report.Storm.Warm.FullListBytes/2)
}
