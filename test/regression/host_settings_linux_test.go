package regression

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/localcluster"
)

func (f *fixture) waitForMetric(name string, expected float64) {
	f.t.Helper()
	var actual float64
	isEqual := waittest.PollCondition(func() bool { actual = f.getMetric(name); return actual == expected }, time.Minute, 20*time.Millisecond)
	require.True(f.t, isEqual, "%s is %v, expected %v", name, actual, expected)
}

func TestMemberUsesNoHugePagesAndSurvivesSIGHUP(t *testing.T) {
	f := startMember(t, 128)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.GetProcessID()))
	require.NoError(t, err)
	require.Contains(t, string(status), "THP_enabled:\t0\n")

	require.NoError(t, syscall.Kill(f.GetProcessID(), syscall.SIGHUP))
	f.putKeys("/k/", 10, 10, 1)
	require.True(t, f.IsRunning())
}

func TestThreadCountFollowsTheCPULimits(t *testing.T) {
	skipWithoutRoot(t)
	if runtime.NumCPU() < 3 || os.Getenv("GOMAXPROCS") != "" {
		t.Skip("the test needs 3 CPUs, and no GOMAXPROCS in the environment")
	}
	const threadCountMetric = "go_sched_gomaxprocs_threads"
	f := startMember(t, 128)
	require.NoError(t, f.Kill())
	require.NoError(t, f.SetCPULimit(1))
	require.NoError(t, f.Start())
	require.NoError(t, f.WaitUntilReady(verifytest.NewContext(t)))
	f.waitForMetric(threadCountMetric, 2)
	require.NoError(t, f.SetCPULimit(3))
	f.waitForMetric(threadCountMetric, 3)

	var mask unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(f.GetProcessID(), &mask))
	for index := 0; mask.Count() > 1; index++ {
		mask.Clear(index)
	}
	require.NoError(t, unix.SchedSetaffinity(f.GetProcessID(), &mask))
	f.waitForMetric(threadCountMetric, 2)
}

func TestMemberWithoutALimitOrABudgetSaysSo(t *testing.T) {
	t.Parallel()
	if budget.CheckCgroupLimit(math.MaxInt64/2) != nil {
		t.Skip("the test's own cgroup has a memory limit")
	}
	cluster, err := localcluster.Start(verifytest.NewContext(t), localcluster.Options{
		MemberCount: 1, Command: verifytest.GetServerCommand(t), DataDirectory: t.TempDir(), ExtraArguments: []string{"--witness-directory=" + t.TempDir()},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	f := &fixture{t: t, Member: cluster.GetMembers()[0]}
	f.waitForMetric("levee_memory_budget_unconfirmed", 1)
	output, err := f.runLevee("status")
	require.NoError(t, err, output)
	require.Contains(t, output, "no memory limit is visible")
	require.Contains(t, f.readLog(), "no memory limit is visible")
}
