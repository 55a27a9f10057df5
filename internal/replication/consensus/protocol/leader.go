package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/leadership"
)

// leaderState is discarded when the term or the role changes.
type leaderState struct {
	// firstIndex is the first entry of this term.
	firstIndex uint64
	// inheritedCommit is the commit index at the election.
	inheritedCommit uint64
	electedAt       int64
	// followers also has an element for the leader, which sends itself requests.
	followers map[NodeID]*followerState

	// lastSequences holds the highest accepted or refused sequence number of each incarnation that has sent a batch.
	// It outlives followerProcess, because a process resends its batches after a second process of its member has displaced it.
	lastSequences map[uint64]uint64

	credits     *capacity.Ledger
	queue       [][]byte
	queueBytes  int
	entryBuffer []byte
	// unappliedBytes is the size of this term's unapplied entries of requests. The library's own limit is not used:
	// it also drops a membership change, and then replaces the repeated change with an empty entry.
	unappliedBytes int
	// isProposingBlocked is true from a refused proposal until the next apply or tick.
	isProposingBlocked bool

	reads        leaderReadState
	relaySources relaySources
	selector     *leadership.Selector
	// operatorTransferee is the member that an operator has asked to lead, or zero.
	operatorTransferee NodeID

	// countedDemotedIDs is unanimousCampaign.neededDemotedIDs, until this leader proposes a demotion.
	countedDemotedIDs []NodeID
	// lostIDs is unanimousCampaign.lostIDs, without those whose removal is applied. No request is served until it is empty.
	lostIDs []NodeID

	replacementProbe replacementProbe

	changeQueue []queuedChange
	// changeIndex is the last membership change that may be unapplied.
	changeIndex uint64

	// hasStarvedFollower is set when a follower needs entries that are not in memory.
	hasStarvedFollower bool
	isTicking          bool
}

// followerState is the leader's record of one member.
type followerState struct {
	process followerProcess
	// deferredAppend carries no entries. It is sent at the end of Flush unless a later append replaces it.
	deferredAppend *raftpb.Message
	// lastAppend is the next index and the commit index of the last append sent in this tick.
	lastAppend [2]uint64
	// firstSentIndex is the first entry of the last append that had any.
	firstSentIndex uint64
	// needsHeartbeat makes a newly admitted member start replicating without waiting for the next interval.
	needsHeartbeat bool
	catchUp        catchUpState
	diskSpace      diskSpaceReport
}

// followerProcess is reset when the member's incarnation changes.
type followerProcess struct {
	activeUntil  int64
	isVerified   bool
	appliedIndex uint64
	// The next six fields are those of the last status.
	replacementBytes, snapshotBytes     int64
	hasDiscardedData, hasDemotionUptime bool
	distance                            leadership.Distance
	heardIDs                            []NodeID
	// maxFormat is zero until the process has sent a status.
	maxFormat version.Format
	// barrierIndex is the entry that this process must apply to become Verified, or zero.
	barrierIndex uint64
	// hasEpoch is false in the election that founds the cluster.
	hasEpoch   bool
	isAdmitted bool
	// isRelayed is true while the process fetches its entries from a follower.
	isRelayed bool
	relayLag  relayLag
}

func (p *followerProcess) awaitsAdmission() bool { return p.barrierIndex != 0 && !p.isAdmitted }

func (l *leaderState) getFollower(id NodeID) *followerState {
	follower := l.followers[id]
	if follower == nil {
		follower = &followerState{}
		l.followers[id] = follower
	}
	return follower
}

func (c *Core) becomeLeader() {
	c.leading = &leaderState{
		firstIndex: c.lastEntry.Index, changeIndex: c.lastEntry.Index, inheritedCommit: c.commit, electedAt: c.now,
		followers: map[NodeID]*followerState{}, lastSequences: map[uint64]uint64{}, credits: capacity.NewLedger(c.id, c.now, c.ElectionTicks),
		selector: leadership.NewSelector(c.health.monitor, c.election.operatorTerm == c.term),
	}
	if campaign := c.recovery.campaign; campaign != nil && campaign.term == c.term {
		c.leading.countedDemotedIDs = campaign.neededDemotedIDs
		if c.enforcesRule(ruleRemoveLostVotersFirst) {
			c.leading.lostIDs = slices.Clone(campaign.lostIDs)
		}
		c.admitPolledMembers(campaign)
	}
}

