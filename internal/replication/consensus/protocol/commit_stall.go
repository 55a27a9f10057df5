package protocol

import "levee.example/levee/internal/replication/consensus/membership"

// Heartbeats have their own connections, so they can keep a leader whose entries reach nobody, as with a wrong MTU.
// Slow disks and slow links stop the commit index too, but only a loss closes the connections that carry entries.
// See journal/bugs/leader-without-replication.md.

// commitStallElectionTimeouts is how long the commit index may stand still after those connections have failed, or the log has stalled.
const commitStallElectionTimeouts = 3

// replicationConnection is the state of the connection on which this member sends a peer the messages of IsReplication.
type replicationConnection struct {
	isDown bool
	// hasFailed is true if it has been down since replication last progressed or had nothing to do.
	hasFailed bool
}

// replicationProgress changes whenever an entry commits, or a voter comes closer to the next one that could.
type replicationProgress struct{ term, commit, matchSum uint64 }

// SetReplicationConnected reports the state of the connection for the messages of IsReplication to member id.
func (c *Core) SetReplicationConnected(id NodeID, isConnected bool) {
	if peer := c.peers[id]; peer != nil {
		peer.replication = replicationConnection{isDown: !isConnected, hasFailed: peer.replication.hasFailed || !isConnected}
	}
	if !isConnected {
		c.handleReplicationFailure(id)
	}
}

// checkCommitStall runs on every member, once per heartbeat interval.
func (c *Core) checkCommitStall() {
	progress := replicationProgress{term: c.term, commit: c.commit}
	if c.leading != nil {
		for _, id := range c.cluster.GetVoterIDs() {
			follower, _ := c.getProgress(id)
			progress.matchSum += min(follower.Match, c.commit+1)
		}
	}
	hasProgressed := progress != c.replicationProgress
	c.replicationProgress = progress
	if hasProgressed || (c.lastEntry.Index <= c.commit && len(c.proposals.inFlight) == 0) {
		for _, peer := range c.peers {
			peer.replication.hasFailed = peer.replication.isDown
		}
	}
	switch {
	case c.leading == nil || c.isSteppingDown():
	case hasProgressed:
		c.leading.handOver.commitStallTicks = 0
	case !c.hasReplicatingQuorum() && (c.hasQuorumOfOthers(c.acceptsEntries) || c.chooseSuccessorAcrossPartition(c.acceptsEntries, DiskSpaceLow) != 0):
		c.countCommitStall("handing leadership over because nothing commits, and the connections for entries fail; check the MTU")
	case c.isLogStalledInPartialPartition():
		c.countCommitStall("handing leadership over because the disk is stalled, and a follower reaches voters that this member does not")
	default:
		c.leading.handOver.commitStallTicks = 0
	}
}

// countCommitStall adds a heartbeat interval to commitStallTicks, and logs warning if the leader then steps down.
func (c *Core) countCommitStall(warning string) {
	if c.leading.handOver.commitStallTicks += TicksPerHeartbeat; c.isSteppingDown() {
		c.Logger.Warn(warning, "commit_index", c.commit)
	}
}

// isSteppingDown reports whether the leader has stopped its heartbeats, since a transfer would wait for the lost entries.
// The library then ends its leadership. The others time out earlier, so one of them wins the election.
func (c *Core) isSteppingDown() bool {
	return c.leading.handOver.commitStallTicks >= commitStallElectionTimeouts*c.ElectionTicks
}

func (c *Core) acceptsEntries(id NodeID) bool {
	return c.leading.getFollower(id).diskSpace.space != DiskSpaceExhausted
}

// hasReplicationFailed covers both directions. It is false for a voter that receives a snapshot, which shows no progress until it ends.
func (c *Core) hasReplicationFailed(id NodeID) bool {
	peer := c.peers[id]
	return peer != nil && !peer.isSendingSnapshot && (peer.replication.hasFailed || c.leading.getFollower(id).process.hasReplicationFailed)
}

func (c *Core) hasReplicatingQuorum() bool {
	voters, replicatingCount := c.cluster.GetVoterIDs(), 0
	for _, id := range voters {
		if id == c.id || (c.isResponsive(id) && !c.hasReplicationFailed(id)) {
			replicatingCount++
		}
	}
	return membership.IsMajority(replicatingCount, len(voters))
}
