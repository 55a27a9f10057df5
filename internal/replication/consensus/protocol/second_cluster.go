package protocol

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// Founders that have lost their whole machines can start a second cluster, and it can grow. The real cluster dials only the
// founders, whose exit might leave a quorum. So they commit an entry that stops every member. See journal/bug-grown-second-cluster.md.

// secondClusterStopTicks lets the leader tell the others that the entry has committed.
const secondClusterStopTicks = 2 * TicksPerHeartbeat

// isSecondClusterOf reports whether peer, which has another cluster ID or another history, votes in an older cluster that this member votes in too.
func (c *Core) isSecondClusterOf(peer Credentials) bool {
	self, _ := c.known.GetMember(c.id)
	switch {
	case !c.enforcesRule(ruleSecondCluster) || peer.ClusterID == 0 || c.known.GetFormat() < version.Format3:
		return false
	case !peer.History.IsVoter || peer.History.BranchTime >= c.known.BranchTime:
		return false
	case peer.ClusterID == c.known.ClusterID:
		// A sole voter stops itself.
		return len(peer.History.VoterHashes) > 1 && slices.Contains(peer.History.MemberIDs, c.id)
	}
	// A restore, --force-new-cluster and another token show that the operator has replaced the older cluster.
	isDeliberate := c.known.RestoreID != 0 || len(c.known.ReplacedClusterIDs) > 0 || c.known.LacksFounders(c.ClusterToken) ||
		!membership.MatchesToken(peer.History.TokenHash, c.ClusterToken)
	return !isDeliberate && self.IsFounder(c.ClusterToken) && slices.Contains(peer.History.VoterHashes, self.HashNameAndPeerURLs())
}

// requestSecondClusterStop runs at each handshake of the older cluster, which repeats a request that has failed.
func (c *Core) requestSecondClusterStop(rivalClusterID uint64) {
	isRequested := slices.ContainsFunc(c.changes, func(call *ChangeCall) bool { return call.change.Kind == membership.ChangeStop })
	if !isRequested && c.known.RivalClusterID == 0 {
		c.RequestChange(membership.Change{Kind: membership.ChangeStop, Format: version.Format3, RivalClusterID: rivalClusterID})
	}
}

func (c *Core) tickSecondClusterStop() {
	if c.known.RivalClusterID == 0 {
		return
	}
	if c.recovery.stoppingTicks++; c.recovery.stoppingTicks > secondClusterStopTicks {
		c.setFatalError(&SecondClusterError{RivalClusterID: c.known.RivalClusterID})
	}
}
