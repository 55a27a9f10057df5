package protocol

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/recovery"
)

// A demoted voter stays in Raft's configuration, so the size of a quorum is unchanged. But it receives no entries, and its
// responses are dropped. Every entry up to its reinstatement is therefore on a full quorum of the voters that are not demoted, and a
// unanimous election does not need it. Both transitions take the safe side while uncommitted. See journal/voter-demotion.md.

// isExcludedFromQuorums is true from the append of a voter's demotion until the application of its reinstatement.
func (c *Core) isExcludedFromQuorums(id NodeID) bool {
	if c.leading != nil && slices.Contains(c.leading.countedDemotedIDs, id) {
		return false
	}
	return c.known.IsDemoted(id) || slices.ContainsFunc(c.unappliedChanges, func(unapplied unappliedChange) bool {
		return unapplied.change.Kind == membership.ChangeDemote && unapplied.change.Member.ID == id
	})
}

// isOptionalInPolls is true from the application of a voter's demotion until the append of its reinstatement.
func (c *Core) isOptionalInPolls(id NodeID) bool {
	return c.known.IsDemoted(id) && !slices.ContainsFunc(c.unappliedChanges, func(unapplied unappliedChange) bool {
		return unapplied.change.EndsDemotion(id) && c.enforcesRule(rulePollReinstatedVoter)
	})
}

// newDemotionCheck extends isExcludedFromQuorums to this member's own demotion, whose entry it has not received.
func (c *Core) newDemotionCheck(poll *recovery.Poll) func(NodeID) bool {
	isSelfDemoted := poll.ReportsDemotion(c.known.Index)
	return func(id NodeID) bool { return c.isExcludedFromQuorums(id) || (id == c.id && isSelfDemoted) }
}

func (c *Core) recordHeardPeer(id NodeID) {
	if peer := c.peers[id]; peer != nil {
		peer.heardUntil = c.now + c.DemotionTicks
	}
}

// listHeardVoters returns the other voters that this process has heard within DemotionTicks, in any term.
func (c *Core) listHeardVoters() []NodeID {
	return slices.DeleteFunc(c.known.GetVoterIDs(), func(id NodeID) bool { return c.peers[id] == nil || c.now >= c.peers[id].heardUntil })
}

// isHeardByAnyVoter reports whether this leader, or a responsive voter by its last status, has heard id within DemotionTicks.
func (c *Core) isHeardByAnyVoter(id NodeID) bool {
	return slices.Contains(c.listHeardVoters(), id) || slices.ContainsFunc(c.cluster.GetVoterIDs(), func(other NodeID) bool {
		return other != c.id && c.isResponsive(other) && slices.Contains(c.leading.getFollower(other).process.heardIDs, id)
	})
}

// listRemainingVoters returns the voters on which commits depend after the demotion of id. From Format6, it omits
// the others that are demoted or about to be. It runs on the leader.
func (c *Core) listRemainingVoters(id NodeID) []NodeID {
	return slices.DeleteFunc(c.cluster.GetVoterIDs(), func(other NodeID) bool {
		return other == id || (c.cluster.GetFormat() >= version.Format6 && (c.cluster.IsDemoted(other) || c.isSilent(other)))
	})
}

func (c *Core) isSilent(id NodeID) bool { return id != c.id && !c.isHeardByAnyVoter(id) }

// shouldDemote reports whether no voter has heard id for DemotionTicks, and the remaining voters are a quorum and all healthy. It runs on the leader.
func (c *Core) shouldDemote(id NodeID) bool {
	if c.cluster.GetFormat() < version.Format4 || !c.isSilent(id) || c.cluster.CheckDemotion(id) != nil {
		return false
	}
	remainingIDs := c.listRemainingVoters(id)
	return membership.IsMajority(len(remainingIDs), len(c.cluster.GetVoterIDs())) &&
		slices.ContainsFunc(remainingIDs, func(other NodeID) bool { return c.leading.getFollower(other).process.hasDemotionUptime }) &&
		!slices.ContainsFunc(remainingIDs, func(other NodeID) bool { return !c.isReadyToVote(other) })
}

// reviewDemotions demotes each silent voter, and reinstates each that any voter has heard since. It runs on the leader.
func (c *Core) reviewDemotions() {
	for _, member := range c.cluster.Members {
		switch {
		case member.IsDemoted && !c.isSilent(member.ID):
			c.queueOwnChange(membership.ChangeReinstate, membership.Member{ID: member.ID})
		case c.shouldDemote(member.ID):
			c.queueOwnChange(membership.ChangeDemote, membership.Member{ID: member.ID})
		}
	}
}
