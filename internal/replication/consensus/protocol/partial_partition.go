package protocol

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// A voter with a hung disk still answers heartbeats. So a leader that needs it for a majority keeps its
// leadership, although a follower may reach enough other voters. See journal/bug-hung-disk-beside-a-cut-link.md.

// roundTripElectionTimeouts is how long a round trip shows that a peer runs. It is below commitStallElectionTimeouts, so a stopped peer causes no hand-over.
const roundTripElectionTimeouts = 2

func (c *Core) setPeerDialed(id NodeID, isDialed bool) {
	if peer := c.peers[id]; peer != nil {
		peer.isDialed = isDialed
	}
}

// getConnectedVoterIDs returns the other voters that are connected in both directions. A round trip shows only that the peer's own dial has succeeded.
func (c *Core) getConnectedVoterIDs() []NodeID {
	return slices.DeleteFunc(c.cluster.GetVoterIDs(), func(id NodeID) bool { return !c.isConnected(id) || !c.peers[id].isDialed })
}

func (c *Core) isConnected(id NodeID) bool {
	peer := c.peers[id]
	return peer != nil && peer.roundTripTicks > 0 && c.now-peer.roundTripUpdatedAt < roundTripElectionTimeouts*c.ElectionTicks
}

// handOverIfPartlyPartitioned runs once per heartbeat interval.
func (c *Core) handOverIfPartlyPartitioned() {
	state := &c.leading.handOver
	var successor NodeID
	if c.commit < c.lastEntry.Index && c.commit == c.replicationProgress.commit {
		successor = c.chooseSuccessorAmong(c.reachesStoringQuorum)
	}
	if state.partitionTicks += TicksPerHeartbeat; successor == 0 || !c.hasStoredUncommittedEntry(successor) {
		state.partitionTicks = 0
	} else if state.partitionTicks >= commitStallElectionTimeouts*c.ElectionTicks {
		state.partitionTicks = 0
		c.Logger.Warn("handing leadership over because nothing commits, and the successor reaches voters that this member does not", "successor", successor)
		c.startTransfer(successor)
	}
}

func (c *Core) hasStoredUncommittedEntry(id NodeID) bool {
	progress, _ := c.getProgress(id)
	return progress.Match > c.commit
}

// reachesStoringQuorum reports whether follower is a majority together with those of its peers that store entries or are cut off from the leader.
func (c *Core) reachesStoringQuorum(follower *followerState) bool {
	voterCount := 1
	for _, id := range follower.process.connectedVoterIDs {
		// A Recovering voter is connected, but answers no heartbeat.
		isCutOff := !c.isResponsive(id) && (c.leading.getFollower(id).process.isVerified || !c.isConnected(id))
		if c.cluster.IsVoter(id) && (isCutOff || c.hasStoredUncommittedEntry(id)) {
			voterCount++
		}
	}
	// A voter with less disk space would hand leadership back.
	return membership.IsMajority(voterCount, len(c.cluster.GetVoterIDs())) && follower.diskSpace.space <= c.diskSpace
}
