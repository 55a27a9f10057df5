package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

// maxTermJump limits the random number of terms that a Recovering sole voter skips.
const maxTermJump = 1 << 20

// unanimousCampaign is an election that Recovering voters take part in. It needs the grant of every voter that has answered the poll.
type unanimousCampaign struct {
	term uint64
	// incarnations has one element for each such voter, this member included.
	incarnations map[NodeID]uint64
	grants       map[NodeID]*raftpb.Message
	// neededDemotedIDs are the demoted voters without which those that an operator has not declared lost are no majority.
	neededDemotedIDs []NodeID
	// lostIDs are the declared voters that have missed the poll.
	lostIDs []NodeID
}

// tickPoll polls the voters when there is no leader, or when full disks block the leader's barrier.
func (c *Core) tickPoll() {
	state := &c.recovery
	if c.leader != 0 {
		state.lastLeaderAt = c.now
	}
	if (c.leader != 0 && !c.isBarrierBlockedByFullDisks()) || !c.canCampaign() {
		state.poll = nil
		return
	}
	if current := state.poll; current != nil && c.now >= state.pollStartedAt+c.ElectionTicks {
		if c.leading == nil && current.HasTrustedMajority(c.newDemotionCheck(current)) {
			c.concludePoll(current)
		} else {
			c.endPoll(c.describeSilentVoters(current))
			state.nextPollAt = c.now
		}
	}
	if state.poll == nil {
		if c.now < state.nextPollAt {
			return
		}
		state.poll, state.pollStartedAt = recovery.NewPoll(c.Random.Uint64(), c.cluster.GetVoterIDs()), c.now
	}
	current := state.poll
	if (c.now-state.pollStartedAt)%TicksPerHeartbeat != 0 {
		return
	}
	for _, id := range current.ListMissingVoters(func(id NodeID) bool { return id == c.id }) {
		c.host.Send(id, pollRequest{
			Nonce: current.Nonce, Committed: c.getCommittedEntry(), Epoch: c.getEpoch(id), ChecksRecordedBarrier: true,
		})
	}
	c.handlePollResponse(c.id, c.Incarnation, c.newPollResponse(current.Nonce))
}

func (c *Core) endPoll(outcome string) {
	c.recovery.poll, c.recovery.pollOutcome, c.recovery.nextPollAt = nil, outcome, c.now+TicksPerHeartbeat
}

func (c *Core) newPollResponse(nonce uint64) pollResponse {
	response := pollResponse{
		Nonce: nonce, Term: max(c.term, c.recovery.minimumBarrier.Term), LastEntry: c.lastEntry, Committed: c.getCommittedEntry(), HasDiscardedData: c.hasDiscardedData(),
		IsVerified: c.recovery.isVerified, IsDamaged: c.isDamaged(), IsLeader: c.leading != nil, IsDiskExhausted: c.refusesEntries(),
		IsTrusted: c.TrustDisk && !c.isDamaged() && c.known.GetFinalClusterID() != 0 && c.now >= c.recovery.lastLeaderAt+c.TrustDiskTicks,
		LostIDs:   c.recovery.lostIDs, RecordedBarrier: c.RecordedBarrier,
	}
	if c.isLastEntrySuperseded() {
		response.LastEntry = getEntry(c.log, c.commit)
	}
	return response
}

// getCommittedEntry returns the entry of the newest known membership change.
func (c *Core) getCommittedEntry() raftlog.EntryID {
	return raftlog.EntryID{Index: c.known.Index, Term: c.known.Term}
}

// learnCommittedEntry raises the commit index without a leader. Otherwise the
// voter with the newest log might never learn of its promotion, and nobody would campaign.
func (c *Core) learnCommittedEntry(committed raftlog.EntryID) {
	if c.hasSupersededEntries(committed) && containsEntry(c.log, c.lastEntry) {
		c.recovery.supersededEntry = c.lastEntry
	}
	isLogStable := c.writes.running == nil && c.writes.pending == nil
	if c.leader == 0 && committed.Index > c.commit && isLogStable && containsEntry(c.log, committed) {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(c.term), Commit: new(committed.Index)})
	}
}

