package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func changeName(o *Options) { o.Name = "renamed" }

func TestRestoredSoleVoterReturnsToAFormerPeerURL(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	m := c.members[0]
	c.killMembers(c.members...)
	c.dropPendingConnections(m)
	c.restoreAsOnlyMembers(m)
	require.NoError(t, c.tryLaunch(m, changePeerURL))
	c.proposeRequests(m, 1, 10)
	c.killMembers(m)
	c.startMembers(m)
	c.requireConverged(51)
}

func TestEmptyFounderWaitsAtAFormerPeerURLForItsRestoredCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	c.restoreDisks(founder, c.newMember())
	require.NoError(t, c.tryLaunch(founder, changePeerURL))
	c.startMembers(c.members[1])
	c.waitUntilServing(founder)
	c.rebootMachines(c.members...)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, listOnlySelf))
	c.requireWaiting(founder, "cluster of 2 voters")
}

func TestRenamedFounderWaitsAfterAFailedRecordWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	path := founder.recorder.paths[1]
	// A directory at the path of the temporary file fails each write.
	require.NoError(t, os.MkdirAll(path+".tmp/child", 0o700))
	c.addVoters(1)
	c.rebootMachines(c.members...)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, changeName, listOnlySelf))
	c.requireWaiting(founder, fmt.Sprintf("delete %q", path+".stale"))
}

func TestRenamedFounderFindsItsRecordWhileAnotherProcessTestsItsWitness(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	founder := c.members[0]
	file, err := os.Open(filepath.Join(founder.witnesses, founder.witnessName))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	c.killMembers(c.members...)
	// witness.IsLocked holds this lock for a moment.
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, changeName, listOnlySelf))
	c.requireWaiting(founder, "cluster of 2 voters")
}
