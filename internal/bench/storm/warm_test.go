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
	require.Positive(t, report.Storm.Warm.CompactedViewCount)
	require.Equal(t, report.Storm.Warm.CompactedViewCount, report.Storm.Warm.ResynchronizationCount)
	require.Zero(t, report.RelistCount)
	require.Less(t, report.Storm.ListWireBytes, report.Storm.Warm.FullListBytes/2)
}
