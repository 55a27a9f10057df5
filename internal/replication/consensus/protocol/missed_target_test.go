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

func TestWritesResumeInTimeAfterThreeLinkFaults(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, `writes have resumed \d+ ms after|writes have normal latency`, func(t *testing.T) {
		f := &faultSchedule{isFaulty: map[*machine]bool{}, hasFaultyLink: map[[2]*machine]bool{}}
		_, err := simulate(10656, 5, ruleNone, func(s *simulation) {
			f.simulation = s
			f.runSchedule()
		})
		require.NoError(t, err)
	})
}
