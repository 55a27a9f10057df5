package protocol

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// DeclareLost lets the voters that poll this member hold a unanimous election without lostIDs, until WithdrawLostVoters.
// The caller then removes those members. If a remaining voter has an old disk, the writes that only lostIDs still have are lost.
func (c *Core) DeclareLost(lostIDs []NodeID) error {
	voterIDs := c.known.GetVoterIDs()
	remainingIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id NodeID) bool { return slices.Contains(lostIDs, id) })
	for _, id := range lostIDs {
		if !c.known.IsVoter(id) {
			return fmt.Errorf("%w: no voter has the ID %s", membership.ErrMemberNotFound, id)
		}
		if peer := c.peers[id]; id == c.id || (peer != nil && peer.isConnected) {
			return fmt.Errorf("member %s is running and connected", c.known.DescribeMember(id))
		}
	}
	switch {
	case c.known.GetFinalClusterID() == 0 || c.known.GetFormat() < version.Format4:
		return fmt.Errorf("the cluster has not reached format version %d; see --trust-disk", version.Format4)
	case !c.known.IsVoter(c.id):
		return fmt.Errorf("member %s is not a voter; use the endpoint of one", c.known.DescribeMember(c.id))
	case c.isDamaged() || c.applied.Index < c.startCommit.Index:
		// Such a member also lacks the users and roles that authorize the request.
		return fmt.Errorf("member %s has lost data, or is replaying its log; use the endpoint of another voter", c.known.DescribeMember(c.id))
	case !membership.IsMajority(len(remainingIDs), len(voterIDs)):
		return fmt.Errorf("%d of %d voters would remain, and a majority is needed; see --force-new-cluster", len(remainingIDs), len(voterIDs))
	case c.recovery.lostIDs != nil:
		return fmt.Errorf("another request is declaring %s lost", c.describeMembers(c.recovery.lostIDs))
	}
	c.Logger.Warn("the operator has declared voters lost", "voters", c.describeMembers(lostIDs))
	c.recovery.lostIDs = lostIDs
	return nil
}

// WithdrawLostVoters ends the effect of DeclareLost on later polls.
func (c *Core) WithdrawLostVoters() { c.recovery.lostIDs = nil }
