package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

// recoveryState tracks a member whose disk may have gone back in time. Such a
// member is Recovering: it neither votes nor serves until it has applied an
// entry that was committed without it. docs/internals/formats/peer.md lists the rules.
type recoveryState struct {
	isVerified bool
	// hasLostData is true if the witness is invalid, or the log has been refilled from empty without becoming Verified.
	hasLostData bool
	// isFormerSoleVoter is true once a peer has shown that the configuration in which this member votes alone is obsolete.
	isFormerSoleVoter bool
	// isGrowthRefused is Identity.IsGrowthRefused.
	isGrowthRefused bool
	// lastLeaderAt is the last tick at which a leader was known.
	lastLeaderAt int64
	// barrier is non-nil once this incarnation is admitted.
	barrier *raftlog.EntryID
	// epoch is the barrier of this process or of the directory that it has started with Verified. It is zero for a founder, and for a directory from before Format3.
	epoch raftlog.EntryID
	// minimumBarrier makes the member ignore admissions at older barriers.
	minimumBarrier raftlog.EntryID
	// isVerifying is true once the write of a new token is queued.
	isVerifying bool

	// lostIDs is the argument of a DeclareLost call that is in effect.
	lostIDs []NodeID
	// supersededEntry was the last entry when hasSupersededEntries was last true, or is zero.
	supersededEntry raftlog.EntryID

	poll          *recovery.Poll
	pollStartedAt int64
	campaign      *unanimousCampaign
	// nextPollAt delays the next poll after a decision.
	nextPollAt int64
	// pollOutcome explains to the operator why the last poll elected nobody.
	pollOutcome string
}

// isDamaged reports whether the member is known to have lost data. A founder
// that has not received its first entry has an empty log too, but no cluster ID.
func (c *Core) isDamaged() bool {
	return !c.recovery.isVerified && (c.recovery.hasLostData || (c.lastEntry.Index == 0 && c.known.ClusterID != 0 && !c.hasDiscardedData()))
}

// followsTerm reports whether the member may take entries from the leader of term.
func (c *Core) followsTerm(term uint64) bool {
	return c.recovery.isVerified || (c.recovery.barrier != nil && term >= c.recovery.barrier.Term)
}

func (c *Core) acceptsRaftMessage(from NodeID, message raftMessage) bool {
	messageType := message.GetType()
	if messageType == raftpb.MsgHeartbeat {
		c.observeLeaderTerm(message.GetTerm())
	}
	switch {
	case messageType == raftpb.MsgVote && message.PolledIncarnation != 0:
		return message.PolledIncarnation == c.Incarnation || !c.enforcesRule(rulePolledIncarnation)
	case messageType == raftpb.MsgVoteResp && c.recovery.campaign != nil && c.recovery.campaign.term == message.GetTerm():
		return true
	case raft.IsResponseMsg(messageType) && !c.isCurrentEpoch(from, message.Epoch),
		raft.IsResponseMsg(messageType) && c.isExcludedFromQuorums(from) && c.enforcesRule(ruleExcludeDemotedVoter):
		return false
	case !raft.IsResponseMsg(messageType) && !c.observeOwnEpoch(message.Epoch),
		messageType == raftpb.MsgHeartbeat && message.GetTerm() == c.recovery.epoch.Term && message.Epoch != c.recovery.epoch:
		// The commit index of a heartbeat is valid only for the log of the process that it was meant for.
		return false
	}
	switch messageType {
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return c.recovery.isVerified
	default:
		return c.followsTerm(message.GetTerm())
	}
}

func (c *Core) needsAdmission() bool { return !c.recovery.isVerified && c.recovery.barrier == nil }

// observeLeaderTerm addresses the admission request to the leader of term.
func (c *Core) observeLeaderTerm(term uint64) {
	if c.needsAdmission() && term > c.recovery.minimumBarrier.Term {
		c.recovery.minimumBarrier = raftlog.EntryID{Term: term}
		c.requestAdmission()
	}
}

// restartRecovery discards this process's admission, and its witness before any later response is sent.
func (c *Core) restartRecovery(minimumBarrier raftlog.EntryID) {
	state := &c.recovery
	if state.isVerified || state.isVerifying {
		work := c.getPendingAppend()
		work.endsVerification, work.hasLostData, work.newToken, work.mustSync = true, state.hasLostData, nil, true
	}
	state.isVerified, state.isVerifying, state.barrier, state.epoch = false, false, nil, raftlog.EntryID{}
	if isOlder(state.minimumBarrier, minimumBarrier) {
		state.minimumBarrier = minimumBarrier
	}
}

func (c *Core) requestAdmission() {
	if !c.needsAdmission() {
		return
	}
	// The leader may be a member that this disk does not know yet, so every connected peer is asked.
	for _, id := range sortedKeys(c.peers) {
		c.host.Send(id, admissionRequest{LastEntry: c.lastEntry, Term: c.recovery.minimumBarrier.Term})
	}
}

