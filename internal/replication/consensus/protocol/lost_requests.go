package protocol

// A leader can commit while one follower's batches never reach it. If such a batch reaches the other voters, the fault is not the
// follower's, and it asks for another leader: ever more rarely, since each restarts the leases. See journal/bugs/follower-requests-lost.md.

// These durations are in election timeouts.
const (
	// lossProbeElectionTimeouts exceeds the time in which a lost message closes its connection, if Config.RequestTicks does not.
	lossProbeElectionTimeouts = 5
	// minLossBackoffElectionTimeouts follows a process's first report. Each further report doubles it.
	minLossBackoffElectionTimeouts = 60
)

// lossReport is a follower's request for another leader.
type lossReport struct {
	// term is that of the running probe, or zero. The report lasts for an election timeout from probeEndsAt.
	term                                   uint64
	probeEndsAt, nextProbeAt, backoffTicks int64
}

// handleReplicationFailure runs when the connection that carries this member's batches to member id has failed.
func (c *Core) handleReplicationFailure(id NodeID) {
	if id == c.leader {
		for _, batch := range c.proposals.inFlight {
			batch.wasInterrupted = true
		}
	} else if report := &c.proposals.lossReport; c.now < report.probeEndsAt {
		report.term = 0
	}
}

// probeWithLostBatch runs when batch times out.
func (c *Core) probeWithLostBatch(batch *sentBatch) {
	report := &c.proposals.lossReport
	if !batch.wasInterrupted || batch.term != c.term || c.now < report.nextProbeAt {
		return
	}
	report.probeEndsAt = c.now + max(c.RequestTicks, lossProbeElectionTimeouts*c.ElectionTicks)
	report.term, report.nextProbeAt = 0, report.probeEndsAt+c.ElectionTicks
	for _, id := range c.known.GetVoterIDs() {
		if peer := c.peers[id]; peer != nil && id != c.id && id != c.leader && !peer.replication.isDown {
			// No leader has term zero, so the receiver discards the batch.
			report.term = c.term
			c.host.Send(id, forward{Batch: batch.encoded})
		}
	}
}

func (c *Core) tickLossReport() {
	if report := &c.proposals.lossReport; c.now == report.probeEndsAt && c.hasLostRequests() {
		report.backoffTicks = c.getNextLossBackoffTicks(report.backoffTicks)
		report.nextProbeAt = c.now + report.backoffTicks
	}
}

func (c *Core) getNextLossBackoffTicks(previousTicks int64) int64 {
	return max(2*previousTicks, minLossBackoffElectionTimeouts*c.ElectionTicks)
}

func (c *Core) hasLostRequests() bool {
	report := c.proposals.lossReport
	return report.term == c.term && c.now >= report.probeEndsAt && c.now < report.probeEndsAt+c.ElectionTicks
}

// handOverAfterLostRequests requires a majority without this member, which may be unable to receive entries too.
func (c *Core) handOverAfterLostRequests(reporter NodeID) {
	successor := c.chooseSuccessorAmong(func(follower *followerState) bool {
		return follower != c.leading.getFollower(reporter) && follower.diskSpace.space <= c.diskSpace
	})
	isCurrent := func(id NodeID) bool {
		progress, _ := c.getProgress(id)
		return c.acceptsEntries(id) && (id == reporter || progress.Next >= c.getFirstReplicableCachedIndex())
	}
	if !c.hasQuorumOfOthers(isCurrent) {
		successor = c.chooseSuccessorAcrossPartition(isCurrent, c.diskSpace)
	}
	if successor == 0 || !c.cluster.IsVoter(reporter) || c.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	c.Logger.Warn("handing leadership over because a voter's writes do not arrive; check the MTU", "member", reporter, "successor", successor)
	c.startTransfer(successor)
}
