package protocol

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/recovery"
	"levee.example/levee/internal/storage/raftlog"
)

// DeclareLost lets the voters that poll this member hold a unanimous election without lostIDs, until WithdrawLostVoters.
// The winner removes those that have missed its poll, and the caller any others. If a remaining voter has an old disk,
// the writes that only lostIDs still have are lost.
func (c *Core) DeclareLost(lostIDs []NodeID) error {
	voterIDs := c.known.GetVoterIDs()
	remainingIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id NodeID) bool { return slices.Contains(lostIDs, id) })
	for _, id := range lostIDs {
		if !c.known.IsVoter(id) {
			return fmt.Errorf("%w: no voter has the ID %s", membership.ErrMemberNotFound, id)
		}
		if peer := c.peers[id]; id == c.id || (peer != nil && peer.isConnected) {
			return fmt.Errorf("member %s is running and connected", c.known.DescribeMember(id))
		}
	}
	switch {
	case c.known.GetFinalClusterID() == 0 || c.known.GetFormat() < version.Format4:
		return fmt.Errorf("the cluster has not reached format version %d; see --trust-disk", version.Format4)
	case !c.known.IsVoter(c.id):
		return fmt.Errorf("member %s is not a voter; use the endpoint of one", c.known.DescribeMember(c.id))
	case c.isDamaged() || c.hasDiscardedData() || c.writes.snapshot != nil || c.applied.Index < c.startCommit.Index:
		// Such a member also lacks the users and roles that authorize the request.
		return fmt.Errorf("member %s has lost or discarded its data, or is replaying its log; use the endpoint of another voter", c.known.DescribeMember(c.id))
	case !membership.IsMajority(len(remainingIDs), len(voterIDs)):
		return fmt.Errorf("%d of %d voters would remain, and a majority is needed; see --force-new-cluster", len(remainingIDs), len(voterIDs))
	case c.recovery.lostIDs != nil:
		return fmt.Errorf("another request is declaring %s lost", c.describeMembers(c.recovery.lostIDs))
	}
	c.Logger.Warn("the operator has declared voters lost", "voters", c.describeMembers(lostIDs))
	c.recovery.lostIDs = lostIDs
	return nil
}

// WithdrawLostVoters ends the effect of DeclareLost on later polls.
func (c *Core) WithdrawLostVoters() { c.recovery.lostIDs = nil }

// removeLostVoters runs on the leader, and proposes the next removal of leaderState.lostIDs. Until isDone, no request and no other
// change is proposed: a lost voter that is still a member can elect without a demoted one, and so without what that one has helped to commit.
//
// The removals have no probe. The voters that have committed this term's barrier are a quorum of each smaller configuration too, unless
// a lost voter is among them. That voter is left to the caller's removal, which has a probe, if this leader counts no demoted voter.
func (c *Core) removeLostVoters() (isDone bool) {
	leading := c.leading
	if len(leading.lostIDs) == 0 {
		return true
	}
	leading.lostIDs = slices.DeleteFunc(leading.lostIDs, func(id NodeID) bool {
		progress, _ := c.getProgress(id)
		return !c.cluster.IsVoter(id) || (progress.Match >= leading.firstIndex && len(leading.countedDemotedIDs) == 0)
	})
	if len(leading.lostIDs) == 0 {
		return true
	}
	if c.recovery.isVerified && c.applied.Index >= leading.changeIndex && !leading.isProposingBlocked {
		c.appendChange(membership.Change{Kind: membership.ChangeRemove, Member: membership.Member{ID: leading.lostIDs[0]}})
	}
	return false
}

// listNeededDemotedVoters returns the fewest demoted responders that make the others a majority. So all of the others store
// the removals. One that lacked them could later elect, with the lost voters and an old disk, without the demoted ones.
func (c *Core) listNeededDemotedVoters(complete *recovery.Poll, candidateID NodeID) []NodeID {
	demotedIDs, neededCount := complete.RankDemotedResponders(c.isExcludedFromQuorums, candidateID)
	if neededCount > 0 && !c.enforcesRule(ruleFewestDemotedVoters) {
		return demotedIDs
	}
	return demotedIDs[:neededCount]
}

// listFullDisksBlockingRemoval returns the exhausted responders of a poll with lost voters, unless the other responders can commit the barrier of candidateID.
// That barrier would otherwise wait for a lost voter to return, which would commit its own removal and leave a full disk in every quorum.
func (c *Core) listFullDisksBlockingRemoval(complete *recovery.Poll, candidateID NodeID) (exhaustedIDs []NodeID) {
	var storingCount int
	neededDemotedIDs := c.listNeededDemotedVoters(complete, candidateID)
	for _, id := range complete.ListResponders() {
		switch {
		case c.isExcludedFromQuorums(id) && !slices.Contains(neededDemotedIDs, id):
		case complete.Responses[id].IsDiskExhausted && id != candidateID:
			exhaustedIDs = append(exhaustedIDs, id)
		default:
			storingCount++
		}
	}
	if len(complete.ListLostVoters()) == 0 || membership.IsMajority(storingCount, len(complete.VoterIDs)) {
		return nil
	}
	return exhaustedIDs
}

// failRequestsOfEarlierTerms runs at an admission with CountsDemotedVoter. The entries of those requests commit before the removals.
func (c *Core) failRequestsOfEarlierTerms(term uint64) {
	c.failBatches(ErrLeaderChanged, func(batch *sentBatch) bool { return batch.term < term })
}

// hasSupersededEntries reports whether the log ends in a later term than committed, and yet lacks that entry. A demoted voter has such a log if
// the winner of a declaration has lost its disk before its barrier committed. In a poll, that log counts only up to its commit index.
func (c *Core) hasSupersededEntries(committed raftlog.EntryID) bool {
	return committed.Index > c.commit && committed.Term < c.lastEntry.Term && !containsEntry(c.log, committed) && c.enforcesRule(ruleSupersededEntries)
}

func (c *Core) isLastEntrySuperseded() bool {
	return c.lastEntry.Index != 0 && c.lastEntry == c.recovery.supersededEntry
}

// isRemovingBesideDemotedVoter runs on the leader.
func (c *Core) isRemovingBesideDemotedVoter() bool {
	return len(c.leading.countedDemotedIDs) > 0 && len(c.leading.lostIDs) > 0
}

// withholdCommitIndex lets no follower apply an entry that needed the demoted voter, until this leader has applied its barrier and so has recorded it.
func (c *Core) withholdCommitIndex(message *raftpb.Message) {
	if c.isRemovingBesideDemotedVoter() && c.known.Term < c.term {
		message.Commit = new(min(message.GetCommit(), c.leading.inheritedCommit))
	}
}
