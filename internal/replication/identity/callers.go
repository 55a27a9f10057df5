package identity

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// Caller is a member of another cluster that has dialed this one.
type Caller struct {
	NodeID    membership.NodeID
	ClusterID uint64
	HasLeader bool
	// CanVote is true if the caller counts toward a majority of the VoterCount voters of its cluster.
	CanVote    bool
	VoterCount int
	// DialsVoter is true if the caller expects one of its cluster's voters at this address.
	DialsVoter bool
	// CanBeSuspended is false for a release that ignores VerdictSuspendCaller.
	CanBeSuspended bool
	// PredecessorIDs are the clusters that the caller's replaces.
	PredecessorIDs []uint64
	// FoundingPredecessorID is the one of them that only its restore has named, before the caller's cluster had an ID, or zero.
	FoundingPredecessorID uint64
}

type conflictingClusterHandshake struct {
	Caller
	receivedAt int64
}

// CallerTracker tells a cluster that serves from a minority that is left over from an abandoned one.
type CallerTracker struct {
	lifetimeTicks int64
	// handshakes has the last handshake of each caller with CanVote or HasLeader, and at most membership.MaxMemberCount elements.
	handshakes []conflictingClusterHandshake
}

// NewCallerTracker returns a tracker that counts each handshake for lifetimeTicks.
func NewCallerTracker(lifetimeTicks int64) CallerTracker {
	return CallerTracker{lifetimeTicks: lifetimeTicks}
}

// ConfirmServingCluster records the handshake of caller at the tick now. It reports
// whether the caller has a leader, or a majority of its cluster's voters has called and could elect one.
func (t *CallerTracker) ConfirmServingCluster(caller Caller, now int64) bool {
	t.handshakes = slices.DeleteFunc(t.handshakes, func(handshake conflictingClusterHandshake) bool {
		return handshake.NodeID == caller.NodeID || now-handshake.receivedAt > t.lifetimeTicks
	})
	if (caller.CanVote || caller.HasLeader) && len(t.handshakes) < membership.MaxMemberCount {
		t.handshakes = append(t.handshakes, conflictingClusterHandshake{Caller: caller, receivedAt: now})
	}
	return caller.HasLeader || (caller.CanVote && t.hasMajority(caller))
}

// hasMajority reports whether the recorded handshakes include a majority of the voters of the cluster of caller.
func (t *CallerTracker) hasMajority(caller Caller) bool {
	var voterCount int
	for _, handshake := range t.handshakes {
		if handshake.ClusterID == caller.ClusterID && handshake.CanVote {
			voterCount++
		}
	}
	return caller.VoterCount > 0 && membership.IsMajority(voterCount, caller.VoterCount)
}

// hasLeader reports whether the last handshake of any member of the cluster clusterID had HasLeader.
func (t *CallerTracker) hasLeader(clusterID uint64) bool {
	return slices.ContainsFunc(t.handshakes, func(handshake conflictingClusterHandshake) bool {
		return handshake.ClusterID == clusterID && handshake.HasLeader
	})
}