func (c *Core) handlePollRequest(from NodeID, request pollRequest) {
	c.observeOwnEpoch(request.Epoch)
	c.learnCommittedEntry(request.Committed)
	if !c.hasUnreplicatedConflict() {
		response := c.newPollResponse(request.Nonce)
		response.IsPollerDemoted = c.known.IsDemoted(from)
		c.host.Send(from, response)
	}
}

func (c *Core) handlePollResponse(from NodeID, incarnation uint64, response pollResponse) {
	c.learnCommittedEntry(response.Committed)
	if !c.enforcesRule(ruleRecordedBarrier) {
		response.RecordedBarrier = raftlog.EntryID{}
	}
	current := c.recovery.poll
	if current == nil || !current.AddResponse(from, incarnation, recovery.Response(response)) {
		return
	}
	if barrier := c.recovery.barrier; response.IsLeader && !c.recovery.isVerified && barrier != nil && response.Term < barrier.Term {
		// The winner of an election without that voter has lost its disk. A new admission request makes that voter campaign above this term.
		c.restartRecovery(raftlog.EntryID{Term: barrier.Term})
	}
	if current.IsComplete(c.isOptionalInPolls) {
		c.concludePoll(current)
	}
}

// concludePoll starts a unanimous election among the voters that have answered, unless there is an obstacle.
func (c *Core) concludePoll(current *recovery.Poll) {
	outcome := c.checkElectionPreconditions(current)
	c.endPoll(outcome)
	if outcome != "" || !c.canCampaign() || !slices.Equal(current.VoterIDs, c.cluster.GetVoterIDs()) {
		return
	}
	highestTerm, missingIDs := max(c.term, current.GetHighestTerm()), current.ListMissingVoters(c.isOptionalInPolls)
	if len(missingIDs) > 0 || (len(current.VoterIDs) == 1 && c.known.GetFinalClusterID() != 0) {
		// If the disk is old, the next terms may be in use elsewhere. A random one keeps each (index, term) unique.
		highestTerm += c.Random.Uint64N(maxTermJump)
	}
	if len(missingIDs) > 0 {
		c.Logger.Warn("continuing without silent voters, because of --trust-disk or `levee member declare-lost`", "silent_voters", fmt.Sprint(missingIDs))
	}
	c.Logger.Info("starting a unanimous election because verified voters with disk space are not a majority", "term", highestTerm+2)
	c.recovery.campaign = &unanimousCampaign{
		term: highestTerm + 2, incarnations: current.Incarnations, grants: map[NodeID]*raftpb.Message{},
		neededDemotedIDs: c.listNeededDemotedVoters(current, c.id), lostIDs: current.ListLostVoters(),
	}
	c.campaignAbove(highestTerm)
	c.recoverAfterUnanimousVote()
	c.recovery.nextPollAt = c.now + c.getElectionTimeoutTicks()
}

