package protocol

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/identity"
)

// Founders that have lost their whole machines can start a second cluster, and it can grow. The real cluster dials only the
// founders, whose exit might leave a quorum. So they commit an entry that stops every member. See journal/bugs/grown-second-cluster.md.

// secondClusterStopTicks lets the leader tell the others that the entry has committed.
const secondClusterStopTicks = 2 * TicksPerHeartbeat

type secondClusterState struct {
	// callers has the voters whose cluster is older than this one, and expects this member.
	callers identity.CallerTracker
	// stoppingTicks counts the ticks since a membership.ChangeStop was applied.
	stoppingTicks int64
}

func newSecondClusterState(config *Config) secondClusterState {
	return secondClusterState{callers: identity.NewCallerTracker(handshakeLifetimeElectionTimeouts * config.ElectionTicks)}
}

// confirmSecondCluster records the handshake of peer, and reports whether this cluster is a second one beside a running majority of
// the peer's. A minority may be left over from an abandoned cluster, and must not stop its successor.
func (c *Core) confirmSecondCluster(peer Credentials) bool {
	return c.isSecondClusterOf(peer) && c.confirmRunningMajority(peer)
}

// confirmOlderCluster reports whether this sole voter must stop for peer. A cluster without a FoundingTime
// may be one that release 0.1.0 has forced, which left no trace of that. A minority of the replaced cluster must not stop it.
func (c *Core) confirmOlderCluster(peer Credentials) bool {
	mayBeForced := c.known.GetFinalClusterID() != 0 && c.known.FoundingTime == 0
	return c.isOlderCluster(peer) && (!mayBeForced || c.confirmRunningMajority(peer))
}

// confirmRunningMajority records the handshake of peer, and reports whether its cluster has a leader or a majority of recent callers.
func (c *Core) confirmRunningMajority(peer Credentials) bool {
	return c.secondCluster.callers.ConfirmServingCluster(identity.Caller{
		NodeID: peer.NodeID, ClusterID: peer.ClusterID, HasLeader: peer.HasLeader,
		CanVote: peer.History.HasVoter(peer.NodeID) && !c.isOwnVoterWithFormerData(peer), VoterCount: len(peer.History.Voters),
	}, c.now)
}

// isOwnVoterWithFormerData reports whether peer, which belongs to another cluster, has the name and peer URLs of a voter of this one.
func (c *Core) isOwnVoterWithFormerData(peer Credentials) bool {
	return slices.ContainsFunc(c.known.Members, func(member membership.Member) bool {
		return member.IsVoter() && peer.History.findVoter(member).ID == peer.NodeID
	})
}

// isSecondClusterOf reports whether peer, which has another cluster ID or another history, votes in an older cluster that this member votes in too.
func (c *Core) isSecondClusterOf(peer Credentials) bool {
	self, _ := c.known.GetMember(c.id)
	switch {
	case !c.enforcesRule(ruleSecondCluster) || peer.ClusterID == 0 || c.known.GetFormat() < version.Format3:
		return false
	case !peer.History.HasVoter(peer.NodeID) || peer.History.BranchTime >= c.known.BranchTime:
		return false
	case peer.ClusterID == c.known.ClusterID:
		// A sole voter stops itself.
		return len(peer.History.Voters) > 1 && slices.Contains(peer.History.MemberIDs, c.id)
	}
	// A restore, --force-new-cluster and another token show that the operator has replaced the older cluster.
	// The ID of a founder is derived from its token.
	expected, tokenHash := peer.History.findVoter(self), membership.HashToken(c.ClusterToken)
	hasSameToken := expected.ID == c.id || expected.TokenHash == tokenHash || peer.History.TokenHash == tokenHash
	isDeliberate := c.known.RestoreID != 0 || len(c.known.ReplacedClusterIDs) > 0 || c.known.LacksFounders(c.ClusterToken) || !hasSameToken
	return !isDeliberate && self.IsFounder(c.ClusterToken) && expected.ID != 0
}

// requestSecondClusterStop runs at each handshake of the older cluster, which repeats a request that has failed.
func (c *Core) requestSecondClusterStop(olderClusterID uint64) {
	isRequested := slices.ContainsFunc(c.changes, func(call *ChangeCall) bool { return call.change.Kind == membership.ChangeStop })
	if !isRequested && c.known.OlderClusterID == 0 {
		c.RequestChange(membership.Change{Kind: membership.ChangeStop, Format: version.Format3, OlderClusterID: olderClusterID})
	}
}

func (c *Core) tickSecondClusterStop() {
	if c.known.OlderClusterID == 0 {
		return
	}
	if c.secondCluster.stoppingTicks++; c.secondCluster.stoppingTicks > secondClusterStopTicks {
		c.setFatalError(&SecondClusterError{OlderClusterID: c.known.OlderClusterID})
	}
}
