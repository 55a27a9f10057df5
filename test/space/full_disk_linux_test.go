package space

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/localcluster"
)

// requireReturn frees the disk of member, which must then catch up in the same process and with its own data.
func (c *cluster) requireReturn(member *localcluster.Member, keyCount int) {
	c.deleteFiller(member)
	require.NoError(c.t, member.WaitUntilReady(c.newContext()))
	c.openClient(member).requireKeyCount(keyCount)
	require.DirExists(c.t, filepath.Join(member.DataDirectory, "generation-1"))
}

func TestOneFullDiskDoesNotStopWrites(t *testing.T) {
	for name, fillOneDisk := range map[string]func(*cluster) *localcluster.Member{
		"follower": func(c *cluster) *localcluster.Member {
			follower := c.getFollower(2)
			c.fillDiskAndReserve(follower, 16<<20)
			return follower
		},
		"learner": func(c *cluster) *localcluster.Member {
			learner, err := c.AddMember(c.newContext(), true)
			require.NoError(c.t, err)
			require.NoError(c.t, learner.WaitUntilReady(c.newContext()))
			c.fillDiskAndReserve(learner, 16<<20)
			return learner
		},
		"leader without its reserve": func(c *cluster) *localcluster.Member {
			leader := c.getLeader()
			c.fillDiskAndReserve(leader, 0)
			c.waitUntil("the leader hands over", func() bool { return c.getLeader() != leader })
			return leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The values are twice the space that the full disk has left.
			const keyCount = 330
			c := startCluster(t, 3, 256<<20)
			writer := c.openClient(c.getFollower(1))
			writer.requirePuts(10)
			full := fillOneDisk(c)
			writer.requirePuts(keyCount)
			writer.requireLastingWrites()
			c.requireReturn(full, keyCount)
		})
	}
}

func TestFullMajorityRaisesAlarmAndStillDeletes(t *testing.T) {
	c := startCluster(t, 3, 128<<20)
	writer := c.openClient(c.getLeader())
	writer.requirePuts(10)
	followers := []*localcluster.Member{c.getFollower(1), c.getFollower(2)}
	for _, follower := range followers {
		c.fillDisk(follower)
	}
	c.waitUntil("the alarm is raised", func() bool {
		response, err := writer.AlarmList(c.newContext())
		return err == nil && len(response.Alarms) > 0
	})
	_, err := writer.putValues(1)
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	_, err = writer.Delete(c.newContext(), formatKey(0), clientv3.WithRange(formatKey(4)))
	require.NoError(t, err)
	writer.compactPhysically()
	c.requireReturn(followers[0], 6)
	c.waitUntil("writes resume with one full disk", func() bool {
		writer.disarmAlarms()
		_, err := writer.putValues(1)
		return err == nil
	})
	writer.requireLastingWrites()
}

func TestStartOnFullDisk(t *testing.T) {
	c := startCluster(t, 1, 128<<20)
	member := c.getLeader()
	c.openClient(member).requirePuts(10)
	require.NoError(t, member.Stop(c.newContext()))

	// The first start has the reserve, and the second has nothing.
	c.fillDisk(member)
	require.NoError(t, member.Start())
	require.NoError(t, member.WaitUntilReady(c.newContext()))
	c.openClient(member).requireKeyCount(10)
	c.fillDiskAndReserve(member, 0)
	require.NoError(t, member.Stop(c.newContext()))
	require.NotContains(t, member.ReadLogTail(), "goroutine")
	c.fillDisk(member)
	require.NoError(t, member.Start())
	c.waitUntil("the member waits for space", func() bool { return strings.Contains(member.ReadLogTail(), "a start needs") })
	c.requireReturn(member, 10)
}

func TestSmallVolumeAcceptsWrites(t *testing.T) {
	c := startCluster(t, 1, 750<<20)
	c.openClient(c.getLeader()).requireLastingWrites()
}

func TestDefragmentOnHalfFullDiskRaisesNoAlarm(t *testing.T) {
	const diskSizeBytes = 512 << 20
	c := startCluster(t, 1, diskSizeBytes)
	writer := c.openClient(c.getLeader())
	writer.requirePuts(diskSizeBytes / 2 / valueSizeBytes)
	writer.compactPhysically()
	_, err := writer.Defragment(c.newContext(), c.getLeader().ClientURL)
	require.NoError(t, err)
	writer.requireLastingWrites()
}

func TestDeletingATenthAndCompactingFreesAFullDisk(t *testing.T) {
	for name, getDeletes := range map[string]func(keyCount int) []clientv3.Op{
		"one range at the compaction revision": func(keyCount int) []clientv3.Op {
			return []clientv3.Op{clientv3.OpDelete(formatKey(0), clientv3.WithRange(formatKey(keyCount/10)))}
		},
		"every tenth key": func(keyCount int) (deletes []clientv3.Op) {
			for index := range keyCount / 10 {
				deletes = append(deletes, clientv3.OpDelete(formatKey(10*index)))
			}
			return deletes
		},
	} {
		t.Run(name, func(t *testing.T) {
			const diskSizeBytes = 512 << 20
			c := startCluster(t, 1, diskSizeBytes)
			writer := c.openClient(c.getLeader())
			keyCount, err := writer.putValues(diskSizeBytes / valueSizeBytes)
			require.ErrorIs(t, err, rpctypes.ErrNoSpace)
			require.Greater(t, keyCount*valueSizeBytes, diskSizeBytes/2, "the reserve and the margin take only 40%")
			for _, operation := range getDeletes(keyCount) {
				_, err := writer.Do(c.newContext(), operation)
				require.NoError(t, err)
			}
			writer.compactPhysically()
			writer.disarmAlarms()
			writer.requirePuts(keyCount / 30)
			writer.requireLastingWrites()
		})
	}
}

func TestDefragmentThatDoesNotFitReportsTheFullDisk(t *testing.T) {
	t.Parallel()
	for name, freeBytes := range map[string]int{"no space for the index": 0, "no space for the values": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 128<<20, "--value-copy-delay=1h")
			member := c.getLeader()
			writer := c.openClient(member)
			writer.requirePuts(30)
			c.fillDiskAndReserve(member, freeBytes)
			for range 8 {
				_, err := writer.Defragment(c.newContext(), member.ClientURL)
				require.ErrorIs(t, err, rpctypes.ErrNoSpace)
			}
			c.requireReturn(member, 30)
			_, err := writer.Defragment(c.newContext(), member.ClientURL)
			require.NoError(t, err)
		})
	}
}
