package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A second process has a running member's name and peer URL, and listens on another machine.
func TestSecondProcessOfARunningMemberIsRefused(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			c.configure = func(o *Options) { o.ElectionTimeout = 3 * DefaultElectionTimeout }
			leader, followers := c.startFounders(3).getRoles()
			original, second := followers[0], c.newMember()
			if second.name = original.name; isCopy {
				second.disk = c.copyDisk(original)
			}
			term, stop := leader.GetStatus().Term, c.startWriters(100, original)
			c.waitForMoreWrites(original, 10)
			require.NoError(t, c.tryLaunch(second, func(o *Options) { o.AdvertisePeerURLs = []string{original.url} }))
			c.waitForReason(second, "another process of member")
			c.waitForMoreWrites(original, 2000)
			require.False(t, second.GetStatus().IsServing)
			c.killMembers(second)
			c.requireConverged(stop())
			require.Equal(t, term, leader.GetStatus().Term)
		})
	}
}

// dropPendingConnections closes the connections that have reached the reserved port of a stopped member.
func (c *testCluster) dropPendingConnections(m *testMember) {
	require.NoError(c.t, m.socket.SetDeadline(time.Now().Add(time.Second)))
	for connection, err := m.socket.Accept(); err == nil; connection, err = m.socket.Accept() {
		require.NoError(c.t, connection.Close())
	}
}

func TestSecondClusterStopsWhenItsFormerPeersReturn(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(1)
			founder := c.members[0]
			oldDisk := c.copyDisk(founder)
			for range 2 {
				id := c.addMember(false).GetStatus().ID
				c.waitUntil("the member votes", func() bool { return getMember(founder, id).IsVoter() })
			}
			c.proposeRequests(founder, 3, 10)
			c.killMembers(c.members...)
			c.rebootMachines(founder)
			c.dropPendingConnections(founder)
			if founder.disk = oldDisk; isWiped {
				c.wipeDisk(founder)
			}
			require.NoError(t, c.tryLaunch(founder, func(o *Options) { o.InitialCluster = map[string][]string{founder.name: {founder.url}} }))
			c.proposeRequests(founder, 50, 10)

			c.startMembers(c.members[1:]...)
			c.waitUntil("the founder stops", func() bool { return founder.GetError() != nil })
			require.ErrorContains(t, founder.GetError(), "its data is left in place")
			c.killMembers(founder)
			c.requireConverged(3)
			c.killMembers(c.members...)
			require.ErrorContains(t, c.tryLaunch(founder), "its data is left in place")

			// The operator keeps the founder's data. Members of the replaced cluster cannot stop it.
			require.NoError(t, c.tryLaunch(founder, func(o *Options) { o.ForceNewCluster = true }))
			c.startMembers(c.members[1:]...)
			c.proposeRequests(c.members[1], 1, 10)
			c.killMembers(c.members[1:]...)
			c.requireConverged(50)
		})
	}
}

func TestForceNewClusterHasNoEffectUnderALeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.ElectionTimeout = 3 * DefaultElectionTimeout }
	leader, followers := c.startFounders(3).getRoles()
	c.killMembers(followers[0])
	require.NoError(t, c.tryLaunch(followers[0], func(o *Options) { o.ForceNewCluster = true }))
	c.proposeRequests(leader, 1, 10)
	c.requireConverged(1)
	require.Contains(t, followers[0].output.String(), "stop all members first")
}

func TestForceNewClusterHasNoEffectAfterARestore(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.ForceNewCluster = true }
	c.restoreDisks(c.newMember(), c.newMember())
	for range 2 {
		c.startMembers(c.members...)
		require.Len(t, c.members[0].GetMembers(), 2)
		c.killMembers(c.members...)
	}
}
