package space

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/storage/reserve"
	"levee.example/levee/internal/tools/localcluster"
)

const valueSizeBytes = 100_000

// cluster has helpers that fail the test on an error. Its members use the default settings.
type cluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster gives each member a tmpfs of diskSizeBytes, unless that is zero. It marks the test as parallel.
func startCluster(t *testing.T, memberCount, diskSizeBytes int, arguments ...string) *cluster {
	t.Parallel()
	directory := t.TempDir()
	started, err := localcluster.Start(verifytest.NewContext(t), localcluster.Options{
		Command: verifytest.GetServerCommand(t), MemberCount: memberCount, DataDirectory: directory,
		ExtraArguments: append([]string{"--memory-budget=256MiB", "--witness-directory=" + filepath.Join(directory, "witness")}, arguments...),
		ConfigureMember: func(member *localcluster.Member) error {
			if diskSizeBytes > 0 {
				mountDisk(t, member.DataDirectory, diskSizeBytes)
			}
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, member := range started.GetMembers() {
			if err := member.GetExitError(); err != nil || t.Failed() {
				t.Errorf("%s has the exit error %v and the log:\n%s", member.Name, err, member.ReadLogTail())
			}
		}
		require.NoError(t, started.Close())
	})
	return &cluster{Cluster: started, t: t}
}

func mountDisk(t *testing.T, directory string, sizeBytes int) {
	if os.Getenv(namespaceVariable) == "" {
		t.Skip("this system permits no user namespace")
	}
	require.NoError(t, os.Mkdir(directory, 0o700))
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); err != nil {
		t.Skip("this system permits no mount in a user namespace:", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func (c *cluster) getFreeBytes(member *localcluster.Member) int {
	var usage syscall.Statfs_t
	require.NoError(c.t, syscall.Statfs(member.DataDirectory, &usage))
	return int(usage.Bavail) * int(usage.Bsize)
}

// fillDisk takes the space that is now free on the member's disk, as another program would.
func (c *cluster) fillDisk(member *localcluster.Member) {
	c.extendFiller(member, c.getFreeBytes(member))
}

func (c *cluster) extendFiller(member *localcluster.Member, sizeBytes int) {
	filler, err := os.OpenFile(getFillerPath(member), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(c.t, err)
	block := make([]byte, 1<<20)
	for remainingBytes := sizeBytes; remainingBytes > 0; remainingBytes -= len(block) {
		if _, err := filler.Write(block[:min(remainingBytes, len(block))]); err != nil {
			require.ErrorIs(c.t, err, syscall.ENOSPC)
		}
	}
	require.NoError(c.t, filler.Close())
}

// fillDiskAndReserve leaves the member only freeBytes, as if it had written all other space of its disk and its reserve.
func (c *cluster) fillDiskAndReserve(member *localcluster.Member, freeBytes int) {
	c.waitUntil("the member has no space", func() bool {
		c.fillDisk(member)
		// The member would allocate the space of deleted files again, so they are moved.
		err := os.Rename(filepath.Join(member.DataDirectory, reserve.DirectoryName), fmt.Sprint(getFillerPath(member), time.Now().UnixNano()))
		return errors.Is(err, os.ErrNotExist) && c.getFreeBytes(member) == 0
	})
	filler, err := os.Stat(getFillerPath(member))
	require.NoError(c.t, err)
	require.NoError(c.t, os.Truncate(getFillerPath(member), filler.Size()-int64(freeBytes)))
}

func getFillerPath(member *localcluster.Member) string {
	return filepath.Join(member.DataDirectory, "filler")
}

func (c *cluster) deleteFiller(member *localcluster.Member) {
	paths, err := filepath.Glob(getFillerPath(member) + "*")
	require.NoError(c.t, err)
	for _, path := range paths {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

func (c *cluster) newContext() context.Context { return verifytest.NewContext(c.t) }

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for ctx := c.newContext(); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.NoError(c.t, ctx.Err(), "wait until %s", description)
	}
}

func (c *cluster) getLeader() *localcluster.Member {
	leader, err := c.FindLeader(c.newContext())
	require.NoError(c.t, err)
	return leader
}

// getFollower returns the member that is distance positions after the leader.
func (c *cluster) getFollower(distance int) *localcluster.Member {
	members := c.GetMembers()
	return members[(c.getLeader().Index+distance)%len(members)]
}

// client is connected to one member.
type client struct {
	*clientv3.Client
	t *testing.T
}

func (c *cluster) openClient(member *localcluster.Member) client {
	opened, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Logger: zap.NewNop()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, opened.Close()) })
	return client{Client: opened, t: c.t}
}

func formatKey(index int) string { return fmt.Sprintf("/key/%08d", index) }

// putValues writes incompressible values to the first keyCount keys, and stops at the first error.
func (c client) putValues(keyCount int) (writtenCount int, err error) {
	var group errgroup.Group
	var nextIndex, successCount atomic.Int64
	ctx := verifytest.NewContext(c.t)
	for writerIndex := range byte(8) {
		group.Go(func() error {
			random, value := rand.NewChaCha8([32]byte{writerIndex}), make([]byte, valueSizeBytes)
			for index := int(nextIndex.Add(1)) - 1; index < keyCount; index = int(nextIndex.Add(1)) - 1 {
				_, _ = random.Read(value) // It never returns an error.
				if _, err := c.Put(ctx, formatKey(index), string(value)); err != nil {
					return err
				}
				successCount.Add(1)
			}
			return nil
		})
	}
	err = group.Wait()
	return int(successCount.Load()), err
}

func (c client) requirePuts(keyCount int) {
	c.t.Helper()
	_, err := c.putValues(keyCount)
	require.NoError(c.t, err)
}

func (c client) requireKeyCount(expected int) {
	c.t.Helper()
	response, err := c.Get(verifytest.NewContext(c.t), "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(c.t, err)
	require.EqualValues(c.t, expected, response.Count)
}

func (c client) compactPhysically() {
	c.t.Helper()
	response, err := c.Get(verifytest.NewContext(c.t), "probe")
	require.NoError(c.t, err)
	_, err = c.Compact(verifytest.NewContext(c.t), response.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(c.t, err)
}

// requireLastingWrites fails if a member raises an alarm within several of its checks.
func (c client) requireLastingWrites() {
	c.t.Helper()
	for range 5 {
		_, err := c.Put(verifytest.NewContext(c.t), "probe", "value")
		require.NoError(c.t, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func (c client) disarmAlarms() {
	c.t.Helper()
	_, err := c.AlarmDisarm(verifytest.NewContext(c.t), &clientv3.AlarmMember{})
	require.NoError(c.t, err)
}
