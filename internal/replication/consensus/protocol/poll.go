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
	"levee.example/levee/internal/storage/raftlog"
)

// maxTermJump limits the random number of terms that a Recovering sole voter skips.
const maxTermJump = 1 << 20

// poll collects the state of every voter when there is no leader, or when full disks block the leader's barrier.
type poll struct {
	nonce        uint64
	startedAt    int64
	voters       []NodeID
	responses    map[NodeID]pollResponse
	incarnations map[NodeID]uint64
}

// unanimousCampaign is an election that Recovering voters take part in. It needs the grant of every voter that has answered the poll.
type unanimousCampaign struct {
	term uint64
	// incarnations has one element for each such voter, this member included.
	incarnations map[NodeID]uint64
	grants       map[NodeID]*raftpb.Message
}

// hasTrustedMajority reports whether --trust-disk allows an election without the silent voters.
func (p *poll) hasTrustedMajority() bool {
	var trustedCount int
	for _, response := range p.responses {
		if response.IsVerified || response.IsTrusted {
			trustedCount++
		}
	}
	return membership.IsMajority(trustedCount, len(p.voters))
}

// findNewestLog returns the voter with the newest log among those that have answered. The lowest ID wins a tie.
func (p *poll) findNewestLog() (newest NodeID) {
	for _, id := range sortedKeys(p.responses) {
		if newest == 0 || isOlder(p.responses[newest].LastEntry, p.responses[id].LastEntry) {
			newest = id
		}
	}
	return newest
}

func (c *Core) tickPoll() {
	recovery := &c.recovery
	if c.leader != 0 {
		recovery.lastLeaderAt = c.now
	}
	if (c.leader != 0 && !c.isBarrierBlockedByFullDisks()) || !c.canCampaign() {
		recovery.poll = nil
		return
	}
	if current := recovery.poll; current != nil && c.now >= current.startedAt+c.ElectionTicks {
		if c.leading == nil && current.hasTrustedMajority() {
			c.concludePoll(current)
		} else {
			c.endPoll(c.describeSilentVoters(current))
			recovery.nextPollAt = c.now
		}
	}
	if recovery.poll == nil {
		if c.now < recovery.nextPollAt {
			return
		}
		recovery.poll = &poll{
			nonce: c.Random.Uint64(), startedAt: c.now, voters: c.cluster.GetVoterIDs(),
			responses: map[NodeID]pollResponse{}, incarnations: map[NodeID]uint64{},
		}
	}
	current := recovery.poll
	if (c.now-current.startedAt)%TicksPerHeartbeat != 0 {
		return
	}
	for _, id := range current.voters {
		if _, hasResponded := current.responses[id]; !hasResponded && id != c.id {
			c.host.Send(id, pollRequest{Nonce: current.nonce, Committed: c.getCommittedEntry(), Epoch: c.getEpoch(id)})
		}
	}
	c.handlePollResponse(c.id, c.Incarnation, c.newPollResponse(current.nonce))
}

func (c *Core) endPoll(outcome string) {
	c.recovery.poll, c.recovery.pollOutcome, c.recovery.nextPollAt = nil, outcome, c.now+TicksPerHeartbeat
}

func (c *Core) newPollResponse(nonce uint64) pollResponse {
	return pollResponse{
		Nonce: nonce, Term: c.term, LastEntry: c.lastEntry, Committed: c.getCommittedEntry(), HasDiscardedData: c.hasDiscardedData(),
		IsVerified: c.recovery.isVerified, IsDamaged: c.isDamaged(), IsLeader: c.leading != nil, IsDiskExhausted: c.refusesEntries(),
		IsTrusted: c.TrustDisk && !c.isDamaged() && c.known.GetFinalClusterID() != 0 && c.now >= c.recovery.lastLeaderAt+c.TrustDiskTicks,
	}
}

// getCommittedEntry returns the entry of the newest known membership change.
func (c *Core) getCommittedEntry() raftlog.EntryID {
	return raftlog.EntryID{Index: c.known.Index, Term: c.known.Term}
}

// learnCommittedEntry raises the commit index without a leader. Otherwise the
// voter with the newest log might never learn of its promotion, and nobody would campaign.
func (c *Core) learnCommittedEntry(committed raftlog.EntryID) {
	isLogStable := c.writes.running == nil && c.writes.pending == nil
	if c.leader == 0 && committed.Index > c.commit && isLogStable && containsEntry(c.log, committed) {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(c.term), Commit: new(committed.Index)})
	}
}

func (c *Core) handlePollRequest(from NodeID, request pollRequest) {
	c.observeOwnEpoch(request.Epoch)
	c.learnCommittedEntry(request.Committed)
	if !c.hasUnreplicatedConflict() {
		c.host.Send(from, c.newPollResponse(request.Nonce))
	}
}

func (c *Core) handlePollResponse(from NodeID, incarnation uint64, response pollResponse) {
	c.learnCommittedEntry(response.Committed)
	current := c.recovery.poll
	if current == nil || response.Nonce != current.nonce || !slices.Contains(current.voters, from) {
		return
	}
	current.responses[from], current.incarnations[from] = response, incarnation
	if len(current.responses) == len(current.voters) {
		c.concludePoll(current)
	}
}

