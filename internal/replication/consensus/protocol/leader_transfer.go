package protocol

import (
	"fmt"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/leadership"
)

// operatorTransferContext is the context of a MsgTimeoutNow whose receiver an operator has chosen.
const operatorTransferContext = "operator"

// stepDownElectionTimeouts is how long a leader that steps down starts no election, which its longer log could win.
const stepDownElectionTimeouts = 4

// TransferLeadership starts a transfer to transferee, which an operator has chosen, or to the most current voter if it is zero.
// It returns the chosen member. The library cancels the transfer after an election timeout.
func (c *Core) TransferLeadership(transferee NodeID) (NodeID, error) {
	if c.leading == nil {
		return 0, ErrNotLeader
	}
	if transferee != 0 && c.cluster.IsVoter(transferee) && !c.isDiskExhausted() && c.leading.getFollower(transferee).diskSpace.space == DiskSpaceExhausted {
		return 0, fmt.Errorf("%w: the disk of member %s is exhausted", ErrBadTransferee, transferee)
	}
	if c.leading.operatorTransferee = transferee; transferee == 0 {
		transferee = c.chooseMostCurrentVoter()
	}
	if !c.cluster.IsVoter(transferee) || !c.isVerifiedAndResponsive(transferee) {
		return 0, fmt.Errorf("%w: ID %s", ErrBadTransferee, transferee)
	}
	c.startTransfer(transferee)
	return transferee, nil
}

func (c *Core) startTransfer(successor NodeID) {
	c.raft.TransferLeader(uint64(successor))
	c.drainReady()
}

// chooseMostCurrentVoter returns the other verified, responsive voter that has stored and applied the most, or zero.
// Disk space comes first. A voter that lacks committed entries ranks at best like one with DiskSpaceLow.
func (c *Core) chooseMostCurrentVoter() (voter NodeID) {
	highestSum, bestSpace := uint64(0), DiskSpaceExhausted
	for _, follower := range c.listPossibleSuccessors() {
		progress, _ := c.getProgress(follower.ID)
		state := c.leading.getFollower(follower.ID)
		sum, space := progress.Match+state.process.appliedIndex, state.diskSpace.space
		if !follower.IsCurrent {
			space = max(space, DiskSpaceLow)
		}
		if sum > 0 && space < bestSpace || space == bestSpace && sum > highestSum {
			voter, highestSum, bestSpace = follower.ID, sum, space
		}
	}
	return voter
}

func (c *Core) listPossibleSuccessors() (followers []leadership.Follower) {
	for _, id := range c.cluster.GetVoterIDs() {
		if id != c.id && c.isVerifiedAndResponsive(id) {
			progress, _ := c.getProgress(id)
			followers = append(followers, leadership.Follower{
				ID: id, IsCurrent: progress.Match >= c.commit, HasMoreDiskSpace: c.leading.getFollower(id).diskSpace.space < c.diskSpace,
				Distance: c.leading.getFollower(id).process.distance,
			})
		}
	}
	return followers
}

func (c *Core) hasResponsiveMajority() bool {
	var responsiveCount int
	voterIDs := c.cluster.GetVoterIDs()
	for _, id := range voterIDs {
		if c.isResponsive(id) {
			responsiveCount++
		}
	}
	return membership.IsMajority(responsiveCount, len(voterIDs))
}

// tickSelector runs after each tick of the library. That cancels a transfer after an election timeout,
// which can be less than a round trip, so the transfer is renewed before another entry can be appended.
func (c *Core) tickSelector() {
	successors := c.listPossibleSuccessors()
	if !c.hasResponsiveMajority() {
		// The library is about to end this leadership, and a transfer would restart its timer. The others then elect among all voters.
		successors = nil
	}
	action, transfer := c.leading.selector.Tick(successors)
	switch action {
	case leadership.ActionNone:
	case leadership.ActionStartTransfer:
		c.Logger.Warn("transferring leadership", "reason", transfer.Reason, "successor", transfer.Successor,
			"commit_delay_ticks", transfer.LeaderTicks, "successor_commit_delay_ticks", transfer.SuccessorTicks)
		fallthrough
	case leadership.ActionContinueTransfer:
		if c.raft.BasicStatus().LeadTransferee == 0 {
			c.leading.operatorTransferee = 0
			c.startTransfer(transfer.Successor)
		}
	case leadership.ActionStepDown:
		c.Logger.Warn("stepping down, because commits are stalled and the transfer has failed", "successor", transfer.Successor)
		c.election.noCampaignUntil = c.now + stepDownElectionTimeouts*c.ElectionTicks
		c.health.monitor.AnnounceResignation()
	}
}
