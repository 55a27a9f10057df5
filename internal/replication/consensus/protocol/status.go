package protocol

import (
	"fmt"
	"strings"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// Status describes a member at one instant.
type Status struct {
	ID, Leader                           NodeID
	ClusterID, Term                      uint64
	CommitIndex, AppliedIndex, LastIndex uint64
	IsLeader, IsLearner                  bool
	// IsVerified is false while the member recovers from a possibly old or empty disk.
	IsVerified bool
	IsServing  bool
	// HasAppliedTerm is true if the member has applied an entry of Term, and so all that earlier leaders have committed.
	HasAppliedTerm bool
	// IsDamaged is true while the member is known to have lost data.
	IsDamaged bool
	// WaitingReason is empty if the member serves and has a leader. Otherwise it
	// says for whom the member waits, and what the operator can do.
	WaitingReason        string
	PendingProposalCount int
	// Lags has an element for each other member. It is updated a few times per second.
	Lags []MemberLag
}

// GetID returns the member's node ID.
func (c *Core) GetID() NodeID { return c.id }

// GetLeadership returns the leader, or zero, and the current term.
func (c *Core) GetLeadership() (leader NodeID, term uint64) { return c.leader, c.term }

// GetKnownCluster returns the newest cluster state that the member knows. Its Index identifies it.
func (c *Core) GetKnownCluster() membership.State { return c.known }

// GetAppliedIndex returns the last entry whose Apply call has returned.
func (c *Core) GetAppliedIndex() uint64 { return c.applied.Index }

// IsServing reports whether the member may answer clients.
func (c *Core) IsServing() bool {
	self, _ := c.known.GetMember(c.id)
	return c.recovery.isVerified && c.cluster.GetFinalClusterID() != 0 && self.HasStarted && c.applied.Index >= c.startCommit.Index &&
		c.cluster.GetFormat() >= version.MinPeerFormat
}

// GetStatus returns the current Status.
func (c *Core) GetStatus() Status {
	self, _ := c.known.GetMember(c.id)
	return Status{
		ID: c.id, Leader: c.leader, ClusterID: c.known.ClusterID, Term: c.term,
		CommitIndex: c.commit, AppliedIndex: c.applied.Index, LastIndex: c.lastEntry.Index,
		IsLeader: c.leading != nil, IsLearner: self.IsLearner, HasAppliedTerm: c.applied.Term == c.term,
		IsVerified: c.recovery.isVerified, IsServing: c.IsServing(), IsDamaged: c.isDamaged(), WaitingReason: c.getWaitingReason(),
		PendingProposalCount: c.proposals.pendingCount, Lags: c.retention.lags,
	}
}

func (c *Core) getWaitingReason() string {
	reason := c.findWaitingReason()
	if c.ForceNewCluster && strings.Contains(reason, "--force-new-cluster") {
		reason += ". " + forceFlagAdvice
	}
	return reason
}

func (c *Core) findWaitingReason() string {
	switch {
	case c.known.IsRemoved(c.id):
		return "this member was removed from the cluster: add it again, and start it with a new --data-dir"
	case c.suspension.reason != "":
		return c.suspension.reason
	case c.IsServing() && (c.isCommitBlockedByFullDisks() || c.retention.isCommitBlocked):
		return "no write can commit, because the voters that run and have disk space are no majority: start the missing voters, or free space on the full disks"
	case c.leader != 0 && c.IsServing():
		return ""
	case c.leader != 0 && c.known.GetFinalClusterID() != 0 && c.known.GetFormat() < version.MinPeerFormat:
		return fmt.Sprintf("the cluster has format version %d, and this member serves from version %d: upgrade the members that run a release before 0.5.0",
			c.known.GetFormat(), version.MinPeerFormat)
	case c.leader != 0:
		return fmt.Sprintf("catching up with the leader %s: applied index %d", c.known.DescribeMember(c.leader), c.applied.Index)
	case c.applied.Index < c.startCommit.Index:
		return fmt.Sprintf("replaying the log: applied index %d of %d", c.applied.Index, c.startCommit.Index)
	case c.recovery.pollOutcome != "" && c.canCampaign():
		return c.recovery.pollOutcome
	case c.isDamaged() && c.known.ClusterID != 0:
		return fmt.Sprintf("the data directory is empty or old; waiting for a leader among the voters %s. "+
			"If most of them lost their data, restart the one with the newest log with --force-new-cluster, or restore a backup",
			c.describeMembers(c.known.GetVoterIDs()))
	case c.isSoleVoter() && isOlder(c.lastEntry, c.getCommittedEntry()):
		return "the data directory is old, because the log of the only voter lacks a committed membership change. " +
			"Restart the member with the newest log, which may be a learner, with --force-new-cluster, or restore a backup"
	default:
		return "waiting for a leader among the voters " + c.describeMembers(c.known.GetVoterIDs())
	}
}

// GetUptimeTicks returns the number of ticks since the start.
func (c *Core) GetUptimeTicks() int64 { return c.now }
