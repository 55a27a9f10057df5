package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// A seed gives the same schedule in every run, but any change of the protocol alters it. A pass therefore shows no fix.

func TestStalledDiskOfALeaderKeepsItsQueueBounded(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, `queues \d+ bytes for its disk`, func(t *testing.T) {
		_, err := simulate(100328, 3, ruleNone, runReplacementSchedule)
		require.NoError(t, err)
	})
}
