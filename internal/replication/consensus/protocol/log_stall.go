package protocol

// logProbe is an empty entry that measures the other voters' disks while a write of the leader's log is slow.
// Earlier entries cannot do that: the others may have stored them before storage that all members share became slow.
type logProbe struct {
	index      uint64
	proposedAt int64
	// durationTicks is zero until hasQuorumStoredProbe.
	durationTicks int64
}

// handOverIfLogIsStalled transfers leadership once the running write has taken an election timeout, and twice as long as the probe.
func (c *Core) handOverIfLogIsStalled() {
	probe := &c.leading.handOver.logProbe
	if probe.index != 0 && probe.durationTicks == 0 && c.hasQuorumStoredProbe() {
		probe.durationTicks = c.now - probe.proposedAt
	}
	switch writeTicks := c.now - c.writes.appendStartedAt; {
	case c.writes.running == nil || writeTicks < c.ElectionTicks || c.raft.BasicStatus().LeadTransferee != 0:
	case !c.hasQuorumOfOthers(func(NodeID) bool { return true }):
		// The time until a voter returns says nothing about its disk.
		*probe = logProbe{}
	case probe.proposedAt <= c.writes.appendStartedAt && probe.index != c.lastEntry.Index:
		// The write of a probe starts no further one, so an idle cluster stays idle.
		if c.raft.Propose(nil) == nil {
			c.drainReady()
			*probe = logProbe{index: c.lastEntry.Index, proposedAt: c.now}
		}
	case probe.durationTicks != 0 && writeTicks >= 2*probe.durationTicks:
		successor := c.chooseSuccessor()
		c.Logger.Warn("handing leadership over because the disk is stalled", "successor", successor, "is_log_stalled", true)
		c.startTransfer(successor)
	}
}

// hasQuorumStoredProbe also counts the voters that cannot catch up without the leader's disk or whose replication has failed, but not those alone.
func (c *Core) hasQuorumStoredProbe() bool {
	var isStored bool
	return c.hasQuorumOfOthers(func(id NodeID) bool {
		progress, _ := c.getProgress(id)
		if progress.Match >= c.leading.handOver.logProbe.index {
			isStored = true
			return true
		}
		return progress.Next < c.getFirstReplicableCachedIndex() || c.hasReplicationFailed(id)
	}) && isStored
}

// hasQuorumOfOthers reports whether the matching voters could elect a leader without this one.
func (c *Core) hasQuorumOfOthers(matches func(NodeID) bool) bool {
	voters, matchCount := c.cluster.GetVoterIDs(), 0
	for _, id := range voters {
		if id != c.id && c.isVerifiedAndResponsive(id) && matches(id) {
			matchCount++
		}
	}
	return matchCount > len(voters)/2
}
