package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A seed gives the same schedule in every run, but any change of the protocol alters it. These seeds have once failed.

func TestStalledDiskOfALeaderKeepsItsQueueBounded(t *testing.T) {
	t.Parallel()
	_, err := simulate(100328, 3, ruleNone, runReplacementSchedule)
	require.NoError(t, err)
}

func TestWritesResumeInTimeAfterThreeLinkFaults(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulateOverlappingFaults(10656, 5))
}

func simulateOverlappingFaults(seed uint64, founderCount int) error {
	f := &faultSchedule{isFaulty: map[*machine]bool{}, hasFaultyLink: map[[2]*machine]bool{}}
	_, err := simulate(seed, founderCount, ruleNone, func(s *simulation) {
		f.simulation = s
		f.runSchedule()
	})
	return err
}
