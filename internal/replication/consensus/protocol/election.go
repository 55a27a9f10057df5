package protocol

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/leadership"
	"levee.example/levee/internal/storage/raftlog"
)

// maxElectionBackoffExponent limits the duration of one election to 8 election timeouts.
const maxElectionBackoffExponent = 3

// electionState replaces the Raft library's election timer, whose randomness
// cannot be seeded. The library is ticked only while it leads.
type electionState struct {
	// deadline is when a follower forgets a silent leader, or a member without a leader campaigns.
	deadline int64
	// leaderlessTermCount counts the terms that this member has entered since it last knew a leader.
	leaderlessTermCount int
	// transferTerm is the term in which the leader has asked this member to take over, until transferDeadline.
	transferTerm     uint64
	transferDeadline int64
	// operatorTerm is the term for which an operator has asked this member to campaign, or zero.
	operatorTerm uint64
	// earlyUntil is an election timeout after a majority has found the leader silent. Until then, a failed election is repeated sooner.
	earlyUntil int64
	// noCampaignUntil is the first tick at which this member campaigns again after it has stepped down.
	noCampaignUntil int64
	isProbing       bool
	// lostLeader is the last leader that this member has forgotten. An electionPriority applies until the tick priorityUntil.
	lostLeader    NodeID
	priorityUntil int64
}

// SetProbing reports whether the Host holds peer messages back for its handshakes with the voters. The member starts
// no pre-vote meanwhile: two members would receive each other's at the same time, and split the vote.
func (c *Core) SetProbing(isProbing bool) { c.election.isProbing = isProbing }

// getElectionTimeoutTicks doubles with each failed election. An election needs the candidate's
// fsync and then a voter's, so with a constant timeout slow disks would never elect a leader.
func (c *Core) getElectionTimeoutTicks() int64 {
	return c.ElectionTicks << min(max(c.election.leaderlessTermCount-1, 0), maxElectionBackoffExponent)
}

// resetElectionTimeout adds a random part for a candidate. Two candidates that have split a vote would otherwise split the next one.
func (c *Core) resetElectionTimeout() {
	timeoutTicks := c.getElectionTimeoutTicks()
	if c.leader != 0 {
		c.election.earlyUntil = 0
	} else if c.now < c.election.earlyUntil {
		timeoutTicks = min(timeoutTicks, c.MinSilenceTicks)
	}
	if c.election.deadline = c.now + timeoutTicks; c.role == raft.StateCandidate {
		c.election.deadline += c.Random.Int64N(timeoutTicks)
	}
}

// extendElection runs when a vote has become durable. The election still needs another member's write, which may take as long.
func (c *Core) extendElection(writeTicks int64) {
	if c.leader == 0 {
		c.resetElectionTimeout()
		c.election.deadline += min(writeTicks, c.ElectionTicks<<maxElectionBackoffExponent)
	}
}

// scheduleCampaign picks a time within three heartbeat intervals. A pre-vote
// disturbs nobody, and is refused by members that still hear from a leader.
func (c *Core) scheduleCampaign() {
	c.election.deadline = c.now + 1 + c.Random.Int64N(3*TicksPerHeartbeat)
}

// forgetLeader lets this member grant votes, and makes it campaign soon.
func (c *Core) forgetLeader() {
	c.election.lostLeader, c.election.priorityUntil = c.leader, c.now+c.ElectionTicks
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	c.scheduleCampaign()
}

func (c *Core) tickElection() {
	if c.election.isProbing {
		c.health.monitor.ResetSilence()
	}
	c.health.monitor.TickSilence()
	switch {
	case c.now < c.election.deadline:
		c.replaceSilentLeader()
	case c.leader != 0:
		c.Logger.Warn("the leader has been silent for an election timeout", "leader", c.leader, "term", c.term)
		c.forgetLeader()
	default:
		c.scheduleCampaign()
		c.startPreVote()
	}
}

func (c *Core) startPreVote() {
	if c.getElectionPriority() == priorityLow {
		return
	}
	// A pre-vote waits for the disk, so a stalled disk would accumulate them.
	if c.recovery.isVerified && c.canCampaignWithoutPoll() && c.now >= c.election.noCampaignUntil && c.writes.running == nil && (!c.election.isProbing || c.isSoleVoter()) {
		c.startCampaign(c.raft.Campaign)
	}
}

// replaceSilentLeader starts an election before the election timeout, if a majority finds the leader silent.
func (c *Core) replaceSilentLeader() {
	if c.leader == 0 {
		return
	}
	verdict := c.health.monitor.JudgeLeader()
	if verdict == leadership.VerdictKeepLeader {
		return
	}
	c.Logger.Warn("a majority of the voters finds the leader silent", "leader", c.leader, "term", c.term)
	c.forgetLeaderForCandidate()
	if verdict == leadership.VerdictCampaign {
		c.startPreVote()
	}
}

// forgetLeaderForCandidate leaves a known candidate a heartbeat interval in which this member does not compete with it.
func (c *Core) forgetLeaderForCandidate() {
	c.forgetLeader()
	c.election.deadline += TicksPerHeartbeat
	c.election.earlyUntil = c.now + c.ElectionTicks
}

// stepPreVoteRequest does not wait for the reports of a majority, because the request can overtake them.
func (c *Core) stepPreVoteRequest(request *raftpb.Message) {
	if c.leader != 0 && request.GetTerm() > c.term && c.health.monitor.IsLeaderSilent() {
		c.forgetLeaderForCandidate()
	}
	if c.getElectionPriority() != priorityHigh || isOlder(c.lastEntry, raftlog.EntryID{Index: request.GetIndex(), Term: request.GetLogTerm()}) {
		c.stepRaft(request)
	}
}

// canCampaign requires a configuration that is not known to be obsolete, and
// unapplied entries that the library can search without reading the disk.
func (c *Core) canCampaign() bool {
	return c.cluster.IsVoter(c.id) && (c.cluster.Index >= c.known.Index || !c.enforcesRule(ruleKnownConfiguration)) &&
		c.writes.snapshot == nil && (c.applied.Index >= c.commit || c.applied.Index+1 >= c.log.GetFirstCachedIndex())
}

// canCampaignWithoutPoll is false for a demoted voter, because a leader counts itself toward its quorums. A poll elects
// that voter only if its log is newer than all others, which needs a committed reinstatement or an operator's override.
func (c *Core) canCampaignWithoutPoll() bool {
	return c.canCampaign() && !c.isExcludedFromQuorums(c.id)
}

func (c *Core) startCampaign(step func() error) {
	c.storage.mode = readForCampaign
	if err := step(); err != nil {
		c.setFatalError(fmt.Errorf("start an election: %w", err))
	}
	c.storage.mode = readForReplication
	c.drainReady()
}

func (c *Core) stepTimeoutNow(term uint64) {
	c.startCampaign(func() error { return c.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: &term}) })
}

// campaignAbove starts an election in term+2 without a pre-vote. It also works on a leader.
func (c *Core) campaignAbove(term uint64) {
	c.stepTimeoutNow(max(term, c.term) + 1)
}

// advanceElection acts on a leadership transfer. The library ignores one
// while a membership change is unapplied, so it is repeated until it takes effect.
func (c *Core) advanceElection() {
	if c.election.transferTerm == c.term && c.now < c.election.transferDeadline && c.role == raft.StateFollower && c.canCampaignWithoutPoll() {
		c.stepTimeoutNow(c.term)
	}
}
