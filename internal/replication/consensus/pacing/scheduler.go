// Package pacing decides when a member starts its next round of replication or of reads.
//
// A round costs the same messages, wakeups and fsyncs whatever it carries. On short links a round
// therefore waits for its predecessor, so that the batch size follows the load. On long links
// that wait would add half a round trip to every request, so rounds overlap.
// Time affects only the size of batches, never an answer. See journal/pipelining.md.
package pacing

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/replication/consensus/membership"
)

const (
	// minLongRoundTrip is the round-trip time from which links count as long.
	minLongRoundTrip = time.Millisecond
	// On long links, roundsPerRoundTrip rounds overlap. The mean wait is then 3% of a round trip.
	roundsPerRoundTrip = 16
	// minOverlapInterval limits the CPU time of the rounds.
	minOverlapInterval = time.Millisecond
	// maxOverlapInterval also applies on short links, when full queues or a slow disk delay a round.
	maxOverlapInterval = 2 * entryInterval
	// processingTimeWeight is the weight of roundHistory.processingTime against a new sample.
	processingTimeWeight = 4
)

// RoundKind names a sequence of rounds.
type RoundKind int

const (
	// Entry is an entry that the leader appends.
	Entry RoundKind = iota
	// Forward is a batch of proposals that a follower sends to the leader. It costs one message, so its completion is not recorded.
	Forward
	// ReadRound is a round of heartbeats in which the leader confirms reads.
	ReadRound
	// ReadRequest is a follower's request for a read index.
	ReadRequest
	roundKindCount
)

// Clock is a monotonic clock with one timer.
type Clock interface {
	GetTime() time.Time
	// SetTimer replaces the timer's expiry time. The expiry leads to Scheduler.HandleTimer and new calls of IsDue.
	SetTimer(expiryTime time.Time)
}

// roundHistory times one round of its kind at a time.
type roundHistory struct {
	lastStartTime time.Time
	// sampleStartTime is that of the round sampleID, or zero once it is complete.
	sampleStartTime time.Time
	sampleID        uint64
	// processingTime is a moving average of the time by which a round exceeds the round trip.
	processingTime time.Duration
}

// Scheduler holds the times of one member's rounds. It is not safe for concurrent use.
type Scheduler struct {
	clock Clock
	// expiryTime is zero while the timer is not set.
	expiryTime time.Time
	rounds     [roundKindCount]roundHistory
	entries    entryPacer

	// roundTrips holds the lowest recent round-trip time of each connected peer.
	roundTrips map[membership.NodeID]time.Duration
	// nearestVoterIDs are the other connected voters, by ascending round-trip time.
	nearestVoterIDs []membership.NodeID
	// roundTrip is the time to reach the leader and the nearest majority.
	roundTrip time.Duration
}

// NewScheduler returns a Scheduler that assumes short links.
func NewScheduler(clock Clock) *Scheduler {
	return &Scheduler{clock: clock, roundTrips: map[membership.NodeID]time.Duration{}}
}

// SetRoundTrip takes effect at the next UpdateLinks.
func (s *Scheduler) SetRoundTrip(id membership.NodeID, roundTrip time.Duration) {
	s.roundTrips[id] = roundTrip
}

// RemovePeer takes effect at the next UpdateLinks.
func (s *Scheduler) RemovePeer(id membership.NodeID) { delete(s.roundTrips, id) }

// UpdateLinks derives the round-trip time of the rounds of member ownID. It modifies and keeps voterIDs.
func (s *Scheduler) UpdateLinks(ownID, leaderID membership.NodeID, voterIDs []membership.NodeID) {
	neededCount := len(voterIDs)/2 + 1
	if slices.Contains(voterIDs, ownID) {
		neededCount--
	}
	s.nearestVoterIDs = slices.DeleteFunc(voterIDs, func(id membership.NodeID) bool {
		_, isConnected := s.roundTrips[id]
		return !isConnected
	})
	slices.SortStableFunc(s.nearestVoterIDs, func(a, b membership.NodeID) int { return cmp.Compare(s.roundTrips[a], s.roundTrips[b]) })
	s.roundTrip = s.roundTrips[leaderID]
	if neededCount > 0 && neededCount <= len(s.nearestVoterIDs) {
		s.roundTrip = max(s.roundTrip, s.roundTrips[s.nearestVoterIDs[neededCount-1]])
	}
}

// HasLongLinks reports whether a round trip costs a request more than additional messages would.
func (s *Scheduler) HasLongLinks() bool { return s.roundTrip >= minLongRoundTrip }

// GetNearestVoters returns the other connected voters, by ascending round-trip time. The caller must not modify them.
func (s *Scheduler) GetNearestVoters() []membership.NodeID { return s.nearestVoterIDs }

// RecordRequest counts a write of one of the leader's own clients.
func (s *Scheduler) RecordRequest() { s.entries.recordRequest(s.clock.GetTime()) }

// RecordStart notes that a round has started. The IDs of a kind ascend until ResetRounds.
func (s *Scheduler) RecordStart(kind RoundKind, id uint64) {
	history := &s.rounds[kind]
	history.lastStartTime = s.clock.GetTime()
	if history.sampleStartTime.IsZero() {
		history.sampleStartTime, history.sampleID = history.lastStartTime, id
	}
	if kind == Entry {
		s.entries.recordEntry(history.lastStartTime)
	}
}

// RecordCompletion notes that the rounds up to lastID are complete.
func (s *Scheduler) RecordCompletion(kind RoundKind, lastID uint64) {
	if history := &s.rounds[kind]; !history.sampleStartTime.IsZero() && lastID >= history.sampleID {
		sample := min(s.clock.GetTime().Sub(history.sampleStartTime)-s.roundTrip, 2*maxOverlapInterval)
		history.processingTime += (sample - history.processingTime) / processingTimeWeight
		history.sampleStartTime = time.Time{}
	}
}

// ResetRounds forgets all rounds, after a change of the leader.
func (s *Scheduler) ResetRounds() { s.rounds = [roundKindCount]roundHistory{} }

// getOverlapInterval returns the time after which a round starts although its predecessor is incomplete.
// Only the wait for the links is worth overlapping: while rounds wait for CPUs or disks, more of them would slow each other.
func (s *Scheduler) getOverlapInterval(kind RoundKind) time.Duration {
	if !s.HasLongLinks() {
		return maxOverlapInterval
	}
	return min(max(s.roundTrip/roundsPerRoundTrip, s.rounds[kind].processingTime/2, minOverlapInterval), maxOverlapInterval)
}

// IsDue reports whether a round for which work waits should start now. If not, it sets the timer.
func (s *Scheduler) IsDue(kind RoundKind, isPreviousComplete bool) bool {
	interval := s.getOverlapInterval(kind)
	if isPreviousComplete {
		if kind != Entry || !s.entries.isPacing || s.HasLongLinks() {
			return true
		}
		interval = entryInterval
	}
	dueTime := s.rounds[kind].lastStartTime.Add(interval)
	if !s.clock.GetTime().Before(dueTime) {
		return true
	}
	if s.expiryTime.IsZero() || dueTime.Before(s.expiryTime) {
		s.expiryTime = dueTime
		s.clock.SetTimer(dueTime)
	}
	return false
}

// HandleTimer reports that the timer has expired.
func (s *Scheduler) HandleTimer() { s.expiryTime = time.Time{} }
