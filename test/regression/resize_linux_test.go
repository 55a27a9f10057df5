package regression

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/cgroupstat"
	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/bench/verify/verifytest"
)

const budgetMetric, restartMessage = "levee_memory_budget_bytes", "restarting with a lower memory budget"

// runLevee runs a command against the first member, and returns its output.
func (f *fixture) runLevee(arguments ...string) (string, error) {
	binary := verifytest.GetServerCommand(f.t)[0]
	output, err := exec.CommandContext(f.t.Context(), binary, append(arguments, "--endpoints", f.ClientURL)...).CombinedOutput()
	return string(output), err
}

func (f *fixture) readLog() string {
	content, err := os.ReadFile(f.LogPath)
	require.NoError(f.t, err)
	return string(content)
}

// listConcurrently fills the caches, and requires keyCount keys and no OOM kill.
func (f *fixture) listConcurrently(keyCount int) {
	client := f.newClient(f.address)
	var lists errgroup.Group
	for range 3 {
		lists.Go(func() error {
			response, err := client.Get(verifytest.NewContext(f.t), "/k/", clientv3.WithPrefix())
			if err == nil && len(response.Kvs) != keyCount {
				return fmt.Errorf("the list has %d keys, expected %d", len(response.Kvs), keyCount)
			}
			return err
		})
	}
	require.NoError(f.t, lists.Wait())
	usage, err := f.GetUsage()
	require.NoError(f.t, err)
	require.Zero(f.t, usage.OOMKillCount)
}

func TestMemberFollowsALoweredCgroupLimit(t *testing.T) {
	skipWithoutRoot(t)
	f := startMember(t, 512)
	require.NoError(t, f.SetMemoryLimit(400*mebibyte))
	f.waitForMetric(budgetMetric, 400*mebibyte)
	f.putKeys("/k/", 4_000, 30_000, 20)
	f.listConcurrently(4_000)
	require.NotContains(t, f.readLog(), restartMessage)
}

func TestMemberRestartsBelowTheFixedSizesOfItsBudget(t *testing.T) {
	skipWithoutRoot(t)
	f := startMember(t, 2048)
	f.putKeys("/k/", 1, 10, 1)
	require.NoError(t, f.SetMemoryLimit(256*mebibyte))
	f.waitForMetric(budgetMetric, 256*mebibyte)
	f.listConcurrently(1)
	require.Contains(t, f.readLog(), restartMessage)

	require.NoError(t, f.SetMemoryLimit(80*mebibyte))
	require.True(t, waittest.PollCondition(func() bool { return !f.IsRunning() }, time.Minute, 20*time.Millisecond), "the member runs below the minimum budget")
	require.Contains(t, f.ReadLogTail(), "the cgroup's memory limit was lowered")
}

func TestMemberIsResizedInBothDirections(t *testing.T) {
	skipWithoutRoot(t)
	const keyCount = 4_000
	f := startMember(t, 128)
	processID := f.GetProcessID()
	output, err := f.runLevee("member", "resize", "1GiB")
	require.Error(t, err)
	require.Contains(t, output, "raise the limit first")

	require.NoError(t, f.SetMemoryLimit(1024*mebibyte))
	output, err = f.runLevee("member", "resize", "1GiB")
	require.NoError(t, err, output)
	f.putKeys("/k/", keyCount, 30_000, 20)
	exceedsFirstBudget := func() bool {
		f.listConcurrently(keyCount)
		return f.getMetric("levee_cache_used_bytes") > 128*mebibyte
	}
	require.True(t, waittest.PollCondition(exceedsFirstBudget, time.Minute, 0), "the caches do not use the raised budget")

	output, err = f.runLevee("member", "resize", "128MiB")
	require.NoError(t, err, output)
	require.NoError(t, f.SetMemoryLimit(128*mebibyte))
	f.listConcurrently(keyCount)
	require.Equal(t, processID, f.GetProcessID())
	require.NotContains(t, f.readLog(), restartMessage)
}

// findCgroupDirectory returns the first member's memory cgroup, which is below that of this process.
func (f *fixture) findCgroupDirectory() string {
	own, err := cgroupstat.FindOwn("memory")
	require.NoError(f.t, err)
	if own.IsUnified {
		f.t.Skip("`make guest-test` covers version 2")
	}
	getPath := func(processID int) string {
		process, err := procfs.NewProc(processID)
		require.NoError(f.t, err)
		memberships, err := process.Cgroups()
		require.NoError(f.t, err)
		for _, membership := range memberships {
			if strings.Contains(strings.Join(membership.Controllers, ","), "memory") {
				return membership.Path
			}
		}
		return ""
	}
	relativePath, err := filepath.Rel(getPath(os.Getpid()), getPath(f.GetProcessID()))
	require.NoError(f.t, err)
	return filepath.Join(own.Directory, relativePath)
}

// The child process is the sibling: it joins the cgroup, and holds its memory until its input is closed.
func TestMemberYieldsToAnotherProcessUnderItsLimit(t *testing.T) {
	const siblingBytes, keyCount = 120 * mebibyte, 3_000
	if directory := os.Getenv("LEVEE_TEST_SIBLING_CGROUP"); directory != "" {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0))
		_, err := unix.Mmap(-1, 0, siblingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
		require.NoError(t, err)
		_, _ = os.Stdin.Read(make([]byte, 1))
		return
	}
	skipWithoutRoot(t)
	f := startMember(t, 256)
	sibling := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	sibling.Env = append(os.Environ(), "LEVEE_TEST_SIBLING_CGROUP="+f.findCgroupDirectory())
	input, err := sibling.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, sibling.Start())
	t.Cleanup(func() { _ = sibling.Wait() }) // The end of t.Context() has killed the process.
	hasYielded := func() bool { return f.getMetric("levee_memory_usable_bytes") < 140*mebibyte }
	require.True(t, waittest.PollCondition(hasYielded, time.Minute, 20*time.Millisecond), "the usable memory includes siblingBytes")

	f.putKeys("/k/", keyCount, 30_000, 20)
	f.listConcurrently(keyCount)
	require.Contains(t, f.readLog(), "other processes or memory pressure leave only")
	output, _ := f.runLevee("status")
	require.Contains(t, output, "other processes or memory pressure leave only")

	require.NoError(t, input.Close())
	require.NoError(t, sibling.Wait())
	f.waitForMetric("levee_memory_usable_bytes", 256*mebibyte)
}
