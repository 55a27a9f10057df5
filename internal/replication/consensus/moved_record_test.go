package consensus

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func changePeerURL(o *Options) { o.AdvertisePeerURLs = []string{"http://127.0.0.1:1"} }

func TestDamagedFounderWaitsUnderAnotherNameOrPeerURL(t *testing.T) {
	t.Parallel()
	forEachDamagedFounder(t, func(c *testCluster, founder *testMember) {
		for _, change := range []func(*Options){changePeerURL, func(o *Options) { o.Name = "renamed" }} {
			c.rebootMachines(founder)
			require.NoError(c.t, c.tryLaunch(founder, change, listOnlySelf))
			c.requireWaiting(founder, "the data directory is ")
		}
	})
}

func TestRecordOfAFormerNameDoesNotHideLaterVoters(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	founder := c.newMember()
	useFormerName := func(o *Options) { o.Name = "former" }
	require.NoError(t, c.tryLaunch(founder, useFormerName, listOnlySelf))
	c.waitUntilServing(founder)
	c.killMembers(founder)
	c.startMembers(founder)
	c.addVoters(1)
	c.rebootMachines(c.members...)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, useFormerName, listOnlySelf))
	c.requireWaiting(founder, "cluster of 2 voters")

	// Another data path as well makes it another member.
	c.killMembers(founder)
	require.NoError(t, c.tryLaunch(founder, changePeerURL, listOnlySelf, func(o *Options) { o.DataDirectory = t.TempDir() }))
	c.waitUntilServing(founder)
}

func TestClusterOfTheSameSizeIsFoundedAgainAtOtherPeerURLs(t *testing.T) {
	t.Parallel()
	former, c := newTestCluster(t).startFounders(2), newTestCluster(t)
	former.killMembers(former.members...)
	for _, m := range former.members {
		c.newMember().stateDirectory = m.stateDirectory
	}
	c.startMembers(c.members...)
}

func TestMistakenStartInAnotherClustersDirectoryKeepsTheRecord(t *testing.T) {
	t.Parallel()
	for _, isAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdmitted=", isAdmitted), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			m := c.members[0]
			formerDisk := m.disk
			c.killMembers(c.members...)
			c.restoreAsOnlyMembers(m)
			c.startMembers(m)
			c.killMembers(m)
			ownDisk := m.disk
			m.disk = formerDisk
			if c.launchMembers(m); isAdmitted {
				c.launchMembers(c.members[1:]...)
				c.waitUntilServing(m)
			}
			c.killMembers(c.members...)
			m.disk = ownDisk
			if isAdmitted {
				require.ErrorContains(t, c.tryLaunch(m), "this member last ran in cluster")
				return
			}
			c.startMembers(m)
			c.requireConverged(50)
		})
	}
}

func TestRestoredDirectoryReplacesTheRecordOnlyOnceItsClusterIsFounded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	m := c.members[0]
	c.killMembers(c.members...)
	c.dropPendingConnections(m)
	c.restoreAsOnlyMembers(m)
	restoredDisk := m.disk
	require.NoError(t, c.tryLaunch(m, func(o *Options) { o.ElectionTimeout = testTimeout }))
	c.killMembers(m)
	c.wipeDisk(m)
	c.launchMembers(m)
	c.requireWaiting(m, "cluster of 3 voters")
	c.killMembers(m)
	m.disk = restoredDisk
	c.startMembers(m)
}

func TestContainersWithOneNameAndDataPathKeepSeparateRecords(t *testing.T) {
	t.Parallel()
	first, second := newTestCluster(t).startFounders(2), newTestCluster(t)
	m := second.newMember()
	m.witnesses = first.members[0].witnesses
	second.startMembers(m)

	// As at the upgrade from a release without records.
	paths := m.recorder.paths
	first.killMembers(first.members...)
	second.killMembers(m)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	second.startMembers(m)
	require.Equal(t, 1, countRecordedVoters(paths[1]))
}

func TestRenamedMemberRefusesTheDiskOfAnEarlierCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	oldDisk := c.copyDisk(founder)
	c.restoreDisks(founder, c.newMember())
	c.startMembers(c.members...)
	c.rebootMachines(c.members...)
	founder.disk = oldDisk
	require.ErrorContains(t, c.tryLaunch(founder, func(o *Options) { o.Name = "renamed" }, listOnlySelf), "this member last ran in cluster")
}