// handleAdmissionRequest runs on the leader.
func (c *Core) handleAdmissionRequest(from NodeID, request admissionRequest) {
	process := &c.leading.getFollower(from).process
	progress, isMember := c.getProgress(from)
	switch {
	case process.isAdmitted && request.Term <= c.term:
		c.sendAdmission(from)
	case !isMember || !c.recovery.isVerified || c.known.GetFinalClusterID() == 0:
	case request.Term > c.term:
		// The member has voted in a unanimous election that this leader has not seen.
		if c.canCampaign() {
			c.campaignAbove(request.Term)
		}
	case process.barrierIndex != 0 || request.Term < c.term:
	case progress.Match != 0 && c.enforcesRule(ruleMatchCheck) &&
		(request.LastEntry.Index < progress.Match || (request.LastEntry.Term != c.term && !containsEntry(c.log, request.LastEntry))):
		// The library never lowers Match within a term, and the member no longer has what it acknowledged.
		// An entry of this term is the leader's own, even if it has deleted that part of its log.
		if !c.cluster.IsVoter(from) {
			c.resetLearnerProgress(from)
		} else if c.canCampaign() {
			c.Logger.Warn("starting an election because a member lost acknowledged entries",
				"member", from, "acknowledged_index", progress.Match, "last_index", request.LastEntry.Index)
			c.campaignAbove(c.term)
		}
	case !c.enforcesRule(ruleBarrier):
		process.barrierIndex = c.leading.firstIndex
	case c.proposeBarrier([]NodeID{from}):
		c.drainReady()
		*process = followerProcess{barrierIndex: c.lastEntry.Index, hasEpoch: true}
	}
}

// resetLearnerProgress makes the library forget what a member that counts toward no quorum has acknowledged.
func (c *Core) resetLearnerProgress(id NodeID) {
	for _, changeType := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddLearnerNode} {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(id))})
	}
	c.drainReady()
}

// proposeBarrier returns false during a leadership transfer.
func (c *Core) proposeBarrier(ids []NodeID) bool {
	var branchTime int64
	if slices.Equal(ids, []NodeID{c.id}) {
		branchTime = c.GetUnixMicroseconds()
	}
	data := encodeBarrier(ids, branchTime)
	if c.raft.Propose(data) != nil {
		return false
	}
	c.leading.unappliedBytes += len(data)
	return true
}

// admitMembers admits each member whose barrier has been applied in this term.
func (c *Core) admitMembers() {
	for _, member := range c.cluster.Members {
		process := &c.leading.getFollower(member.ID).process
		if process.awaitsAdmission() && c.applied.Index >= process.barrierIndex {
			process.isAdmitted = true
			c.sendAdmission(member.ID)
		}
	}
}

func (c *Core) sendAdmission(to NodeID) {
	follower := c.leading.getFollower(to)
	message := admission{Incarnation: c.Incarnation, Barrier: raftlog.EntryID{Index: follower.process.barrierIndex, Term: c.term}}
	message.CountsDemotedVoter = c.isRemovingBesideDemotedVoter()
	if follower.process.hasEpoch {
		message.Epoch = message.Barrier
	}
	if to == c.id {
		c.handleAdmission(message)
		return
	}
	follower.needsHeartbeat, message.Incarnation = true, c.getPeer(to).incarnation
	c.host.Send(to, message)
}

func (c *Core) handleAdmission(message admission) {
	if message.Incarnation == c.Incarnation && c.needsAdmission() && !isOlder(message.Barrier, c.recovery.minimumBarrier) {
		c.Logger.Info("admitted; catching up", "barrier_index", message.Barrier.Index, "barrier_term", message.Barrier.Term)
		c.recovery.barrier, c.recovery.epoch = &message.Barrier, message.Epoch
		if message.CountsDemotedVoter {
			c.failRequestsOfEarlierTerms(message.Barrier.Term)
		}
	}
}

// advanceRecovery stores a new token once the barrier is applied.
func (c *Core) advanceRecovery() {
	state := &c.recovery
	if state.barrier == nil || state.isVerifying || (isOlder(c.applied, *state.barrier) && c.enforcesRule(ruleCatchUp)) {
		return
	}
	if state.epoch != c.getEpoch(c.id) && c.applied.Term > state.epoch.Term {
		// A later leader has replaced the barrier of a unanimous election.
		c.restartRecovery(raftlog.EntryID{Term: c.applied.Term})
		return
	}
	state.isVerifying = true
	work := c.getPendingAppend()
	work.newToken, work.mustSync = newToken(c.Config), true
	if state.epoch != (raftlog.EntryID{}) {
		work.newToken = encodeEpochToken(state.epoch)
	}
}

func (c *Core) becomeVerified() {
	c.Logger.Info("the data directory is verified", "applied_index", c.applied.Index)
	c.recovery.isVerified, c.recovery.hasLostData = true, false
	c.sendStatus()
}
