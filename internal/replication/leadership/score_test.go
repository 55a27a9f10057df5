package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testElectionTicks = 40

func newExactDelay(ticks int64) Delay { return Delay{MinTicks: ticks, MaxTicks: ticks} }

func TestCompareScores(t *testing.T) {
	running := Delay{MinTicks: 100, MaxTicks: unboundedTicks}
	for name, test := range map[string]struct {
		leader, candidate Score
		expected          Reason
	}{
		"equally slow":                     {Score{Commit: newExactDelay(100)}, Score{Commit: newExactDelay(60)}, reasonNone},
		"difference within the margin":     {Score{Commit: newExactDelay(2)}, Score{}, reasonNone},
		"slow leader":                      {Score{Commit: newExactDelay(3)}, Score{}, ReasonSlow},
		"stalled leader":                   {Score{Commit: running}, Score{IsDiskLow: true}, ReasonStalled},
		"candidate without an upper bound": {Score{Commit: newUnboundedDelay()}, Score{Commit: running}, reasonNone},
		"exhausted candidate":              {Score{Commit: running}, Score{IsDiskLow: true, IsDiskExhausted: true}, reasonNone},
		"nearly full leader":               {Score{IsDiskLow: true}, Score{}, ReasonDiskSpace},
		"slow candidate with space":        {Score{IsDiskLow: true}, Score{Commit: newExactDelay(10)}, reasonNone},
		"lossy candidate with space":       {Score{IsDiskLow: true}, Score{FailedInboundCount: 1}, reasonNone},
		"exhausted leader":                 {Score{IsDiskLow: true, IsDiskExhausted: true}, Score{Commit: newExactDelay(10), IsDiskLow: true}, ReasonDiskSpace},
		"lossy leader":                     {Score{FailedInboundCount: 1}, Score{}, ReasonLostRequests},
	} {
		require.Equal(t, test.expected, newTiming(testElectionTicks).compareScores(test.leader, test.candidate), name)
	}
}

func TestNoTwoScoresAreBetterThanEachOther(t *testing.T) {
	var scores []Score
	for _, ticks := range []int64{0, 2, 3, 10, 49, 50, 200} {
		for variant := range 9 {
			scores = append(scores, Score{Commit: newExactDelay(ticks), FailedInboundCount: variant / 3, IsDiskLow: variant%3 > 0, IsDiskExhausted: variant%3 > 1})
		}
	}
	timing := newTiming(testElectionTicks)
	for _, a := range scores {
		for _, b := range scores {
			require.Contains(t, []Reason{timing.compareScores(a, b), timing.compareScores(b, a)}, reasonNone, "%+v and %+v", a, b)
		}
	}
}

func TestBackoffDoublesAndExpires(t *testing.T) {
	require.True(t, backoff{}.allowsTransfer(0, testElectionTicks, ReasonLostRequests))
	third := backoff{level: 3}
	for reason, expectedTicks := range map[Reason]int64{ReasonStalled: 4 * testElectionTicks, ReasonSlow: 16 * testElectionTicks} {
		require.False(t, third.allowsTransfer(expectedTicks-1, testElectionTicks, reason), reason)
		require.True(t, third.allowsTransfer(expectedTicks, testElectionTicks, reason), reason)
	}
	require.Equal(t, 3, third.getLevel(480*testElectionTicks-1, testElectionTicks))
	require.Zero(t, third.getLevel(480*testElectionTicks, testElectionTicks))
}

func TestOnlyTheDistantSiteOfThreeLosesTheLeadership(t *testing.T) {
	// Voter i is in site i%3.
	roundTripsBySite := [3][3]time.Duration{{0, 30, 50}, {30, 0, 70}, {50, 70, 0}}
	voterIDs := []NodeID{3, 4, 5, 6, 7}
	var distances [3]Distance
	for site := range distances {
		monitor := NewMonitor(Config{ID: voterIDs[site], ElectionTicks: 40}, nil)
		for range minRoundTripSampleCount {
			require.Zero(t, monitor.GetDistance(voterIDs))
			for _, id := range slices.Delete(slices.Clone(voterIDs), site, site+1) {
				monitor.ObserveRoundTrip(id, roundTripsBySite[site][id%3]*time.Millisecond)
			}
		}
		distances[site] = monitor.GetDistance(voterIDs)
	}
	require.Equal(t, Distance{VoterCount: 5, Majority: 30 * time.Millisecond, MeanWrite: 52 * time.Millisecond}, distances[0])
	for leaderSite, leader := range distances {
		for site, candidate := range distances {
			require.Equal(t, leaderSite == 2 && site != 2, candidate.isMuchNearer(leader), "from site %d to site %d", leaderSite, site)
		}
	}
}
