package identity

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// InterruptedVoter is a voter of the predecessor ClusterID.
type InterruptedVoter struct {
	ID        membership.NodeID `json:"id"`
	ClusterID uint64            `json:"clusterID"`
}

// hasInterrupted reports whether InterruptedVoters has a member of clusterID.
// Its callers are then suspended even during the conflict, because the earlier answers may have been lost.
func (a *Arbiter) hasInterrupted(clusterID uint64) bool {
	return slices.ContainsFunc(a.record.InterruptedVoters, func(voter InterruptedVoter) bool { return voter.ClusterID == clusterID })
}

// mayHaveResumed records caller, which is about to be suspended. It reports whether its cluster may have served while this one was stopped,
// in which case this restore may be an abandoned one. That needs a leader or a majority, and a Start that does not name that cluster.
func (a *Arbiter) mayHaveResumed(caller Caller) bool {
	if a.start.FoundsRestore || caller.ClusterID == a.start.ReplacesClusterID {
		return false
	}
	if !caller.CanVote {
		return caller.HasLeader
	}
	voters := a.record.InterruptedVoters
	if added := (InterruptedVoter{ID: caller.NodeID, ClusterID: caller.ClusterID}); !slices.Contains(voters, added) && len(voters) < membership.MaxMemberCount {
		a.record.InterruptedVoters = append(slices.Clip(voters), added)
	}
	var interruptedCount int
	for _, voter := range a.record.InterruptedVoters {
		if voter.ClusterID == caller.ClusterID {
			interruptedCount++
		}
	}
	return caller.HasLeader || membership.IsMajority(interruptedCount, caller.VoterCount)
}