// checkElectionPreconditions returns why this member must not start a unanimous election, or "" if it must.
func (c *Core) checkElectionPreconditions(complete *recovery.Poll) string {
	var verifiedCount, storingCount int
	var damaged []NodeID
	var hasSupersededEntries bool
	newest, isLeading := complete.FindNewestLog(c.known), c.leading != nil
	if isLeading && !isOlder(c.lastEntry, complete.Responses[newest].LastEntry) {
		newest = c.id
	}
	for _, id := range complete.ListResponders() {
		response := complete.Responses[id]
		if response.IsLeader && (!isLeading || id != c.id) {
			return "waiting for the leader " + c.known.DescribeMember(id)
		}
		hasSupersededEntries = hasSupersededEntries || c.hasSupersededEntries(response.Committed)
		if (!response.IsDiskExhausted || id == c.id) && !c.isExcludedFromQuorums(id) {
			storingCount++
		}
		if response.IsVerified && !c.isExcludedFromQuorums(id) {
			verifiedCount++
		}
		// A member whose log ends at BaseIndex was restored again, or has received no entry of this cluster.
		if response.IsDamaged || (c.known.GetFinalClusterID() != 0 && c.known.BaseIndex != 0 && response.LastEntry.Index <= c.known.BaseIndex && !response.HasDiscardedData) {
			damaged = append(damaged, id)
		}
	}
	blockingIDs := c.listFullDisksBlockingRemoval(complete, newest)
	isLogObsolete := c.lacksCommittedEntry() || (len(complete.VoterIDs) == 1 && c.recovery.isFormerSoleVoter)
	switch {
	case isLeading && !membership.IsMajority(storingCount, len(complete.VoterIDs)):
		return "waiting for a majority of the voters to have disk space"
	case !isLeading && membership.IsMajority(verifiedCount, len(complete.VoterIDs)):
		return "waiting for the verified voters to elect a leader"
	case hasSupersededEntries:
		return "the other voters have committed entries in place of this member's newest; waiting for them to elect a leader"
	case newest == c.id && isLogObsolete && c.enforcesRule(ruleWaitForCallers):
		return "the data directory is old, because another member has committed entries that it lacks; waiting for a leader. Start the other members. " +
			"If no voter has those entries, restart the member with the newest log, which may be a learner, with --force-new-cluster, or restore a backup"
	case membership.IsMajority(len(damaged), len(complete.VoterIDs)) && c.known.ClusterID != 0 && c.enforcesRule(ruleDamagedMajority):
		return fmt.Sprintf("a majority of the voters has an empty or old data directory (%s), so acknowledged writes may be lost: "+
			"start them with their current data if it exists. Otherwise restart %s, which has the newest log of the voters, "+
			"with --force-new-cluster and add the others again, or restore a backup",
			c.describeMembers(damaged), c.known.DescribeMember(newest))
	case c.hasUnreplicatedConflict():
		return c.suspension.reason
	case len(blockingIDs) > 0:
		return "no voter can be declared lost, because the remaining voters that have disk space are no majority: free space on " +
			c.describeMembers(blockingIDs)
	case newest != c.id:
		return fmt.Sprintf("waiting for %s, which has the newest log, to start an election", c.known.DescribeMember(newest))
	case !c.enforcesRule(ruleWaitForCallers):
	case len(complete.VoterIDs) == 1 && c.mayHaveUnrecordedVoters():
		return describeRecordDefect("its data directory from a copy that was taken before its cluster grew", c.RecordDefect)
	case (len(complete.VoterIDs) == 1 || c.known.IsNewlyRestored()) && c.now < c.ElectionTicks && !c.HasWaitedForCallers:
		return waitingForCallers
	}
	return ""
}

// mayHaveUnrecordedVoters is true before Format3 despite isGrowthRefused, because an older release may have run on this directory since.
func (c *Core) mayHaveUnrecordedVoters() bool {
	return c.RecordDefect != "" && (!c.recovery.isGrowthRefused || c.known.GetFormat() < version.Format3)
}

const trustFlagAdvice = ". If that flag is left from an earlier recovery, start once without it first"

