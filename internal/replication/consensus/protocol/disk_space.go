package protocol

import (
	"slices"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/membership"
)

// DiskSpace says whether a member can store more entries.
type DiskSpace = capacity.DiskSpace

// The values of DiskSpace, in order of decreasing free space.
const (
	DiskSpaceAvailable = capacity.DiskSpaceAvailable
	DiskSpaceLow       = capacity.DiskSpaceLow
	DiskSpaceExhausted = capacity.DiskSpaceExhausted
)

// diskSpaceReport is the last DiskSpace that a member has reported to this leader.
type diskSpaceReport struct{ space DiskSpace }

// SetDiskSpace records the state of this member's disk.
func (c *Core) SetDiskSpace(space DiskSpace) {
	if c.diskSpace != space {
		c.diskSpace = space
		c.sendStatus()
	}
}

// SetDiskCredit records the credit that the next status reports.
func (c *Core) SetDiskCredit(credit capacity.Credit) { c.diskCredit = credit }

func (c *Core) isDiskExhausted() bool { return c.diskSpace == DiskSpaceExhausted }

func (c *Core) recordDiskReport(from NodeID, status followerStatus) {
	follower := c.leading.getFollower(from)
	follower.diskSpace.space, follower.process.replacementBytes, follower.process.hasDiscardedData = status.DiskSpace, status.ReplacementBytes, status.HasDiscardedData
	follower.process.snapshotBytes = status.SnapshotBytes
	progress, _ := c.getProgress(from)
	c.leading.credits.AddReport(from, capacity.Report{Space: status.DiskSpace, Credit: status.Credit, MatchIndex: progress.Match, IsBehind: progress.Match < c.commit}, c.now)
}

// FindVoterUsingReserve is that of capacity.Ledger. It returns zero if this member does not lead.
func (c *Core) FindVoterUsingReserve() NodeID {
	if c.leading == nil {
		return 0
	}
	return c.leading.credits.FindVoterUsingReserve(c.cluster.GetVoterIDs(), c.now)
}

// findExceededLimits runs on the leader. It returns nil if a majority has the credit for charge.
func (c *Core) findExceededLimits(charge capacity.Amounts) *capacity.Limits {
	if limits := c.leading.credits.GetLimits(c.cluster.GetVoterIDs(), c.now); limits.DeductCharge(charge) != nil {
		return new(limits)
	}
	return nil
}

// failUnaffordableProposals removes the proposals that exceed limits from a batch that the leader has refused.
func (c *Core) failUnaffordableProposals(sequence uint64, limits capacity.Limits) {
	for _, batch := range c.proposals.inFlight {
		if batch.sequence != sequence {
			continue
		}
		batch.proposals = slices.DeleteFunc(batch.proposals, func(proposal *Proposal) bool {
			err := limits.DeductCharge(proposal.Charge)
			if err != nil {
				c.completeProposal(proposal, nil, err)
			}
			return err != nil
		})
	}
}

func sumCharges(proposals []*Proposal) (charge capacity.Amounts) {
	for _, proposal := range proposals {
		charge.AddAmounts(proposal.Charge)
	}
	return charge
}

func (b *sentBatch) newForward() forward {
	return forward{Term: b.term, Batch: b.encoded, Charge: sumCharges(b.proposals)}
}

// isCommitBlockedByFullDisks reports whether this member leads, a voter's disk is exhausted, and the voters that can store an entry are no majority.
// The voters with full disks answer heartbeats, so the leader stays.
func (c *Core) isCommitBlockedByFullDisks() bool {
	if c.leading == nil {
		return false
	}
	var voterCount, fullCount, storingCount int
	for _, member := range c.cluster.Members {
		if !member.IsVoter() {
			continue
		}
		switch voterCount++; {
		case c.leading.getFollower(member.ID).process.awaitsAdmission():
		case c.leading.getFollower(member.ID).diskSpace.space == DiskSpaceExhausted && member.ID != c.id:
			fullCount++
		case c.isResponsive(member.ID) && !c.isExcludedFromQuorums(member.ID):
			storingCount++
		}
	}
	return fullCount > 0 && !membership.IsMajority(storingCount, voterCount)
}

// isBarrierBlockedByFullDisks reports whether a voter awaits a barrier that cannot commit. This leader must then itself start the unanimous election.
func (c *Core) isBarrierBlockedByFullDisks() bool {
	return c.isCommitBlockedByFullDisks() && slices.ContainsFunc(c.cluster.Members, func(member membership.Member) bool {
		return member.IsVoter() && c.leading.getFollower(member.ID).process.awaitsAdmission()
	})
}
