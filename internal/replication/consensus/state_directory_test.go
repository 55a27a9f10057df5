package consensus

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func useDefaultStateDirectory(o *Options) { o.StateDirectory = "" }

// requireDamagedFounderWaits reboots the founder of a cluster without requests with oldDisk and with an empty disk, and then lets it rejoin.
func (c *testCluster) requireDamagedFounderWaits(oldDisk *testDisk, reason string) {
	founder := c.members[0]
	c.rebootMachines(c.members...)
	c.dropPendingConnections(founder)
	c.wipeDisk(founder)
	// No start may erase the reason to wait at the next one.
	for _, disk := range []*testDisk{oldDisk, oldDisk, founder.disk} {
		c.rebootMachines(founder)
		founder.disk = disk
		require.NoError(c.t, c.tryLaunch(founder, listOnlySelf))
		c.requireWaiting(founder, reason)
	}
	c.startMembers(c.members[1:]...)
	c.waitUntilServing(founder)
	c.requireConverged(0)
}

func TestRebootedFounderWithoutAStateDirectoryWaitsForItsGrownCluster(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", os.DevNull)
	c := newTestCluster(t).startFounders(1)
	oldDisk := c.copyDisk(c.members[0])
	c.addVoters(2)
	// As after an upgrade from a release without cluster records.
	c.killMembers(c.members...)
	c.configure = useDefaultStateDirectory
	c.startMembers(c.members...)
	c.requireDamagedFounderWaits(oldDisk, "the default --state-directory is unusable")
	c.addVoters(1)
}

func TestSoleVoterWithoutAStateDirectorySurvivesRebootsAndAddsNoVoter(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", os.DevNull)
	c := newTestCluster(t).startFounders(1)
	voter := c.members[0]
	c.killMembers(voter)
	c.configure = useDefaultStateDirectory
	c.startMembers(voter)
	for range 2 {
		c.rebootMachines(voter)
		c.startMembers(voter)
	}
	_, err := voter.AddMember(c.newContext(), []string{"http://127.0.0.1:1"}, false)
	require.ErrorContains(t, err, "--state-directory")
	learner := c.addMember(true)
	require.ErrorContains(t, learner.PromoteMember(c.newContext(), learner.GetStatus().ID), "--state-directory")

	c.killMembers(voter)
	c.configure = func(*Options) {}
	c.startMembers(voter)
	// The learner has reconnected, and can forward the addition.
	c.proposeRequests(learner, 1, 10)
	c.requireConverged(1)
	oldDisk := c.copyDisk(voter)
	c.addVoters(1)
	c.rebootMachines(c.members...)
	c.dropPendingConnections(voter)
	voter.disk = oldDisk
	require.NoError(t, c.tryLaunch(voter, useDefaultStateDirectory))
	c.requireWaiting(voter, "--state-directory")
}

func TestRebootedFounderWaitsAfterAFailedRecordWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	oldDisk, path := c.copyDisk(founder), founder.recorder.paths[1]
	// A directory at the path of the temporary file fails each write.
	require.NoError(t, os.MkdirAll(path+".tmp/child", 0o700))
	c.addVoters(2)
	c.killMembers(founder)
	require.NoError(t, os.RemoveAll(path+".tmp"))
	c.requireDamagedFounderWaits(oldDisk, fmt.Sprintf("delete %q", path+".stale"))
	require.NoFileExists(t, path+".stale")
}

func TestSoleVoterAddsNoVoterWhileItCanCreateNoFileInItsStateDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder, learner := c.members[0], c.addMember(true)
	markerPath := founder.recorder.staleMarkerPath
	// A file at the path of the directory fails every write, as a read-only file system does.
	require.NoError(t, os.Rename(founder.stateDirectory, founder.stateDirectory+".moved"))
	require.NoError(t, os.WriteFile(founder.stateDirectory, nil, 0o600))
	_, err := founder.AddMember(c.newContext(), []string{"http://127.0.0.1:1"}, false)
	require.ErrorContains(t, err, "cannot write to its --state-directory")
	c.waitUntil("the promotion is refused for the state directory", func() bool {
		err := founder.PromoteMember(c.newContext(), learner.GetStatus().ID)
		return err == nil || strings.Contains(err.Error(), "cannot write to its --state-directory")
	})
	require.True(t, getMember(founder, learner.GetStatus().ID).IsLearner)

	require.NoError(t, os.Remove(founder.stateDirectory))
	require.NoError(t, os.Rename(founder.stateDirectory+".moved", founder.stateDirectory))
	c.addVoters(1)
	require.NoFileExists(t, markerPath)
	require.Equal(t, 2, countRecordedVoters(founder.recorder.paths[1]))
}
