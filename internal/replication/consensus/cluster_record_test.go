package consensus

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func countRecordedVoters(path string) int {
	var record clusterRecord
	if encoded, err := os.ReadFile(path); err != nil || json.Unmarshal(encoded, &record) != nil {
		return 0
	}
	return len(record.OtherVoters) + 1
}

func TestDeletedRecordDirectoriesAreCreatedAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	require.NoError(t, os.RemoveAll(founder.witnesses))
	require.NoError(t, os.RemoveAll(founder.stateDirectory))
	c.addVoters(1)
	for _, path := range founder.recorder.paths {
		require.Equal(t, 2, countRecordedVoters(path), path)
	}
}

func TestFailedRecordWriteIsRepeated(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(1)
			founder := c.members[0]
			path := filepath.Join(founder.stateDirectory, founder.formatFileName("cluster"))
			// A directory at the path of the temporary file fails each write.
			require.NoError(t, os.MkdirAll(path+".tmp/child", 0o700))
			c.addVoters(1)
			require.Equal(t, 1, countRecordedVoters(path))
			if isRestarted {
				// Only the copy beside the witness names the second voter.
				c.killMembers(c.members...)
				c.wipeDisk(founder)
				require.NoError(t, c.tryLaunch(founder, listOnlySelf))
				require.Len(t, founder.recorder.record.OtherVoters, 1)
				return
			}
			require.NoError(t, os.Rename(path+".tmp", path+".moved"))
			c.waitUntil("the record has both voters", func() bool { return countRecordedVoters(path) == 2 })
		})
	}
}

func TestLocationFileOfFormat2ShowsAnUnmountedVolume(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.DataDirectory = dataDirectory }
	m := c.startFounders(1).members[0]
	recorder, locationPath := m.recorder, filepath.Join(m.witnesses, m.witnessName+".location")
	launchEmptyMember := func(lastDevice string) {
		c.killMembers(m)
		c.wipeDisk(m)
		for _, path := range recorder.paths {
			require.NoError(t, os.RemoveAll(path))
		}
		require.NoError(t, os.WriteFile(locationPath, []byte(lastDevice+" "+dataDirectory), 0o600))
		c.launchMembers(m)
		c.waitUntil("the member stops or serves", func() bool { return m.GetError() != nil || m.GetStatus().IsServing })
	}
	launchEmptyMember(recorder.location.Device + "1")
	require.ErrorContains(t, m.GetError(), "mount its volume")
	launchEmptyMember(recorder.location.Device)
	require.NoError(t, m.GetError())
}

func TestCopyOfARestoredDirectoryWaitsForItsGrownCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	founder := c.newMember()
	c.restoreDisks(founder)
	restoredCopy := c.copyDisk(founder)
	c.startMembers(founder)
	c.addVoters(2)
	c.proposeRequests(founder, 3, 10)
	c.killMembers(c.members...)
	c.dropPendingConnections(founder)
	founder.disk = restoredCopy
	// The first start clears Identity.IsRestored.
	for range 2 {
		c.rebootMachines(founder)
		require.NoError(t, c.tryLaunch(founder, listOnlySelf))
		c.requireWaiting(founder, "the data directory is old")
	}
	c.startMembers(c.members[1:]...)
	c.waitUntilServing(founder)
	c.requireConverged(53)

	// Another restore of the same backup is deliberate.
	c.killMembers(c.members...)
	c.dropPendingConnections(founder)
	c.initial = map[string][]string{founder.name: {founder.url}}
	c.restoreDisks(founder)
	c.startMembers(founder)
	c.requireConverged(50)
}

func TestRecordedBarrierOutlivesAnEmptyDataDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	wiped, stale, rebooted := c.members[0], c.members[1], c.members[2]
	c.killMembers(stale)
	staleDisk := c.copyDisk(stale)
	c.startMembers(stale)
	c.rebootMachines(rebooted)
	c.startMembers(rebooted)
	c.proposeRequests(wiped, 1, 10)
	barrier := getMember(wiped, rebooted.GetStatus().ID).Epoch
	require.Positive(t, barrier.Index)

	c.killMembers(c.members...)
	c.wipeDisk(wiped)
	stale.disk = staleDisk
	c.launchMembers(wiped, stale)
	c.waitForReason(stale, "all of them lack a committed entry")
}
