package leadership

import (
	"slices"
	"time"
)

const (
	// minRoundTripSampleCount pings take about 8 s. The lowest of fewer can be a wait for a CPU.
	minRoundTripSampleCount = 30
	// A nearer leader must save a third of Distance.MeanWrite, and at least minDistanceGain.
	minDistanceGain = 3 * time.Millisecond
)

// Distance is the time that writes would spend on the links if a voter were the leader. The zero value means unknown.
type Distance struct {
	// VoterCount counts the voter and those that it is connected to.
	VoterCount int
	// Majority is the round trip to the nearest majority. MeanWrite adds the mean round trip of the counted voters to this one.
	Majority, MeanWrite time.Duration
}

// isMuchNearer reports whether d is clearly better than leader.
func (d Distance) isMuchNearer(leader Distance) bool {
	gain := leader.MeanWrite - d.MeanWrite
	return leader.VoterCount > 0 && d.VoterCount >= leader.VoterCount && d.Majority <= leader.Majority && gain >= max(minDistanceGain, leader.MeanWrite/3)
}

// lowestRoundTrip covers the whole life of a connection, so that full queues, which move with the load, cause no transfer.
type lowestRoundTrip struct {
	duration    time.Duration
	sampleCount int
}

// ObserveRoundTrip records the round-trip time of a ping to member id.
func (m *Monitor) ObserveRoundTrip(id NodeID, roundTrip time.Duration) {
	lowest := &m.getLink(id).lowestRoundTrip
	if lowest.sampleCount++; lowest.sampleCount == 1 || roundTrip < lowest.duration {
		lowest.duration = roundTrip
	}
}

// ForgetRoundTrip follows the failure of the connection to member id, which may return elsewhere.
func (m *Monitor) ForgetRoundTrip(id NodeID) { m.getLink(id).lowestRoundTrip = lowestRoundTrip{} }

// GetDistance returns this member's Distance among voterIDs, which include it.
func (m *Monitor) GetDistance(voterIDs []NodeID) Distance {
	roundTrips, sum := make([]time.Duration, 1, len(voterIDs)+1), time.Duration(0)
	for _, id := range voterIDs {
		switch lowest := m.getLink(id).lowestRoundTrip; {
		case lowest.sampleCount >= minRoundTripSampleCount:
			roundTrips, sum = append(roundTrips, lowest.duration), sum+lowest.duration
		case lowest.sampleCount > 0:
			return Distance{}
		}
	}
	if len(roundTrips) <= len(voterIDs)/2 {
		return Distance{}
	}
	slices.Sort(roundTrips)
	majority := roundTrips[len(voterIDs)/2]
	return Distance{VoterCount: len(roundTrips), Majority: majority, MeanWrite: majority + sum/time.Duration(len(roundTrips))}
}
