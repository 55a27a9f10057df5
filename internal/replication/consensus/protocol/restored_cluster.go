package protocol

// The cluster from before a restore may still run, and dials the restored members that have its voters' URLs.
// They then found no cluster. See journal/bug-former-majority-after-restore.md.

const waitingForPredecessor = "the data directory was restored, but the cluster that lists this member still has a leader: " +
	"stop all its members to start the restored cluster, or start this member with a new --data-dir to rejoin them"

func (c *Core) isNewlyRestored() bool {
	return c.known.RestoreID != 0 && c.known.GetFinalClusterID() == 0
}

// observePredecessor takes the handshake of a peer that belongs to another cluster.
func (c *Core) observePredecessor(peer Credentials) {
	self, _ := c.known.GetMember(c.id)
	// A restore may have stored the default name.
	self.Name = c.Name
	if peer.HasLeader && peer.History.findVoter(self).ID != 0 {
		c.recovery.predecessorLeadsUntil = c.now + rivalCallElectionTimeouts*c.ElectionTicks
	}
}

func (c *Core) isBlockedByPredecessor() bool {
	return c.isNewlyRestored() && c.now < c.recovery.predecessorLeadsUntil
}
