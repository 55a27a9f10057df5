package regression

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/localcluster"
)

// The child process sees a mock of /proc and /sys, in which the parent of its cgroup has only memory.high.
func TestMemoryHighLimitsTheBudget(t *testing.T) {
	if root := os.Getenv("LEVEE_TEST_MOCK_ROOT"); root != "" {
		require.NoError(t, syscall.Chroot(root))
		require.EqualValues(t, 512*mebibyte, budget.GetDefaultBytes())
		require.NoError(t, budget.CheckCgroupLimit(560*mebibyte))
		require.ErrorContains(t, budget.CheckCgroupLimit(1024*mebibyte), "memory.high of 512 MiB")
		return
	}
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, fstest.MapFS{
		"proc/1/cgroup":                         {Data: []byte("0::/slice/levee\n")},
		"proc/1/mountinfo":                      {Data: []byte("30 25 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n")},
		"sys/fs/cgroup/slice/memory.high":       {Data: []byte("536870912\n")},
		"sys/fs/cgroup/slice/levee/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/slice/levee/memory.max":  {Data: []byte("max\n")},
	}))
	require.NoError(t, os.Symlink("1", filepath.Join(root, "proc", "self")))
	command := exec.Command(os.Args[0], "-test.run=^TestMemoryHighLimitsTheBudget$")
	command.Env = append(os.Environ(), "LEVEE_TEST_MOCK_ROOT="+root)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestDataDirectoryInTheCgroupsMemoryIsRefused(t *testing.T) {
	t.Parallel()
	skipWithoutRoot(t)
	directory := "/dev/shm/levee-test-" + rand.Text()
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		MemberCount: 1, MemoryLimitBytes: 256 * mebibyte, Command: verifytest.GetServerCommand(t), DataDirectory: directory,
		ExtraArguments: []string{"--witness-directory=" + t.TempDir()},
	})
	if err == nil {
		require.NoError(t, cluster.Close())
	}
	require.ErrorContains(t, err, "is on a tmpfs")
}
