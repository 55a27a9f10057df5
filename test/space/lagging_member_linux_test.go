package space

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/localcluster"
)

func (c *cluster) resizeDisk(member *localcluster.Member, sizeBytes int) {
	require.NoError(c.t, syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", sizeBytes)))
}

// startMemberWhoseSnapshotDoesNotFit returns a member whose disk is smaller than the snapshot.
func startMemberWhoseSnapshotDoesNotFit(t *testing.T) (*workload, *localcluster.Member) {
	return startMemberThatNeedsASnapshot(t, 1300)
}

// startMemberThatNeedsASnapshot returns a member that has a disk of 128 MiB, and 450 of the keyCount values.
func startMemberThatNeedsASnapshot(t *testing.T, keyCount int) (*workload, *localcluster.Member) {
	c := startCluster(t, 3, 128<<20, "--log-retention-limit=1MiB", "--value-copy-delay=200ms")
	w := c.startWorkload(workloadShape{keySizeBytes: 30, valueSizeBytes: valueSizeBytes}, rand.New(rand.NewPCG(1, 0)))
	writeKeys := func(keyCount int) {
		for len(w.valueSeeds) < keyCount {
			require.NoError(t, w.writeBatch())
		}
	}
	lagging := c.getFollower(2)
	for _, member := range c.GetMembers() {
		c.resizeDisk(member, 512<<20)
	}
	writeKeys(450)
	w.requireData()
	_, err := w.writer.Defragment(c.newContext(), lagging.ClientURL)
	require.NoError(t, err)
	require.NoError(t, lagging.Stop(c.newContext()))
	c.resizeDisk(lagging, 128<<20)
	writeKeys(keyCount)
	c.waitUntil("the log is deleted", func() bool { return strings.Contains(c.getLeader().ReadLogTail(), "it will need a snapshot") })
	// During a merge, a snapshot has some values twice.
	_, err = w.writer.Defragment(c.newContext(), c.getLeader().ClientURL)
	require.NoError(t, err)
	require.NoError(t, lagging.Start())
	return w, lagging
}

func hasRefusedSnapshot(member *localcluster.Member) bool {
	return strings.Contains(member.ReadLogTail(), "not enough disk space for the snapshot")
}

func TestSnapshotThatDoesNotFitIsInstalledOnceThereIsSpace(t *testing.T) {
	w, lagging := startMemberWhoseSnapshotDoesNotFit(t)
	w.waitUntil("the snapshot is refused", func() bool { return hasRefusedSnapshot(lagging) })
	require.DirExists(t, filepath.Join(lagging.DataDirectory, "generation-1"))
	w.writer.requireLastingWrites()
	w.resizeDisk(lagging, 256<<20)
	require.NoError(t, lagging.WaitUntilReady(w.newContext()))
	w.requireData()
}

func TestMemberReturnsIfTheSnapshotFitsInTheReserve(t *testing.T) {
	w, lagging := startMemberThatNeedsASnapshot(t, 520)
	w.waitUntil("the snapshot is installed", func() bool {
		require.False(t, hasRefusedSnapshot(lagging), "the member stays behind")
		return strings.Contains(lagging.ReadLogTail(), "installed a snapshot")
	})
	w.requireData()
}

func TestMemberReturnsIfTheSnapshotFitsInPlaceOfItsData(t *testing.T) {
	w, lagging := startMemberThatNeedsASnapshot(t, 900)
	leader := w.getLeader()
	w.waitUntil("the member has discarded its data", func() bool { return strings.Contains(lagging.ReadLogTail(), "the data was discarded") })
	// The next leader needs the vote of the member without data.
	require.NoError(t, leader.Kill())
	w.waitForKeyCount(w.openClient(lagging), len(w.valueSeeds))
	require.NoError(t, leader.Start())
	require.NoError(t, leader.WaitUntilReady(w.newContext()))
	w.requireData()
}

func TestMemberThatPutsHaveFilledReturnsAfterTheRecovery(t *testing.T) {
	const keyCount = 330
	c := startCluster(t, 3, 256<<20)
	writer, full := c.openClient(c.getLeader()), c.getFollower(1)
	c.fillDiskAndReserve(full, 16<<20)
	writer.requirePuts(keyCount)
	c.waitUntil("the disk is exhausted", func() bool { return strings.Contains(full.ReadLogTail(), "accepts no entries") })
	_, err := writer.Delete(c.newContext(), "/key/", clientv3.WithPrefix())
	require.NoError(t, err)
	writer.compactPhysically()
	c.waitForKeyCount(c.openClient(full), 0)
}

// The lagging voter reports available space, but stores no entries.
func TestWritesBesideAVoterThatRefusesItsSnapshotLeaveSpaceForDeletes(t *testing.T) {
	w, lagging := startMemberWhoseSnapshotDoesNotFit(t)
	w.waitUntil("the snapshot is refused", func() bool { return hasRefusedSnapshot(lagging) })
	full := w.getFollower(1)
	if full == lagging {
		full = w.getFollower(2)
	}
	w.writer = w.openClient(w.getLeader())
	w.fillDiskAndReserve(full, 16<<20)
	w.writeUntilAlarm()
	require.NoError(t, w.deleteKeys(0, 1))
}
