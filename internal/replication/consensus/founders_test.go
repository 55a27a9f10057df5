package consensus

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reinstallMachines deletes the witnesses and the cluster records.
func (c *testCluster) reinstallMachines(members ...*testMember) {
	c.rebootMachines(members...)
	for _, m := range members {
		m.stateDirectory = c.t.TempDir()
	}
}

// requireWaiting checks that the member still waits with the reason after it has waited for callers.
func (c *testCluster) requireWaiting(m *testMember, reason string) {
	c.t.Helper()
	c.waitForReason(m, reason)
	time.Sleep(2 * m.options.ElectionTimeout)
	c.waitForReason(m, reason)
	require.False(c.t, m.GetStatus().IsServing)
	require.NoError(c.t, m.GetError())
}

func (c *testCluster) addVoters(count int) {
	for range count {
		id := c.addMember(false).GetStatus().ID
		for _, m := range c.members {
			c.waitUntil("the member votes", func() bool { return getMember(m, id).ID == id && getMember(m, id).IsVoter() })
		}
	}
}

func listOnlySelf(o *Options) { o.InitialCluster = map[string][]string{o.Name: o.AdvertisePeerURLs} }

// forEachDamagedFounder passes run a stopped cluster with 3 requests that has grown from one voter to three.
// The founder has rebooted, and its disk is empty or from before the growth.
func forEachDamagedFounder(t *testing.T, run func(c *testCluster, founder *testMember)) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(1)
			founder := c.members[0]
			oldDisk := c.copyDisk(founder)
			c.addVoters(2)
			c.proposeRequests(founder, 3, 10)
			c.killMembers(c.members...)
			c.rebootMachines(founder)
			c.dropPendingConnections(founder)
			if founder.disk = oldDisk; isWiped {
				c.wipeDisk(founder)
			}
			run(c, founder)
		})
	}
}

func TestRebootedFounderWaitsForItsGrownCluster(t *testing.T) {
	t.Parallel()
	forEachDamagedFounder(t, func(c *testCluster, founder *testMember) {
		// The first start must not replace the record with what the old disk says.
		for range 2 {
			c.rebootMachines(founder)
			require.NoError(c.t, c.tryLaunch(founder, listOnlySelf))
			c.requireWaiting(founder, "the data directory is ")
		}
		c.startMembers(c.members[1:]...)
		c.waitUntilServing(founder)
		c.requireConverged(3)
	})
}

func TestGrownSecondClusterStopsAndTheFirstServes(t *testing.T) {
	t.Parallel()
	forEachDamagedFounder(t, func(c *testCluster, founder *testMember) {
		c.reinstallMachines(founder)
		second := newTestCluster(c.t)
		second.members, second.initial[founder.name] = []*testMember{founder}, []string{founder.url}
		second.startMembers(founder)
		second.addVoters(2)
		c.startMembers(c.members[1:]...)
		// A member that does not learn of the commit before the others stop is left without a quorum.
		var stopped []*testMember
		c.waitUntil("a majority of the second cluster stops", func() bool {
			stopped = slices.DeleteFunc(slices.Clone(second.members), func(m *testMember) bool { return m.GetError() == nil })
			return len(stopped) >= 2
		})
		second.requireStoppedAsSecondCluster(stopped...)

		c.rebootMachines(founder)
		c.wipeDisk(founder)
		second.killMembers(second.members...)
		c.startMembers(founder)
		c.requireConverged(3)
		// An entry of the second cluster would keep the founder from ever starting a unanimous election.
		require.LessOrEqual(c.t, founder.config.RecordedEntry.Term, founder.GetStatus().Term)
	})
}

func TestSeveralFoundersWaitForCallers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	first, second := c.newMember(), c.newMember()
	c.configure = func(o *Options) { o.HeartbeatInterval, o.ElectionTimeout = 2*time.Second, time.Hour }
	c.launchMembers(first, second)
	c.waitForReason(first, "in case a running cluster lists this member")
	c.waitForReason(second, "in case a running cluster lists this member")
}

func TestFoundersWaitForVotersThatTheirFlagsLack(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	founders, flags := c.members[:2], maps.Clone(c.initial)
	c.addVoters(1)
	c.rebootMachines(c.members...)
	c.initial = flags
	for _, m := range founders {
		c.wipeDisk(m)
	}
	c.launchMembers(founders...)
	c.requireWaiting(founders[0], "cluster of 3 voters")
}

func TestEmptyFounderRejoinsItsRestoredCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.restoreDisks(c.newMember(), c.newMember(), c.newMember())
	c.startMembers(c.members...)
	founder := c.members[0]
	c.reinstallMachines(founder)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, listOnlySelf, func(o *Options) { o.ElectionTimeout = testTimeout }))
	c.waitUntil("the founder has an identity", func() bool { return founder.GetStatus().ID != 0 })
	c.killMembers(founder)
	c.startMembers(founder)
	c.requireConverged(50)
}

func TestSoleVoterDiskOfAnEarlierClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	oldDisk := c.copyDisk(founder)
	c.restoreDisks(founder, c.newMember())
	c.startMembers(c.members...)
	c.rebootMachines(c.members...)
	founder.disk = oldDisk
	require.ErrorContains(t, c.tryLaunch(founder), "this member last ran in cluster")
}

func TestEmptyMemberWithAnotherTokenDoesNotJoin(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	m := c.members[2]
	c.reinstallMachines(m)
	c.wipeDisk(m)
	c.configure = func(o *Options) { o.InitialClusterToken = "staging" }
	c.launchMembers(m)
	c.requireWaiting(m, "another --initial-cluster-token")
	require.Nil(t, m.disk.identity)

	// `etcdctl member add` prints no token.
	c.killMembers(m)
	require.NoError(t, c.tryLaunch(m, func(o *Options) { o.InitialClusterState = ClusterStateExisting }))
	c.waitUntilServing(m)
}

func TestStateDirectoryDefaultsToTheUsersAndMustBeUsableIfSet(t *testing.T) {
	home, stateHome := t.TempDir(), t.TempDir()
	t.Setenv("HOME", home)
	for variable, expected := range map[string]string{"": filepath.Join(home, ".local/state/levee"), stateHome: filepath.Join(stateHome, "levee")} {
		t.Setenv("XDG_STATE_HOME", variable)
		actual, err := createStateDirectory("")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	c := newTestCluster(t)
	m := c.newMember()
	require.ErrorContains(t, c.tryLaunch(m, func(o *Options) { o.StateDirectory = os.DevNull + "/state" }), "--state-directory")
	require.ErrorContains(t, c.tryLaunch(m, func(o *Options) { o.DataDirectory = filepath.Dir(m.stateDirectory) }), "must be outside --data-dir")
}