// concludePoll starts a unanimous election among the voters that have answered, unless there is an obstacle.
func (c *Core) concludePoll(current *poll) {
	outcome := c.findPollObstacle(current)
	c.endPoll(outcome)
	if outcome != "" || !c.canCampaign() || !slices.Equal(current.voters, c.cluster.GetVoterIDs()) {
		return
	}
	highestTerm := c.term
	for _, response := range current.responses {
		highestTerm = max(highestTerm, response.Term)
	}
	if len(current.voters) == 1 && c.known.GetFinalClusterID() != 0 {
		// If the disk is old, the next terms may be in use elsewhere. A random one keeps each (index, term) unique.
		highestTerm += c.Random.Uint64N(maxTermJump)
	}
	if len(current.responses) < len(current.voters) {
		c.Logger.Warn("--trust-disk continues without the silent voters", "present_voters", fmt.Sprint(sortedKeys(current.responses)))
	}
	c.Logger.Info("starting a unanimous election because verified voters with disk space are not a majority", "term", highestTerm+2)
	c.recovery.campaign = &unanimousCampaign{term: highestTerm + 2, incarnations: current.incarnations, grants: map[NodeID]*raftpb.Message{}}
	c.campaignAbove(highestTerm)
	c.recoverAfterUnanimousVote()
	c.recovery.nextPollAt = c.now + c.getElectionTimeoutTicks()
}

// findPollObstacle returns why this member must not start a unanimous election, or "" if it must.
func (c *Core) findPollObstacle(complete *poll) string {
	var verifiedCount, storingCount int
	var damaged []NodeID
	newest, isLeading := complete.findNewestLog(), c.leading != nil
	if isLeading && !isOlder(c.lastEntry, complete.responses[newest].LastEntry) {
		newest = c.id
	}
	for _, id := range sortedKeys(complete.responses) {
		response := complete.responses[id]
		if response.IsLeader && (!isLeading || id != c.id) {
			return "waiting for the leader " + c.known.DescribeMember(id)
		}
		if !response.IsDiskExhausted || id == c.id {
			storingCount++
		}
		if response.IsVerified {
			verifiedCount++
		}
		// A member whose log ends at BaseIndex was restored again, or has received no entry of this cluster.
		if response.IsDamaged || (c.known.GetFinalClusterID() != 0 && c.known.BaseIndex != 0 && response.LastEntry.Index <= c.known.BaseIndex && !response.HasDiscardedData) {
			damaged = append(damaged, id)
		}
	}
	isLogObsolete := c.lacksCommittedEntry() || (len(complete.voters) == 1 && c.recovery.isFormerSoleVoter)
	switch {
	case isLeading && !membership.IsMajority(storingCount, len(complete.voters)):
		return "waiting for a majority of the voters to have disk space"
	case !isLeading && membership.IsMajority(verifiedCount, len(complete.voters)):
		return "waiting for the verified voters to elect a leader"
	case newest == c.id && isLogObsolete && c.enforcesRule(ruleWaitForCallers):
		return "the data directory is old, because another member has committed entries that it lacks; waiting for a leader. Start the other members. " +
			"If no voter has those entries, restart the member with the newest log, which may be a learner, with --force-new-cluster, or restore a backup"
	case membership.IsMajority(len(damaged), len(complete.voters)) && c.known.ClusterID != 0 && c.enforcesRule(ruleDamagedMajority):
		return fmt.Sprintf("a majority of the voters has an empty or old data directory (%s), so acknowledged writes may be lost: "+
			"start them with their current data if it exists. Otherwise restart %s, which has the newest log of the voters, "+
			"with --force-new-cluster and add the others again, or restore a backup",
			c.describeMembers(damaged), c.known.DescribeMember(newest))
	case c.hasUnreplicatedConflict():
		return c.suspension.reason
	case newest != c.id:
		return fmt.Sprintf("waiting for %s, which has the newest log, to start an election", c.known.DescribeMember(newest))
	case !c.enforcesRule(ruleWaitForCallers):
	case len(complete.voters) == 1 && c.mayHaveUnrecordedVoters():
		return describeRecordDefect("its data directory from a copy that was taken before its cluster grew", c.RecordDefect)
	case (len(complete.voters) == 1 || c.known.IsNewlyRestored()) && c.now < c.ElectionTicks && !c.HasWaitedForCallers:
		return waitingForCallers
	}
	return ""
}

// mayHaveUnrecordedVoters is true before Format3 despite isGrowthRefused, because an older release may have run on this directory since.
func (c *Core) mayHaveUnrecordedVoters() bool {
	return c.RecordDefect != "" && (!c.recovery.isGrowthRefused || c.known.GetFormat() < version.Format3)
}

func (c *Core) describeSilentVoters(incomplete *poll) string {
	var silent []NodeID
	var verifiedCount int
	for _, id := range incomplete.voters {
		if response, hasResponded := incomplete.responses[id]; !hasResponded {
			silent = append(silent, id)
		} else if response.IsVerified {
			verifiedCount++
		}
	}
	reason := fmt.Sprintf("waiting for %s: %d of %d voters are reachable with a verified data directory",
		c.describeMembers(silent), verifiedCount, len(incomplete.voters))
	if c.known.ClusterID == 0 || c.lastEntry.Index == c.known.BaseIndex {
		return reason + ", and every initial member must start once to found the cluster"
	}
	if verifiedCount == len(incomplete.responses) {
		return reason + ", and a majority is needed. Only if the others' data is lost for good, stop all members and restart " +
			c.known.DescribeMember(incomplete.findNewestLog()) + ", which has the newest reachable log, with --force-new-cluster"
	}
	if c.TrustDisk && !c.isDamaged() {
		return reason + ". With --trust-disk on a majority of undamaged voters, they continue once each has waited for a minute"
	}
	return reason + ", and without a verified majority every voter must return. " +
		"If no data directory was replaced by an older copy, restart the unverified members with --trust-disk"
}

func (c *Core) describeMembers(ids []NodeID) string {
	descriptions := make([]string, len(ids))
	for i, id := range ids {
		descriptions[i] = c.known.DescribeMember(id)
	}
	return strings.Join(descriptions, ", ")
}

func (c *Core) stepVoteRequest(from NodeID, request raftMessage) {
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
