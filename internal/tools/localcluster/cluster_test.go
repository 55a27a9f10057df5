package localcluster

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newScriptCluster returns a cluster whose members run a shell script, which
// receives the member flags as its arguments.
func newScriptCluster(t *testing.T, script string, options Options) *Cluster {
	options.Command = []string{"sh", "-c", script, "sh"}
	options.MemberCount = max(1, options.MemberCount)
	cluster, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func waitForLog(t *testing.T, member *Member, expected string) {
	require.Eventually(t, func() bool { return strings.Contains(member.ReadLogTail(), expected) }, time.Minute, 5*time.Millisecond)
}

func TestMemberReceivesItsFlagsAndNoInheritedEtcdVariables(t *testing.T) {
	t.Setenv("ETCD_NAME", "inherited")
	cluster := newScriptCluster(t, `echo "$* [$ETCD_NAME] [$EXTRA] end"`, Options{
		MemberCount: 2, ExtraArguments: []string{"--shared"}, ExtraEnvironment: []string{"EXTRA=1"},
		ConfigureMember: func(member *Member) error {
			member.AdvertisePeerURL, member.ExtraArguments = "http://"+member.Name+".invalid:1", []string{"--own"}
			return nil
		},
	})
	member := cluster.GetMembers()[1]
	require.NoError(t, member.Start())
	waitForLog(t, member, "end")
	for _, expected := range []string{
		"--name=member1", "--listen-client-urls=" + cluster.GetEndpoints()[1], "--listen-peer-urls=" + member.ListenPeerURL,
		"--initial-cluster=member0=http://member0.invalid:1,member1=http://member1.invalid:1", "--shared --own [] [1]",
	} {
		require.Contains(t, member.ReadLogTail(), expected)
	}
}

func TestLeveeMemberHasItsOwnWitnessDirectory(t *testing.T) {
	cluster, err := New(Options{Command: []string{"echo", "serve"}, MemberCount: 1, ExtraArguments: []string{"end"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	member := cluster.GetMembers()[0]
	require.NoError(t, member.Start())
	waitForLog(t, member, "end")
	require.Contains(t, member.ReadLogTail(), "--witness-directory="+cluster.GetDataDirectory())
}

func TestStartReportsTheLogOfAMemberThatExits(t *testing.T) {
	_, err := Start(t.Context(), Options{Command: []string{"sh", "-c", "echo unknown flag >&2; exit 3"}, MemberCount: 1})
	require.ErrorContains(t, err, "exit status 3")
	require.ErrorContains(t, err, "unknown flag")
}

func TestNewRefusesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"command is empty":        {MemberCount: 1},
		"member count (0)":        {Command: []string{"sh"}},
		"find the server command": {Command: []string{filepath.Join(t.TempDir(), "missing")}, MemberCount: 1},
	} {
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestPortsStayReservedWhileAMemberIsDown(t *testing.T) {
	endpoint, err := url.Parse(newScriptCluster(t, "true", Options{}).GetEndpoints()[0])
	require.NoError(t, err)
	port, err := strconv.Atoi(endpoint.Port())
	require.NoError(t, err)
	_, err = New(Options{Command: []string{"sh"}, MemberCount: 1, FirstClientPort: port})
	require.ErrorContains(t, err, "is not available")
}

func TestStopEndsAPausedMemberAndStartRestartsIt(t *testing.T) {
	member := newScriptCluster(t, "exec sleep 600", Options{}).GetMembers()[0]
	require.NoError(t, member.Start())
	require.ErrorContains(t, member.Start(), "still running")
	require.NoError(t, member.Pause())
	require.NoError(t, member.Stop(t.Context()))
	require.False(t, member.IsRunning())
	require.NoError(t, member.GetExitError())
	require.Error(t, member.Resume())
	require.NoError(t, member.Start())
	require.True(t, member.IsRunning())
}

func TestStopKillsAMemberThatIgnoresSIGTERM(t *testing.T) {
	member := newScriptCluster(t, "trap '' TERM; echo ready; exec sleep 600", Options{}).GetMembers()[0]
	require.NoError(t, member.Start())
	waitForLog(t, member, "ready")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, member.Stop(ctx), context.Canceled)
	require.False(t, member.IsRunning())
}

func TestCloseRemovesProcessesAndTheTemporaryDirectory(t *testing.T) {
	cluster := newScriptCluster(t, "exec sleep 600", Options{MemoryLimitBytes: 64 << 20})
	member := cluster.GetMembers()[0]
	require.NoError(t, member.Start())
	processID := member.GetProcessID()
	require.NoError(t, cluster.Close())
	require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
	require.NoDirExists(t, cluster.GetDataDirectory())
	require.ErrorContains(t, member.Start(), "removed")
}

func TestCgroupHoldsTheMemberFromItsStartAndEnforcesTheLimit(t *testing.T) {
	// tail keeps the unfinished line in memory.
	cluster := newScriptCluster(t, "cat /proc/self/cgroup; echo end; head -c 268435456 /dev/zero | tail -n 1 >/dev/null", Options{MemoryLimitBytes: 32 << 20})
	if !cluster.HasCgroups() {
		t.Skip("this process may not create cgroups")
	}
	member := cluster.GetMembers()[0]
	require.NoError(t, member.Start())
	require.Eventually(t, func() bool { return !member.IsRunning() }, time.Minute, 5*time.Millisecond)
	require.Contains(t, member.ReadLogTail(), cluster.cgroupName)
	usage, err := member.GetUsage()
	require.NoError(t, err)
	require.Positive(t, usage.OOMKillCount)
	require.Error(t, member.GetExitError())

	require.NoError(t, cluster.Close())
	require.NoError(t, filepath.WalkDir("/sys/fs/cgroup", func(path string, _ os.DirEntry, _ error) error {
		require.NotContains(t, path, cluster.cgroupName)
		return nil
	}))
}

func TestCPULimitAppliesFromTheStartOrWhileTheMemberRuns(t *testing.T) {
	const memoryLimitBytes, limitCores = 64 << 20, 0.1
	if !newScriptCluster(t, "true", Options{MemoryLimitBytes: memoryLimitBytes}).HasCgroups() {
		t.Skip("this process may not create cgroups")
	}
	for _, initialLimitCores := range []float64{limitCores, 0} {
		member := newScriptCluster(t, "while :; do :; done", Options{MemoryLimitBytes: memoryLimitBytes, CPULimitCores: initialLimitCores}).GetMembers()[0]
		require.NoError(t, member.Start())
		if initialLimitCores == 0 {
			require.NoError(t, member.SetCPULimit(limitCores))
		}
		startTime := time.Now()
		initial, err := member.GetUsage()
		require.NoError(t, err)
		const cpuTime = 100 * time.Millisecond
		require.Eventually(t, func() bool {
			usage, err := member.GetUsage()
			return err == nil && usage.CPUTime-initial.CPUTime >= cpuTime
		}, time.Minute, 5*time.Millisecond)
		// The factor covers the quota of the first period, and the kernel's accounting by ticks.
		require.Less(t, cpuTime.Seconds()/time.Since(startTime).Seconds(), 2*limitCores)
		require.Eventually(t, func() bool { return member.ReadThreadStates() == ThreadStates{RunnableCount: 1} }, time.Minute, 5*time.Millisecond)
		require.NoError(t, member.SetCPULimit(0))
	}
}
