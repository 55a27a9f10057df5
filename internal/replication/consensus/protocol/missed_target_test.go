package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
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

// The late heartbeats of a throttled leader have raised its followers' tolerance of silence.
func TestWritesResumeInTimeAfterAThrottledLeaderStepsDown(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{22369, 24805} {
		require.NoError(t, simulateOverlappingFaults(seed, 3))
	}
}

func TestFollowersDoNotWaitForTheSilenceOfALeaderThatHasSteppedDown(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		s.routeIf(routeDrop, func(_, to *machine, _ Message) bool { return to == m[0] })
		s.waitUntil("the leader has stepped down", func() bool { return !m[0].isLeader() })
		s.check(s.runUntil(minSilenceTicks*tickTime/2, func() bool { return m[1].isLeader() || m[2].isLeader() }), "no other voter leads")
	})
}

// A pass shows no fix, because the schedule of the seed may have changed.
func TestWritesResumeInTimeAfterTwoFullDisksAndALossyLink(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, `writes have resumed \d+ ms after|writes have normal latency`, func(t *testing.T) {
		require.NoError(t, simulateOverlappingFaults(205335, 5))
	})
}