func (c *Core) sendToLeader(message Message) {
	if c.leading != nil {
		c.stepLeader(c.id, message)
	} else {
		c.host.Send(c.leader, message)
	}
}

// stepLeader handles the messages that only a leader acts on. Other members drop
// them silently: the sender learns the outcome from the next term's first entry.
func (c *Core) stepLeader(from NodeID, message Message) {
	switch message := message.(type) {
	case forward:
		c.handleForward(from, message)
	case readRequest:
		c.handleReadRequest(from, message)
	case followerStatus:
		c.handleFollowerStatus(from, message)
	case changeRequest:
		c.handleChangeRequest(from, message)
	case admissionRequest:
		c.handleAdmissionRequest(from, message)
	}
}

func (c *Core) tickLeader() {
	leading := c.leading
	leading.isProposingBlocked, leading.hasStarvedFollower = false, true
	for _, follower := range leading.followers {
		follower.lastAppend = [2]uint64{}
	}
	c.tickRaft()
	if c.leading == nil {
		return
	}
	c.tickSelector()
	if c.now%TicksPerHeartbeat == 0 {
		c.promoteJoiningMembers()
		c.reviewDemotions()
		c.chooseRelaySources()
	}
}

// tickRaft runs only on the leader, and may end its leadership.
func (c *Core) tickRaft() {
	leading := c.leading
	leading.isTicking = true
	c.raft.Tick()
	c.drainReady()
	leading.isTicking = false
	if c.leading == nil {
		c.health.monitor.AnnounceResignation()
	}
}

func (c *Core) advanceLeader() {
	c.admitMembers()
	if c.removeLostVoters() {
		c.proposeChange()
		c.proposeEntries()
		c.startReadRound()
	}
	if c.leading.hasStarvedFollower {
		c.planCatchUp()
	}
}

// filterLeaderMessage reports whether an append or heartbeat must be sent now.
func (c *Core) filterLeaderMessage(message *raftpb.Message) bool {
	if c.leading.selector.IsSteppingDown() {
		return false
	}
	c.withholdCommitIndex(message)
	to := NodeID(message.GetTo())
	if message.GetType() == raftpb.MsgHeartbeat {
		// Outside a tick, heartbeats confirm reads, for which learners do not count.
		return c.leading.isTicking || c.cluster.IsVoter(to)
	}
	if c.isRelayed(to) || (c.isExcludedFromQuorums(to) && c.enforcesRule(ruleExcludeDemotedVoter)) {
		return false
	}
	follower := c.leading.getFollower(to)
	if firstIndex := message.GetIndex() + 1; len(message.Entries) == 0 || c.isRepeatedProbe(to, firstIndex) {
		message.Entries = nil
	} else if !c.admitEntries(to, firstIndex) {
		// As for a relayed learner, the library finds the real position again from a rejection.
		return false
	}
	summary := [2]uint64{message.GetIndex() + 1 + uint64(len(message.Entries)), message.GetCommit()}
	isRepeat := summary == follower.lastAppend
	follower.lastAppend = summary
	if len(message.Entries) > 0 {
		follower.deferredAppend, follower.firstSentIndex = nil, message.GetIndex()+1
		c.recordSentEntries(to, message.Entries)
		return true
	}
	if !isRepeat {
		follower.deferredAppend = message
	}
	return false
}

func (c *Core) sendDeferredAppends() {
	for _, member := range c.cluster.Members {
		follower := c.leading.getFollower(member.ID)
		if follower.needsHeartbeat {
			follower.needsHeartbeat = false
			c.sendWithEpoch(member.ID, raftMessage{Message: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(c.term)}})
		}
		if follower.deferredAppend != nil {
			c.sendWithEpoch(member.ID, raftMessage{Message: follower.deferredAppend})
			follower.deferredAppend = nil
		}
	}
}

func (c *Core) getProgress(id NodeID) (progress tracker.Progress, isMember bool) {
	c.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, visited tracker.Progress) {
		if NodeID(visitedID) == id {
			progress, isMember = visited, true
		}
	})
	return progress, isMember
}

// isResponsive reports whether the member has answered within an election timeout.
func (c *Core) isResponsive(id NodeID) bool {
	return id == c.id || c.now < c.leading.getFollower(id).process.activeUntil
}

func (c *Core) isVerifiedAndResponsive(id NodeID) bool {
	return c.isResponsive(id) && c.leading.getFollower(id).process.isVerified
}
