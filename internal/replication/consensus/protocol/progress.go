package protocol

import "levee.example/levee/internal/replication/consensus/membership"

// IsApplying reports whether a Disk.Apply call is outstanding.
func (c *Core) IsApplying() bool { return c.writes.isApplying }

// GetReadIndex returns the index that the leader has confirmed for batch, or zero. It stays valid after the batch has timed out.
func (c *Core) GetReadIndex(batch *ReadBatch) uint64 { return batch.index }

// IsNeededForQuorum reports whether this member is a voter, and is connected to too few others to commit without it.
func (c *Core) IsNeededForQuorum() bool {
	voters, connectedCount := c.known.GetVoterIDs(), 0
	for _, id := range voters {
		if peer := c.peers[id]; id != c.id && peer != nil && peer.isConnected {
			connectedCount++
		}
	}
	return c.known.IsVoter(c.id) && !membership.IsMajority(connectedCount, len(voters))
}
