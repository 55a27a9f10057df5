package protocol

import (
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
)

// The predecessor of a restored cluster may still run, or start again, and dials the restored members that have its voters' URLs.
// They decide which of the two clusters is suspended. See journal/bugs/former-majority-after-restore.md.

const waitingForPredecessor = "the data directory was restored, but the cluster that lists this member still has a leader or a majority: " +
	"stop all its members and restart this one to start the restored cluster, or keep the directory and start this member with a new --data-dir to rejoin them"

// Precedence is a restored member's answer to the handshake of another cluster.
type Precedence int

const (
	// PrecedenceUnknown leaves the peer as it is.
	PrecedenceUnknown Precedence = iota
	// PrecedenceRestored suspends the peer.
	PrecedenceRestored
	// PrecedencePredecessor ends the peer's suspension, because this member is suspended.
	PrecedencePredecessor
)

// restoreState is used only in a cluster that has a RestoreID.
type restoreState struct {
	// isUnmodified is true while the log has every entry since the restore, and none holds a request.
	isUnmodified bool
	// previousClusterID is Identity.PreviousClusterID.
	previousClusterID uint64
	// The predecessor counts as serving from the tick predecessorServesFrom until predecessorServesUntil.
	predecessorServesFrom, predecessorServesUntil int64
	// isPredecessorConfirmed extends that period until the process ends.
	isPredecessorConfirmed bool
	// oldReleaseServesUntil replaces them for a predecessor of a release before 0.3.0, which cannot be suspended, and for one of unknown order.
	oldReleaseServesUntil int64
	// servingCallerIDs has the predecessor's members that have called with a leader since this member began to yield.
	// pendingCallerIDs has its other members, which this process or an earlier one may have suspended.
	servingCallerIDs, pendingCallerIDs []NodeID
}

// isUnmodifiedRestore returns the initial restoreState.isUnmodified. An entry that was deleted or is unreadable may have held a request.
func (d *Disk) isUnmodifiedRestore() bool {
	known := d.identity.Known
	if known.RestoreID == 0 || len(known.ReplacedClusterIDs) > 0 {
		return false
	}
	for index := known.BaseIndex + 1; index <= d.Log.GetLastIndex(); index++ {
		if entries, err := readEntries(d.Log, index, index+1, d.applyLimitBytes); err != nil || slices.ContainsFunc(entries, hasRequests) {
			return false
		}
	}
	return true
}

func (c *Core) isNewlyRestored() bool {
	return c.known.RestoreID != 0 && c.known.GetFinalClusterID() == 0
}

// isPredecessor reports whether peer belongs to a cluster from before this one's restore, and expects a voter in place of this member.
// It includes a cluster for which hasUnknownOrder is true.
func (c *Core) isPredecessor(peer Credentials) bool {
	if c.known.RestoreID == 0 || peer.ClusterID == 0 || peer.ClusterID == c.known.ClusterID || c.known.HasReplaced(peer.ClusterID) || c.isLaterCluster(peer) {
		return false
	}
	if len(peer.History.Voters) == 0 {
		// An earlier release names only the ID of its target. That of a founder is derived from its token and peer URLs.
		return peer.TargetID == c.id || peer.ClusterID == c.known.SourceClusterID
	}
	self, _ := c.known.GetMember(c.id)
	// A restore may have stored the default name.
	self.Name = c.Name
	return peer.History.findVoter(self).ID != 0 || c.isDialedAsVoter(peer)
}

// isLaterCluster reports whether the cluster of peer began after this one. The source of a backup and the cluster record override the clocks.
func (c *Core) isLaterCluster(peer Credentials) bool {
	if c.isNewlyRestored() || peer.ClusterID == c.known.SourceClusterID || c.hasUnknownOrder(peer) {
		return false
	}
	return peer.History.SourceClusterID == c.known.ClusterID ||
		(peer.ClusterID != c.restore.previousClusterID && peer.History.BranchTime >= c.known.FoundingTime)
}

// isRelatedCluster reports whether the cluster of the predecessor peer wrote this one's backup,
// was restored from a backup of the same cluster, or had this member until the restore.
func (c *Core) isRelatedCluster(peer Credentials) bool {
	sourceID := c.known.SourceClusterID
	return peer.ClusterID == sourceID || (sourceID != 0 && peer.History.SourceClusterID == sourceID) || peer.ClusterID == c.restore.previousClusterID
}

// hasUnknownOrder reports whether this cluster and that of peer both began before Format3, so that either may have replaced the other.
func (c *Core) hasUnknownOrder(peer Credentials) bool {
	return !c.isNewlyRestored() && c.known.FoundingTime == 0 && peer.History.BranchTime == 0
}

// isDialedAsVoter reports whether this process has the URL, or the name and the token, of the voter that peer has dialed.
// The name alone may come from a stale DNS record of an unrelated cluster.
func (c *Core) isDialedAsVoter(peer Credentials) bool {
	return peer.History.hasVoter(peer.TargetID) && (peer.HasTargetURL || (peer.HasTargetName && c.mayHaveTargetToken(peer)))
}

func (c *Core) mayHaveTargetToken(peer Credentials) bool {
	tokenHash := membership.HashToken(c.ClusterToken)
	return slices.ContainsFunc(peer.History.Voters, func(voter VoterSummary) bool {
		// A voter's token is unknown before Format3.
		mayHaveToken := voter.TokenHash == 0 || voter.TokenHash == tokenHash || peer.History.TokenHash == tokenHash
		return voter.ID == peer.TargetID && mayHaveToken
	})
}

