package regression

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/localcluster"
)

// The child process sees a mock of a container's /proc and /sys, with a limit of 512 MiB.
func TestCgroupV1ContainerIsMonitored(t *testing.T) {
	if root := os.Getenv("LEVEE_TEST_MOCK_ROOT"); root != "" {
		require.NoError(t, syscall.Chroot(root))
		require.EqualValues(t, 512*mebibyte, budget.GetDefaultBytes())
		require.NoError(t, budget.CheckCgroupLimit(512*mebibyte+1))
		require.ErrorContains(t, budget.CheckCgroupLimit(513*mebibyte), "exceeds the cgroup's memory limit of 512 MiB")
		own, err := cgroupstat.FindOwn("memory")
		require.NoError(t, err)
		memory, err := own.ReadMemory()
		require.NoError(t, err)
		require.EqualValues(t, 4096, memory.DirtyBytes)
		return
	}
	// The unrelated mounts exceed 1 MiB, and the last has an unescaped space, as under WSL.
	otherMounts := strings.Repeat("20 1 0:20 / /mnt/volume rw,relatime - tmpfs tmpfs rw\n", 25_000) + "21 1 0:21 / /mnt/c rw - 9p drvfs rw,aname=drvfs;path=C:\\Program Files\n"
	for name, path := range map[string]string{"private namespace": "/", "host namespace": "/docker/0123"} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for name, content := range map[string]string{
				"proc/1/cgroup":                              "4:memory:" + path + "\n",
				"proc/1/mountinfo":                           otherMounts + "30 25 0:26 " + path + " /sys/fs/cgroup/memory ro,nosuid master:9 - cgroup cgroup rw,memory\n",
				"sys/fs/cgroup/memory/memory.stat":           "total_dirty 4096\n",
				"sys/fs/cgroup/memory/memory.limit_in_bytes": "536870912\n",
			} {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
			}
			require.NoError(t, os.Symlink("1", filepath.Join(root, "proc", "self")))
			command := exec.Command(os.Args[0], "-test.run=^TestCgroupV1ContainerIsMonitored$")
			command.Env = append(os.Environ(), "LEVEE_TEST_MOCK_ROOT="+root)
			command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestBudgetAboveCgroupLimitIsRefused(t *testing.T) {
	t.Parallel()
	skipWithoutRoot(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		MemberCount: 1, MemoryLimitBytes: 256 * mebibyte, Command: verifytest.GetServerCommand(t), DataDirectory: t.TempDir(),
		ExtraArguments: []string{"--memory-budget=2GiB", "--witness-directory=" + t.TempDir()},
	})
	if err == nil {
		require.NoError(t, cluster.Close())
	}
	require.ErrorContains(t, err, "exceeds the cgroup's memory limit of 256 MiB")
}

func skipWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("creating a cgroup needs root")
	}
}

// A small process in the member's cgroup, which has no limit near the budget, leaves twice the budget in dirty pages.
func TestDirtyPagesOfOtherProcessesCauseNoShedding(t *testing.T) {
	script := fmt.Sprintf(`head -c %d /dev/zero > "$0" && exec "$@"`, 256*mebibyte)
	f := startCluster(t, localcluster.Options{
		MemberCount: 1, MemoryLimitBytes: 8 << 30, Command: []string{"sh", "-c", script, filepath.Join(t.TempDir(), "dirty")},
	}, 128)
	f.putKeys("/k/", chooseSize(2_000, 110_000), 30_000, 20)
	require.Positive(t, f.getMetric("go_memstats_last_gc_time_seconds"))
	require.Zero(t, f.getMetric("levee_memory_shedding"))
}
