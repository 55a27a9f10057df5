package protocol

import "slices"

// A leader with a stalled disk or slow links still sends regular heartbeats, so no election replaces it.
// It hands over by itself, but only to a member that is measurably faster. See journal/slow-leader.md.

// These durations are in election timeouts.
const (
	// applyStallElectionTimeouts is the least time by which a successor must have finished the leader's apply step earlier.
	applyStallElectionTimeouts = 5
	// slowLinkElectionTimeouts is how long the leader's links must stay slow before it hands over.
	slowLinkElectionTimeouts = 3
	// slowTransferElectionTimeouts limits that transfer, during which the leader appends nothing.
	slowTransferElectionTimeouts = 10
	// slowTransferBackoffElectionTimeouts follows a transfer that has failed.
	slowTransferBackoffElectionTimeouts = 60
)

type handOverState struct {
	logProbe logProbe
	// applyOvertakenAt is the last tick at which the successor had not finished the running apply step.
	applyOvertakenAt int64
	// slowTicks counts the consecutive ticks with slow links and a faster successor. It is negative during a backoff.
	slowTicks int64
	// commitStallTicks counts the consecutive ticks in which failed connections or a stalled log have kept entries from committing.
	commitStallTicks int64
	// partitionTicks counts the consecutive ticks without a commit in which a follower has reached a majority that may store entries.
	partitionTicks int64
}

// handOverIfStalled transfers leadership if this member's apply is stuck and another member is ahead.
func (c *Core) handOverIfStalled() {
	state, successor := &c.leading.handOver, c.chooseSuccessor()
	var successorIndex uint64
	if successor != 0 {
		successorIndex = c.leading.getFollower(successor).process.appliedIndex
	}
	if !c.writes.isApplying || successorIndex < c.writes.applyThroughIndex {
		state.applyOvertakenAt = c.now
	}
	// A large request takes long on every member. The step is stalled only if it takes twice as long as on the successor.
	overtakenAt := max(state.applyOvertakenAt, c.writes.applyStartedAt)
	isApplyStalled := c.now-overtakenAt >= max(applyStallElectionTimeouts*c.ElectionTicks, overtakenAt-c.writes.applyStartedAt)
	if !isApplyStalled || c.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	c.Logger.Warn("handing leadership over because the disk is stalled", "successor", successor, "is_apply_stalled", true)
	c.startTransfer(successor)
}

// SetPeerRoundTrip records the latest round-trip time to member id, rounded up to a positive number of ticks.
func (c *Core) SetPeerRoundTrip(id NodeID, roundTripTicks int64) {
	if peer := c.peers[id]; peer != nil {
		peer.roundTripTicks, peer.roundTripUpdatedAt = roundTripTicks, c.now
	}
}

// getQuorumRoundTripTicks returns the round-trip time to the nearest majority, or zero if it is unknown or needs no peer.
func (c *Core) getQuorumRoundTripTicks() int64 {
	voters, roundTrips := c.cluster.GetVoterIDs(), []int64{0}
	for _, id := range voters {
		if peer := c.peers[id]; peer != nil && peer.roundTripTicks > 0 {
			roundTrips = append(roundTrips, peer.roundTripTicks)
		}
	}
	if len(roundTrips) <= len(voters)/2 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[len(voters)/2]
}

// chooseFasterSuccessor returns zero unless the leader's round trip to a majority exceeds
// the election timeout. It then returns the most current voter that needs under half of that time.
func (c *Core) chooseFasterSuccessor() NodeID {
	ownTicks := c.getQuorumRoundTripTicks()
	if ownTicks <= c.ElectionTicks {
		return 0
	}
	return c.chooseSuccessorAmong(func(follower *followerState) bool {
		// A voter with less disk space would hand leadership back.
		ticks := follower.process.quorumRoundTripTicks
		return ticks > 0 && 2*ticks < ownTicks && follower.diskSpace.space <= c.diskSpace
	})
}

// handOverIfLinksAreSlow runs after each tick of the library. That cancels a transfer after an election
// timeout, which is less than a round trip here, so it is renewed before another entry can be appended.
func (c *Core) handOverIfLinksAreSlow() {
	state, successor := &c.leading.handOver, c.chooseFasterSuccessor()
	if state.slowTicks++; successor == 0 {
		state.slowTicks = min(state.slowTicks, 0)
	}
	switch transferTicks := state.slowTicks - slowLinkElectionTimeouts*c.ElectionTicks; {
	case transferTicks < 0:
	case transferTicks == 0:
		c.Logger.Warn("handing leadership over because the round trip to a majority exceeds the election timeout", "successor", successor)
	case transferTicks >= slowTransferElectionTimeouts*c.ElectionTicks:
		state.slowTicks = -slowTransferBackoffElectionTimeouts * c.ElectionTicks
	case c.raft.BasicStatus().LeadTransferee == 0:
		c.startTransfer(successor)
	}
}
