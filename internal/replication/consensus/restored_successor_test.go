package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberOfAnAbandonedRestoreSuspendsOnlyItselfBesideARestoredCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.restoreDisks(c.newMember(), c.newMember(), c.newMember())
	c.startMembers(c.members...)
	c.replacesClusterID = c.members[0].GetStatus().ClusterID
	c.killMembers(c.members...)
	currentDisks := []*testDisk{c.members[0].disk, c.members[1].disk, c.members[2].disk}
	c.startRestoredMembers(c.members...)
	reverted, abandonedID := c.members[2], c.members[2].GetStatus().ClusterID
	abandonedDisk := reverted.disk
	c.killMembers(c.members...)
	for i, m := range c.members {
		m.disk = currentDisks[i]
	}
	c.restartInPlaceOf(abandonedID, c.members...)
	for _, m := range c.members {
		c.waitUntil("the replacement is applied", func() bool { return m.view.Load().known.HasPredecessor(abandonedID) })
	}

	c.killMembers(reverted)
	reverted.disk = abandonedDisk
	outputOffset := len(reverted.output.String())
	c.launchMembers(reverted)
	c.waitForStoredSuspension(reverted)
	c.waitForClusterMismatch(reverted, outputOffset)
	c.killMembers(reverted)
	for _, m := range c.members[:2] {
		require.NoError(t, m.CheckServable())
	}
	c.proposeRequests(c.members[0], 1, 10)
}
