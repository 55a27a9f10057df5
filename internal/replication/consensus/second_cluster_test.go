package consensus

import (
	"fmt"
	"os"
	"path/filepath"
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

// requireStoppedAsSecondCluster waits until each member stops by itself, and checks that it refuses the next start.
func (c *testCluster) requireStoppedAsSecondCluster(members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		c.waitUntil(m.name+" stops", func() bool { return m.GetError() != nil })
		require.ErrorContains(c.t, m.GetError(), "its data is left in place")
		c.killMembers(m)
		require.ErrorContains(c.t, c.tryLaunch(m), "its data is left in place")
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
			c.reinstallMachines(founder)
			c.dropPendingConnections(founder)
			if founder.disk = oldDisk; isWiped {
				c.wipeDisk(founder)
			}
			require.NoError(t, c.tryLaunch(founder, func(o *Options) { o.InitialCluster = map[string][]string{founder.name: {founder.url}} }))
			c.proposeRequests(founder, 50, 10)

			c.startMembers(c.members[1:]...)
			c.requireStoppedAsSecondCluster(founder)
			c.requireConverged(3)
			c.killMembers(c.members...)

			// The operator keeps the founder's data. Members of the replaced cluster cannot stop it.
			require.NoError(t, c.tryLaunch(founder, setForceFlag))
			c.launchMembers(c.members[1:]...)
			c.requireStoppedAsSecondCluster(c.members[1:]...)
			c.requireConverged(50)
		})
	}
}

func TestSoleVoterWithoutItsVolumeFoundsNoCluster(t *testing.T) {
	t.Parallel()
	// A symbolic link stands for the mount point, and /dev for any other file system. The test disk is in memory.
	mountPoint := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Symlink("/dev", mountPoint))
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.DataDirectory = mountPoint }
	m := c.startFounders(1).members[0]
	c.proposeRequests(m, 3, 10)

	c.rebootMachines(m)
	volume := m.disk
	c.wipeDisk(m)
	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	// A service manager repeats the start.
	for range 2 {
		c.launchMembers(m)
		c.waitUntil("the member stops or serves", func() bool { return m.GetError() != nil || m.GetStatus().IsServing })
		require.ErrorContains(t, m.GetError(), "mount its volume")
		c.killMembers(m)
	}
	m.disk = volume
	c.startMembers(m)
	c.requireConverged(3)
}
