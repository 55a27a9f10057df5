package protocol

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// A voter with a hung disk still answers heartbeats. So a leader that needs it for a majority keeps its
// leadership, although a follower may reach enough other voters. See journal/bugs/hung-disk-beside-a-cut-link.md.

// roundTripElectionTimeouts is how long a round trip shows that a peer runs. It is below commitStallElectionTimeouts, so a stopped peer causes no hand-over.
const roundTripElectionTimeouts = 2

// partitionedLogStallElectionTimeouts precedes commitStallElectionTimeouts, so handOverIfPartlyPartitioned can try a transfer first.
const partitionedLogStallElectionTimeouts = 2

// hungLogElectionTimeouts replaces that time for a successor with DiskSpaceLow, whose own hand-overs to slow disks cause repeated elections.
const hungLogElectionTimeouts = 10

// lossBackoff follows a hand-over that has relied on isCutOffByLoss. It outlasts the term, since those voters may lose every leader's entries.
type lossBackoff struct{ durationTicks, endsAt int64 }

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
		if slices.ContainsFunc(c.cluster.GetVoterIDs(), c.isCutOffByLoss) {
			durationTicks := c.getNextLossBackoffTicks(c.lossBackoff.durationTicks)
			c.lossBackoff = lossBackoff{durationTicks: durationTicks, endsAt: c.now + durationTicks}
		}
		c.Logger.Warn("handing leadership over because nothing commits, and the successor reaches voters that this member does not", "successor", successor)
		c.startTransfer(successor)
	}
}

func (c *Core) hasStoredUncommittedEntry(id NodeID) bool {
	progress, _ := c.getProgress(id)
	return progress.Match > c.commit
}

// isCutOffByLoss reports whether voter id answers heartbeats, but lacks an entry of this member's log because its replication has failed.
// It is false while this member's own write is pending, which handOverIfLogIsStalled compares with the other disks.
func (c *Core) isCutOffByLoss(id NodeID) bool {
	return c.now >= c.lossBackoff.endsAt && c.hasStoredUncommittedEntry(c.id) && !c.hasStoredUncommittedEntry(id) &&
		c.isVerifiedAndResponsive(id) && c.acceptsEntries(id) && c.hasReplicationFailed(id)
}

// reachesStoringQuorum reports whether follower is a majority together with those of its peers that store entries or are cut off from the leader.
func (c *Core) reachesStoringQuorum(follower *followerState) bool {
	voterCount := 1
	for _, id := range follower.process.connectedVoterIDs {
		// A Recovering voter is connected, but answers no heartbeat.
		isCutOff := !c.isResponsive(id) && (c.leading.getFollower(id).process.isVerified || !c.isConnected(id))
		if c.cluster.IsVoter(id) && (isCutOff || c.isCutOffByLoss(id) || c.hasStoredUncommittedEntry(id)) {
			voterCount++
		}
	}
	// A voter with less disk space would hand leadership back.
	return membership.IsMajority(voterCount, len(c.cluster.GetVoterIDs())) && follower.diskSpace.space <= c.diskSpace
}

// chooseSuccessorAcrossPartition returns a matching follower that is a majority without this member, or zero.
// That majority consists of the follower's peers that match too, or to which this member has no connection.
// The follower has at least worstSpace. One with DiskSpaceLow hands over again; see delaysHandBack.
func (c *Core) chooseSuccessorAcrossPartition(matches func(NodeID) bool, worstSpace DiskSpace) NodeID {
	voters, connectedIDs := c.cluster.GetVoterIDs(), c.getConnectedVoterIDs()
	isEligible := func(id NodeID) bool { return id != c.id && c.isVerifiedAndResponsive(id) && matches(id) }
	return c.chooseSuccessorAmong(func(follower *followerState) bool {
		voterCount := 1
		for _, id := range voters {
			if follower == c.leading.getFollower(id) && !isEligible(id) {
				return false
			}
			isUnreachable := !c.isResponsive(id) && !slices.Contains(connectedIDs, id)
			if slices.Contains(follower.process.connectedVoterIDs, id) && (isUnreachable || isEligible(id)) {
				voterCount++
			}
		}
		return membership.IsMajority(voterCount, len(voters)) && follower.diskSpace.space <= worstSpace
	})
}

// isLogStalledInPartialPartition reports whether this member's log is stalled, and a majority without it needs an unreachable voter.
// A transfer is impossible if the followers cannot catch up without this member's disk. See journal/bugs/hung-leader-with-lagging-follower.md.
func (c *Core) isLogStalledInPartialPartition() bool {
	isStalled := c.writes.running != nil &&
		c.now-c.writes.appendStartedAt >= max(partitionedLogStallElectionTimeouts*c.ElectionTicks, 2*c.writes.lastAppendTicks)
	// The other disks may be as slow. Requiring a commit in this term keeps the successor from stepping down in turn.
	if !isStalled || c.commit < c.leading.firstIndex || c.commit == c.lastEntry.Index {
		return false
	}
	mayStoreEntries := func(id NodeID) bool {
		progress, _ := c.getProgress(id)
		return c.acceptsEntries(id) && (c.hasStoredUncommittedEntry(id) || progress.Next < c.getFirstReplicableCachedIndex())
	}
	worstSpace := c.diskSpace
	if c.now-c.writes.appendStartedAt >= hungLogElectionTimeouts*c.ElectionTicks {
		worstSpace = DiskSpaceLow
	}
	// handOverIfLogIsStalled measures the disks of a majority that this member reaches.
	return !c.hasQuorumOfOthers(mayStoreEntries) && c.chooseSuccessorAcrossPartition(mayStoreEntries, worstSpace) != 0
}
