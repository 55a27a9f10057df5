package protocol

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// A member is suspended while another cluster serves in place of its own; restored_cluster.go decides which. It keeps
// replicating and voting, and fails every request. A leader also adopts the suspension that a member reports in its status.

// suspensionCause is what a member has learned from handshakes with the other cluster.
type suspensionCause struct {
	// RestoredVoters has the IDs and peer URLs of the voters at which a restored cluster has answered with PrecedenceRestored.
	RestoredVoters         []membership.Member `json:",omitempty"`
	IsBlockedByPredecessor bool                `json:",omitempty"`
}

type suspensionState struct {
	// restoredVoters has no timeout, so a restart or a pause of the restored cluster does not end the suspension.
	restoredVoters []membership.Member
	// reason is empty unless the member is suspended.
	reason string
}

// GetSuspensionReason returns why the member must answer no client, with the remedy, or "".
func (c *Core) GetSuspensionReason() string { return c.suspension.reason }

// SetVoterRestored records whether the process at a listed peer URL of member id has answered with PrecedenceRestored.
func (c *Core) SetVoterRestored(id NodeID, isRestored bool) {
	voters := slices.DeleteFunc(slices.Clone(c.suspension.restoredVoters), func(voter membership.Member) bool { return voter.ID == id })
	if member, isListed := c.known.GetMember(id); isRestored && isListed {
		voters = append(voters, membership.Member{ID: id, PeerURLs: member.PeerURLs})
	}
	c.suspension.restoredVoters = voters
	c.updateSuspension()
}

func (c *Core) getSuspensionCause() suspensionCause {
	return suspensionCause{RestoredVoters: c.suspension.restoredVoters, IsBlockedByPredecessor: c.recovery.isVerified && c.isBlockedByPredecessor()}
}

// updateSuspension runs in every tick, and after every change of a suspensionCause.
func (c *Core) updateSuspension() {
	previous := c.suspension.reason
	switch c.suspension.reason = c.findSuspensionReason(); {
	case previous == "" && c.suspension.reason != "":
		c.Logger.Error("refusing all clients", "reason", c.suspension.reason)
		c.sendStatus()
	case previous != "" && c.suspension.reason == "":
		c.Logger.Info("accepting clients again, because no other cluster has precedence")
	}
}

func (c *Core) findSuspensionReason() string {
	if c.isExitDelayed() {
		return fmt.Sprintf("the data directory was restored, but cluster %x continues without it. This member exits once the members %v of that cluster, "+
			"which it may have suspended, have called with a leader. To rejoin that cluster, stop this member, keep the directory, and start it with a new --data-dir",
			c.known.RivalClusterID, c.restore.pendingCallerIDs)
	}
	reason := c.describeSuspension(c.getSuspensionCause())
	if c.leading == nil {
		return reason
	}
	for _, member := range c.cluster.Members {
		if process := &c.leading.getFollower(member.ID).process; reason == "" && c.now < process.suspendedUntil {
			reason = c.describeSuspension(process.suspensionCause)
		}
	}
	return reason
}

// describeSuspension ignores a voter that was removed or has moved, which a member with an old member list may still dial.
func (c *Core) describeSuspension(cause suspensionCause) string {
	if cause.IsBlockedByPredecessor {
		return waitingForPredecessor
	}
	for _, member := range c.known.Members {
		isRestored := slices.ContainsFunc(cause.RestoredVoters, func(voter membership.Member) bool {
			return voter.ID == member.ID && slices.Equal(voter.PeerURLs, member.PeerURLs)
		})
		if isRestored && member.IsVoter() {
			return fmt.Sprintf("a cluster that was restored from a backup has answered in place of the voter %s. "+
				"Each of the two clusters may have writes that the other lacks, so keep every data directory. "+
				"To continue with the restored data, stop this cluster's members. To continue with this member's data, stop the restored members, "+
				"and then start that voter with a new --data-dir or restart this cluster's members", c.known.DescribeMember(member.ID))
		}
	}
	return ""
}

// failSuspendedRequests runs at the start of Flush, so a suspended member sends no request and acknowledges none.
// A leader also drops the requests of the other members, as a lost connection would.
func (c *Core) failSuspendedRequests() {
	if c.suspension.reason == "" {
		return
	}
	err := fmt.Errorf("%w: %s", ErrNoLeader, c.suspension.reason)
	c.failBatches(ErrTimeout, func(*sentBatch) bool { return true })
	c.failUnsent(err, func(*Proposal) bool { return true })
	c.failReads(err)
	if leading := c.leading; leading != nil {
		leading.queue, leading.queueBytes, leading.reads.waiting, leading.reads.inRound = nil, 0, nil, nil
	}
}
