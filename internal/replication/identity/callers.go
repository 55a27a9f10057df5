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
}

type conflictingClusterHandshake struct {
	nodeID     membership.NodeID
	clusterID  uint64
	receivedAt int64
}

// CallerTracker tells a cluster that serves from a minority that is left over from an abandoned one.
type CallerTracker struct {
	lifetimeTicks int64
	// handshakes has the last handshake of each caller with CanVote, and at most membership.MaxMemberCount elements.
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
		return handshake.nodeID == caller.NodeID || now-handshake.receivedAt > t.lifetimeTicks
	})
	if caller.CanVote && len(t.handshakes) < membership.MaxMemberCount {
		t.handshakes = append(t.handshakes, conflictingClusterHandshake{nodeID: caller.NodeID, clusterID: caller.ClusterID, receivedAt: now})
	}
	var callerCount int
	for _, handshake := range t.handshakes {
		if handshake.clusterID == caller.ClusterID {
			callerCount++
		}
	}
	return caller.HasLeader || (caller.CanVote && membership.IsMajority(callerCount, caller.VoterCount))
}