// observePredecessor takes the handshake of a peer that belongs to another cluster.
func (c *Core) observePredecessor(peer Credentials) {
	if !c.isPredecessor(peer) {
		return
	}
	restore, deadline := &c.restore, c.now+rivalCallElectionTimeouts*c.ElectionTicks
	wasServing := c.now < restore.predecessorServesUntil
	// Otherwise the answer suspends the peer, so it completes no majority.
	isCounted := c.isNewlyRestored() || (restore.isUnmodified && (wasServing || peer.HasLeader))
	hasMajority := isCounted && peer.History.CanVote && c.confirmCallerMajority(peer)
	switch {
	case peer.HasLeader && (len(peer.History.Voters) == 0 || c.hasUnknownOrder(peer)):
		restore.oldReleaseServesUntil = deadline
	case !isCounted || (!peer.HasLeader && !hasMajority):
	case !wasServing:
		restore.predecessorServesFrom, restore.predecessorServesUntil = c.now, deadline
	default:
		restore.predecessorServesUntil = deadline
		// The stop outlasts a restart. Its delay lets every suspended member of the predecessor dial once more.
		// An unrelated cluster that dials another name may have a mistyped or obsolete URL.
		if hasMajority && !c.isNewlyRestored() && c.recovery.isVerified && c.now >= restore.predecessorServesFrom+c.ElectionTicks {
			isRelated := c.isRelatedCluster(peer)
			if peer.HasTargetName || isRelated {
				c.requestSecondClusterStop(peer.ClusterID)
			}
			if !peer.HasTargetName && (isRelated || c.mayHaveTargetToken(peer)) {
				restore.isPredecessorConfirmed = true
			}
		}
	}
	c.updatePendingCallers(peer)
	c.updateSuspension()
}

// updatePendingCallers takes the handshake of the predecessor peer. It omits the members whose peer URLs this cluster has taken.
func (c *Core) updatePendingCallers(peer Credentials) {
	if !c.yieldsToPredecessor() {
		c.restore.servingCallerIDs, c.restore.pendingCallerIDs = nil, nil
		return
	}
	if !peer.HasLeader {
		return
	}
	memberIDs := peer.History.MemberIDs
	if len(memberIDs) == 0 {
		// Release 0.1.0 presents none.
		memberIDs = slices.Concat(c.restore.servingCallerIDs, c.restore.pendingCallerIDs)
	}
	var servingIDs, pendingIDs []NodeID
	for _, id := range memberIDs {
		isRestored := slices.ContainsFunc(c.known.Members, func(member membership.Member) bool { return peer.History.findVoter(member).ID == id })
		if id == peer.NodeID || slices.Contains(c.restore.servingCallerIDs, id) {
			servingIDs = append(servingIDs, id)
		} else if id != peer.TargetID && !isRestored {
			pendingIDs = append(pendingIDs, id)
		}
	}
	c.restore.servingCallerIDs, c.restore.pendingCallerIDs = servingIDs, pendingIDs
}

// isExitDelayed reports whether this member outlives the ChangeStop for its predecessor, because only
// its answer ends the suspension of a pending caller. The stop is already stored, and the member is suspended.
func (c *Core) isExitDelayed() bool {
	isStoppedForPredecessor := c.known.RivalClusterID != 0 && c.known.RivalClusterID != c.known.ClusterID
	return isStoppedForPredecessor && c.restore.isUnmodified && len(c.restore.pendingCallerIDs) > 0
}

// isBlockedByPredecessor reports whether this member must neither found the restored cluster nor serve it.
func (c *Core) isBlockedByPredecessor() bool {
	return c.yieldsToPredecessor() || c.now < c.restore.oldReleaseServesUntil
}

func (c *Core) yieldsToPredecessor() bool {
	return (c.restore.isUnmodified || c.isNewlyRestored()) && (c.now < c.restore.predecessorServesUntil || c.restore.isPredecessorConfirmed || c.isExitDelayed())
}

// GetPrecedence returns the answer to a peer that AuthorizePeer has refused.
func (c *Core) GetPrecedence(peer Credentials) Precedence {
	switch {
	case !c.isPredecessor(peer) || c.isNewlyRestored() || c.hasUnknownOrder(peer):
		return PrecedenceUnknown
	case !c.recovery.isVerified && (c.yieldsToPredecessor() || c.HasRecordOfOtherCluster):
		// The directory may be a copy that lacks the requests, or that of an abandoned restore.
		return PrecedenceUnknown
	case !c.recovery.isVerified && c.leader == 0 && !c.isSoleVoter() && (peer.HasLeader || c.isOwnVoterWithFormerData(peer)):
		// An image of the whole machine may date from an abandoned restore. This member cannot serve alone,
		// and the peer's cluster serves, or runs in place of a voter that this member waits for.
		return PrecedenceUnknown
	case c.yieldsToPredecessor():
		return PrecedencePredecessor
	default:
		return PrecedenceRestored
	}
}

// MaySuspendPeer reports whether this member suspends peer once it has a leader. It must not exit, because peer may dial no other restored member.
func (c *Core) MaySuspendPeer(peer Credentials) bool {
	return c.isPredecessor(peer) && !c.isNewlyRestored() && !c.hasUnknownOrder(peer) && !c.yieldsToPredecessor() && !c.HasRecordOfOtherCluster
}

// isStopOfModifiedRestore reports whether a ChangeStop for rivalClusterID comes from a member that has not received the cluster's first request.
func (c *Core) isStopOfModifiedRestore(rivalClusterID uint64) bool {
	return c.known.RestoreID != 0 && rivalClusterID != c.known.ClusterID && !c.restore.isUnmodified
}
