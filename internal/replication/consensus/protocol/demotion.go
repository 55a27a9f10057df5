package protocol

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// A demoted voter stays in Raft's configuration, so the size of a quorum is unchanged. But it receives no entries, and its
// responses are dropped. Every entry up to its reinstatement is therefore on a full quorum of the other voters, and a
// unanimous election does not need it. Both transitions take the safe side while uncommitted. See journal/voter-demotion.md.

// isExcludedFromQuorums is true from the append of a voter's demotion until the application of its reinstatement.
func (c *Core) isExcludedFromQuorums(id NodeID) bool {
	if c.leading != nil && c.leading.countsDemotedVoter {
		return false
	}
	return c.known.IsDemoted(id) || slices.ContainsFunc(c.unappliedChanges, func(unapplied unappliedChange) bool {
		return unapplied.change.Kind == membership.ChangeDemote && unapplied.change.Member.ID == id
	})
}

// isOptionalInPolls is true from the application of a voter's demotion until the append of its reinstatement.
func (c *Core) isOptionalInPolls(id NodeID) bool {
	return c.known.IsDemoted(id) && !slices.ContainsFunc(c.unappliedChanges, func(unapplied unappliedChange) bool {
		return unapplied.change.Kind.EndsDemotion() && c.enforcesRule(rulePollReinstatedVoter)
	})
}

// shouldDemote reports whether id has been silent for DemotionTicks, and every other voter is healthy. It runs on the leader.
func (c *Core) shouldDemote(id NodeID) bool {
	silentSince := max(c.leading.electedAt, c.leading.getFollower(id).lastMessageAt)
	if id == c.id || c.now < silentSince+c.DemotionTicks || c.cluster.GetFormat() < version.Format4 || c.cluster.CheckDemotion(id) != nil {
		return false
	}
	return !slices.ContainsFunc(c.cluster.GetVoterIDs(), func(other NodeID) bool { return other != id && !c.isReadyToVote(other) })
}

// reviewDemotions demotes a silent voter, and reinstates one that has sent any message. It runs on the leader.
func (c *Core) reviewDemotions() {
	for _, member := range c.cluster.Members {
		lastMessageAt := c.leading.getFollower(member.ID).lastMessageAt
		switch {
		case member.IsDemoted && (member.ID == c.id || lastMessageAt != 0 && c.now <= lastMessageAt+TicksPerHeartbeat):
			c.queueOwnChange(membership.ChangeReinstate, membership.Member{ID: member.ID})
		case c.shouldDemote(member.ID):
			c.queueOwnChange(membership.ChangeDemote, membership.Member{ID: member.ID})
		}
	}
}
