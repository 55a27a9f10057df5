package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

type manualClock struct{ now, expiryTime time.Time }

func (c *manualClock) GetTime() time.Time            { return c.now }
func (c *manualClock) SetTimer(expiryTime time.Time) { c.expiryTime = expiryTime }

// newTestScheduler returns the Scheduler of voter 1, whose peers have the IDs from 2 on.
func newTestScheduler(leaderID membership.NodeID, roundTrips ...time.Duration) (*Scheduler, *manualClock) {
	clock := &manualClock{now: time.Unix(1, 0)}
	scheduler, voterIDs := NewScheduler(clock), []membership.NodeID{1}
	for i, roundTrip := range roundTrips {
		voterIDs = append(voterIDs, membership.NodeID(i+2))
		scheduler.SetRoundTrip(membership.NodeID(i+2), roundTrip)
	}
	scheduler.UpdateLinks(1, leaderID, voterIDs)
	return scheduler, clock
}

// measureInterval returns how long an entry waits for an incomplete predecessor.
func measureInterval(t *testing.T, scheduler *Scheduler, clock *manualClock) time.Duration {
	startTime := clock.now
	scheduler.RecordStart(Entry, 0)
	require.True(t, scheduler.IsDue(Entry, true))
	require.False(t, scheduler.IsDue(Entry, false))
	clock.now = clock.expiryTime
	scheduler.HandleTimer()
	require.True(t, scheduler.IsDue(Entry, false))
	return clock.now.Sub(startTime)
}

func TestIntervalFollowsTheRoundTripToTheLeaderAndTheNearestMajority(t *testing.T) {
	const near, far = 100 * time.Microsecond, 64 * time.Millisecond
	for name, testCase := range map[string]struct {
		leaderID         membership.NodeID
		roundTrips       []time.Duration
		expectedInterval time.Duration
	}{
		"sole voter":      {1, nil, maxOverlapInterval},
		"near majority":   {1, []time.Duration{far, near, far, near}, maxOverlapInterval},
		"far majority":    {1, []time.Duration{far, near, far, far}, far / roundsPerRoundTrip},
		"far leader":      {2, []time.Duration{far, near, far, near}, far / roundsPerRoundTrip},
		"zones":           {1, []time.Duration{2 * time.Millisecond, 2 * time.Millisecond}, minOverlapInterval},
		"very long links": {1, []time.Duration{time.Second, time.Second}, maxOverlapInterval},
	} {
		scheduler, clock := newTestScheduler(testCase.leaderID, testCase.roundTrips...)
		require.Equal(t, testCase.expectedInterval, measureInterval(t, scheduler, clock), name)
	}
}

func TestIntervalFollowsTheProcessingTime(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	scheduler, clock := newTestScheduler(1, roundTrip, roundTrip)
	for _, processingTime := range []time.Duration{12 * time.Millisecond, 0} {
		for id := range uint64(30) {
			scheduler.RecordStart(Entry, id)
			clock.now = clock.now.Add(roundTrip + processingTime)
			scheduler.RecordCompletion(Entry, id)
		}
		require.InEpsilon(t, max(processingTime/2, minOverlapInterval), measureInterval(t, scheduler, clock), 0.01)
	}
}

func TestDisconnectedVoterIsNotNearest(t *testing.T) {
	scheduler, _ := newTestScheduler(1, 3*time.Millisecond, 0)
	require.Equal(t, []membership.NodeID{3, 2}, scheduler.GetNearestVoters())
	require.False(t, scheduler.HasLongLinks())
	scheduler.RemovePeer(3)
	scheduler.UpdateLinks(1, 1, []membership.NodeID{1, 2, 3})
	require.Equal(t, []membership.NodeID{2}, scheduler.GetNearestVoters())
	require.True(t, scheduler.HasLongLinks())
}
