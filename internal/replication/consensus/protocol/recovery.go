package protocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/storage/raftlog"
)

// recoveryState tracks a member whose disk may have gone back in time. Such a
// member is Recovering: it neither votes nor serves until it has applied an
// entry that was committed without it. docs/formats/peer.md lists the rules.
type recoveryState struct {
	isVerified bool
	// hasLostData is true if the witness is invalid, or the log has been refilled from empty without becoming Verified.
	hasLostData bool
	// isFormerSoleVoter is true once a peer has shown that the configuration in which this member votes alone is obsolete.
	isFormerSoleVoter bool
	// lastLeaderAt is the last tick at which a leader was known.
	lastLeaderAt int64
	// barrier is non-nil once this incarnation is admitted.
	barrier *raftlog.EntryID
	// isVerifying is true once the write of a new token is queued.
	isVerifying bool

	poll     *poll
	campaign *unanimousCampaign
	// nextPollAt delays the next poll after a decision.
	nextPollAt int64
	// pollOutcome explains to the operator why the last poll elected nobody.
	pollOutcome string
}

// isDamaged reports whether the member is known to have lost data. A founder
// that has not received its first entry has an empty log too, but no cluster ID.
func (c *Core) isDamaged() bool {
	return !c.recovery.isVerified && (c.recovery.hasLostData || (c.lastEntry.Index == 0 && c.known.ClusterID != 0))
}

// followsTerm reports whether the member may take entries from the leader of term.
func (c *Core) followsTerm(term uint64) bool {
	return c.recovery.isVerified || (c.recovery.barrier != nil && term >= c.recovery.barrier.Term)
}

func (c *Core) acceptsRaftMessage(message raftMessage) bool {
	if c.recovery.isVerified {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgVote:
		return message.PolledIncarnation == c.Incarnation || (message.PolledIncarnation != 0 && !c.enforcesRule(rulePolledIncarnation))
	case raftpb.MsgVoteResp:
		return c.recovery.campaign != nil && c.recovery.campaign.term == message.GetTerm()
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return false
	default:
		return c.followsTerm(message.GetTerm())
	}
}

func (c *Core) requestAdmission() {
	if c.recovery.isVerified || c.recovery.barrier != nil {
		return
	}
	// The leader may be a member that this disk does not know yet, so every connected peer is asked.
	for _, id := range sortedKeys(c.peers) {
		c.host.Send(id, admissionRequest{LastEntry: c.lastEntry})
	}
}

// handleAdmissionRequest runs on the leader.
func (c *Core) handleAdmissionRequest(from NodeID, request admissionRequest) {
	process := &c.leading.getFollower(from).process
	progress, isMember := c.getProgress(from)
	switch {
	case process.isAdmitted:
		c.sendAdmission(from)
	case process.barrierIndex != 0 || !isMember || !c.recovery.isVerified:
	case progress.Match != 0 && c.enforcesRule(ruleMatchCheck) &&
		(request.LastEntry.Index < progress.Match || !containsEntry(c.log, request.LastEntry)):
		// The library never lowers Match within a term, and the member no longer has what it acknowledged.
		if c.canCampaign() {
			c.Logger.Warn("starting an election because a member lost acknowledged entries",
				"member", from, "acknowledged_index", progress.Match, "last_index", request.LastEntry.Index)
			c.campaignAbove(c.term)
		}
	case !c.enforcesRule(ruleBarrier):
		process.barrierIndex = c.leading.firstIndex
	default:
		if c.raft.Propose(nil) == nil {
			c.drainReady()
			process.barrierIndex = c.lastEntry.Index
		}
	}
}

// admitMembers admits each member whose barrier has been applied in this term.
func (c *Core) admitMembers() {
	for _, member := range c.cluster.Members {
		process := &c.leading.getFollower(member.ID).process
		if process.barrierIndex != 0 && !process.isAdmitted && c.applied.Index >= process.barrierIndex {
			process.isAdmitted = true
			c.sendAdmission(member.ID)
		}
	}
}

func (c *Core) sendAdmission(to NodeID) {
	follower := c.leading.getFollower(to)
	follower.needsHeartbeat = true
	c.host.Send(to, admission{
		Incarnation: c.getPeer(to).incarnation,
		Barrier:     raftlog.EntryID{Index: follower.process.barrierIndex, Term: c.term},
	})
}

func (c *Core) handleAdmission(message admission) {
	if message.Incarnation == c.Incarnation && c.recovery.barrier == nil && !c.recovery.isVerified {
		c.Logger.Info("admitted; catching up", "barrier_index", message.Barrier.Index, "barrier_term", message.Barrier.Term)
		c.recovery.barrier = &message.Barrier
	}
}

// advanceRecovery stores a new token once the barrier is applied.
func (c *Core) advanceRecovery() {
	recovery := &c.recovery
	if recovery.barrier == nil || recovery.isVerifying || (isOlder(c.applied, *recovery.barrier) && c.enforcesRule(ruleCatchUp)) {
		return
	}
	recovery.isVerifying = true
	work := c.getPendingAppend()
	work.newToken, work.mustSync = newToken(c.Config), true
}

func (c *Core) becomeVerified() {
	c.Logger.Info("the data directory is verified", "applied_index", c.applied.Index)
	c.recovery.isVerified, c.recovery.hasLostData = true, false
	c.sendStatus()
}