func (c *Core) describeSilentVoters(incomplete *recovery.Poll) string {
	silent, isDemoted := incomplete.ListMissingVoters(c.isOptionalInPolls), c.newDemotionCheck(incomplete)
	var verifiedCount int
	for id, response := range incomplete.Responses {
		if response.IsVerified && !isDemoted(id) {
			verifiedCount++
		}
	}
	reason := fmt.Sprintf("waiting for %s: %d of %d voters are reachable with a verified data directory",
		c.describeMembers(silent), verifiedCount, len(incomplete.VoterIDs))
	if c.known.ClusterID == 0 || c.lastEntry.Index == c.known.BaseIndex {
		return reason + ", and every initial member must start once to found the cluster"
	}
	if incomplete.LacksRecordedBarrier() {
		return reason + ", and all of them lack a committed entry, so their data directories are old or empty. Start the missing voters. " +
			"Only if those are lost for good, restore a backup, or accept the loss of writes with --force-new-cluster"
	}
	if verifiedCount == len(incomplete.Responses) {
		return reason + ", and a majority is needed. Only if the others' data is lost for good, stop all members and restart " +
			c.known.DescribeMember(incomplete.FindNewestLog(c.known)) + ", which has the newest reachable log, with --force-new-cluster"
	}
	declaration := "`levee member declare-lost " + strings.Trim(fmt.Sprint(silent), "[]") + "`"
	if incomplete.HasUndamagedMajority() && incomplete.NeedsDemotedVoter(isDemoted) {
		return reason + ", not counting a voter that was demoted while it was unreachable. Start the missing voters. " +
			"If they are lost for good and no data directory was replaced by an older copy, run " + declaration
	}
	if c.TrustDisk && !c.isDamaged() {
		return reason + ". With --trust-disk on a majority of undamaged voters, they continue once each has waited for a minute"
	}
	reason += ", and without a verified majority every voter must return. "
	if c.known.GetFormat() >= version.Format4 && incomplete.HasUndamagedMajority() {
		return reason + "If they are lost for good and no data directory was replaced by an older copy, run " +
			declaration + ". To keep them as members, restart the unverified members with --trust-disk instead" + trustFlagAdvice
	}
	return reason + "If no data directory was replaced by an older copy, restart the unverified members with --trust-disk" + trustFlagAdvice
}

func (c *Core) describeMembers(ids []NodeID) string {
	descriptions := make([]string, len(ids))
	for i, id := range ids {
		descriptions[i] = c.known.DescribeMember(id)
	}
	return strings.Join(descriptions, ", ")
}

func (c *Core) stepVoteRequest(from NodeID, request raftMessage) {
	if request.PolledIncarnation != 0 && c.isLastEntrySuperseded() {
		// The poll has compared the logs without the superseded entries, for which the library would refuse the vote.
		request.Index, request.LogTerm = new(c.lastEntry.Index), new(c.lastEntry.Term)
	}
	c.stepRaft(request.Message)
	if request.PolledIncarnation != 0 && c.term == request.GetTerm() && c.vote == uint64(from) {
		c.recoverAfterUnanimousVote()
	}
}

// recoverAfterUnanimousVote makes this member Recovering before its vote leaves. The winner admits processes before
// their barrier has committed, so a voter that lacks that barrier must not form a quorum with their predecessors.
func (c *Core) recoverAfterUnanimousVote() {
	if c.recovery.minimumBarrier.Term < c.term && (!c.recovery.isVerified || c.enforcesRule(ruleRecoverAfterUnanimousVote)) {
		c.restartRecovery(raftlog.EntryID{Term: c.term})
	}
}

// stepVoteResponse withholds the grants of a unanimous election until every voter has granted.
func (c *Core) stepVoteResponse(response *raftpb.Message) {
	campaign := c.recovery.campaign
	if campaign == nil || campaign.term != response.GetTerm() || response.GetReject() || !c.enforcesRule(ruleUnanimity) {
		c.stepRaft(response)
		return
	}
	if from := NodeID(response.GetFrom()); campaign.incarnations[from] != 0 {
		campaign.grants[from] = response
	}
	if len(campaign.grants) == len(campaign.incarnations) {
		for _, id := range sortedKeys(campaign.grants) {
			c.stepRaft(campaign.grants[id])
		}
	}
}

// admitPolledMembers runs when a unanimous election is won. The polled processes share one barrier, which they help to commit.
func (c *Core) admitPolledMembers(campaign *unanimousCampaign) {
	ids, barrierIndex := sortedKeys(campaign.incarnations), c.lastEntry.Index
	// The caller drains the library's output.
	if c.isInitializedInLog() && c.proposeBarrier(ids) {
		barrierIndex++
	}
	for _, id := range ids {
		if id == c.id || campaign.incarnations[id] == c.getPeer(id).incarnation || !c.enforcesRule(rulePolledIncarnation) {
			c.leading.getFollower(id).process = followerProcess{barrierIndex: barrierIndex, hasEpoch: c.isInitializedInLog(), isAdmitted: true}
			c.sendAdmission(id)
		}
	}
}

// sortedKeys makes iteration over a map deterministic.
func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
