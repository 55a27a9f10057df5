package protocol

import "math"

// The cluster from before a restore may still run, or start again, and dials the restored members that have its voters' URLs.
// Whichever of the two has a leader first keeps the other from serving. See journal/bug-former-majority-after-restore.md.

const waitingForPredecessor = "the data directory was restored, but the cluster that lists this member still has a leader: " +
	"stop all its members to start the restored cluster, or start this member with a new --data-dir to rejoin them"

// isPredecessor reports whether peer, which belongs to another cluster, has had this member as a voter since before a restore.
func (c *Core) isPredecessor(peer Credentials) bool {
	self, _ := c.known.GetMember(c.id)
	// A restore may have stored the default name.
	self.Name = c.Name
	return c.known.RestoreID != 0 && peer.ClusterID != 0 && peer.ClusterID != c.known.ClusterID && peer.History.findVoter(self).ID != 0 &&
		(c.isNewlyRestored() || peer.History.BranchTime < c.known.FoundingTime)
}

func (c *Core) isNewlyRestored() bool {
	return c.known.RestoreID != 0 && c.known.GetFinalClusterID() == 0
}

// observePredecessor ignores a starting peer once the restored cluster is founded, because its election may just have preceded its first dial.
func (c *Core) observePredecessor(peer Credentials) {
	switch {
	case !peer.HasLeader || !c.isPredecessor(peer):
	case c.isNewlyRestored():
		c.recovery.predecessorLeadsUntil = c.now + rivalCallElectionTimeouts*c.ElectionTicks
	case !peer.History.IsStarting:
		// The restore may be the mistake, so a later outage must not end the predecessor.
		c.recovery.predecessorLeadsUntil = math.MaxInt64
	}
}

func (c *Core) isBlockedByPredecessor() bool {
	return c.isNewlyRestored() && c.now < c.recovery.predecessorLeadsUntil
}

// HasReplacedCluster reports whether a peer that AuthorizePeer has refused must stop, because a forced recovery or a restore has replaced its cluster.
func (c *Core) HasReplacedCluster(peer Credentials) bool {
	return c.known.HasReplaced(peer.ClusterID) ||
		(c.isPredecessor(peer) && peer.History.hasVoter(peer.NodeID) && peer.History.IsStarting &&
			!c.isNewlyRestored() && c.leader != 0 && c.now >= c.recovery.predecessorLeadsUntil)
}
