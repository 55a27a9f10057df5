package protocol

import "levee.example/levee/internal/replication/consensus/membership"

// electionPriority orders the candidates for one election timeout after the loss of a leader. Any voter can win afterwards.
type electionPriority int

const (
	priorityNormal electionPriority = iota
	// priorityLow is that of an exhausted voter, which would refuse Puts until it has transferred the leadership. It starts no pre-vote.
	priorityLow
	// priorityHigh is that of an exhausted voter that every majority needs. It stores entries only
	// if it leads, so no other leader could commit. It grants a pre-vote only to a newer log.
	priorityHigh
)

func (c *Core) getElectionPriority() electionPriority {
	if !c.isDiskExhausted() || c.now >= c.election.priorityUntil || !c.canCampaignWithoutPoll() {
		return priorityNormal
	}
	var connectedCount int
	voterIDs := c.cluster.GetVoterIDs()
	for _, id := range voterIDs {
		if peer := c.peers[id]; id != c.id && id != c.election.lostLeader && peer != nil && peer.isConnected && !c.isExcludedFromQuorums(id) {
			connectedCount++
		}
	}
	if membership.IsMajority(connectedCount, len(voterIDs)) {
		return priorityLow
	}
	return priorityHigh
}
