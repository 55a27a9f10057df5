package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVoterWithTheDirectoryOfAnAbandonedClusterStopsOnlyItself(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	c.killMembers(c.members...)
	m := c.members[2]
	formerDisk := m.disk
	for _, member := range c.members {
		c.wipeDisk(member)
	}
	c.startMembers(c.members...)
	c.killMembers(m)
	currentDisk := m.disk
	m.disk = formerDisk
	c.launchMembers(m)
	c.waitUntil("a member stops", func() bool { return m.GetError() != nil || c.members[0].GetError() != nil })
	require.ErrorContains(t, m.GetError(), "expects one of its own at this address")
	c.killMembers(m)
	m.disk = currentDisk
	c.startMembers(m)
	c.proposeRequests(m, 3, 10)
	c.requireConverged(3)
}

func TestFounderKeepsItsTokenAfterARestoreWithAnother(t *testing.T) {
	t.Parallel()
	setToken := func(o *Options) { o.InitialClusterToken = "production" }
	// Rebooted voters have no leader without the founder.
	for _, areOthersRebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("areOthersRebooted=", areOthersRebooted), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			c.restoreDisks(c.newMember(), c.newMember(), c.newMember())
			c.startMembers(c.members...)
			founder, others := c.members[0], c.members[1:]
			c.killMembers(founder)
			// The new client URL shows that the founder has published its attributes.
			require.NoError(t, c.tryLaunch(founder, setToken, func(o *Options) { o.AdvertiseClientURLs = []string{"http://new.invalid:1"} }))
			for _, m := range others {
				c.waitUntil("the attributes are published", func() bool {
					return slices.Equal(getMember(m, founder.GetStatus().ID).ClientURLs, []string{"http://new.invalid:1"})
				})
			}
			c.killMembers(c.members...)
			if areOthersRebooted {
				c.rebootMachines(others...)
			}
			c.reinstallMachines(founder)
			c.wipeDisk(founder)
			c.dropPendingConnections(founder)
			require.NoError(t, c.tryLaunch(founder, listOnlySelf, setToken))
			c.waitUntilServing(founder)
			c.launchMembers(others...)
			c.requireStoppedAsSecondCluster(founder)

			c.wipeDisk(founder)
			require.NoError(t, c.tryLaunch(founder, setToken))
			c.waitUntilServing(c.members...)
			c.requireConverged(50)
		})
	}
}
