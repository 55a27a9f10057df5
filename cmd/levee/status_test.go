package main

import (
	"context"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/clusterstatus"
	"levee.example/levee/internal/transfer/snapshot"
)

// startProcess runs member as a process, because only a process measures its memory.
func startProcess(t *testing.T, binary string, member *membertest.Member, arguments ...string) (kill func()) {
	process := exec.Command(binary, append(member.Arguments, arguments...)...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	kill = func() { _, _ = process.Process.Kill(), process.Wait() }
	t.Cleanup(kill)
	return kill
}

func TestStatusFollowsAClusterWithTLS(t *testing.T) {
	binary, authority := membertest.BuildBinary(t), membertest.NewAuthority(t)
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b"), membertest.New(t, "c")}
	var initialCluster []string
	for _, member := range members {
		member.RequireTLS(authority.Issue(member.Name))
		initialCluster = append(initialCluster, member.Name+"="+member.PeerURL)
	}
	var killFunctions []func()
	for _, member := range members {
		killFunctions = append(killFunctions, startProcess(t, binary, member, "--initial-cluster", strings.Join(initialCluster, ",")))
	}
	files := authority.Issue("operator")
	t.Setenv("ETCDCTL_ENDPOINTS", strings.TrimPrefix(members[0].ClientURL, "https://")+", ")
	arguments := []string{"status", "--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile}
	waitForStatus := func(checkRows func(*assert.CollectT, []clusterstatus.Member)) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			output, err := runCommand(t, append(arguments, "-w", "json")...)
			require.NoError(collector, err)
			var status struct{ Members []clusterstatus.Member }
			require.NoError(collector, json.Unmarshal([]byte(output), &status))
			checkRows(collector, status.Members)
		}, time.Minute, 50*time.Millisecond)
	}

	members[0].WaitUntilReady()
	client := members[0].NewClient()
	<-client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	waitForStatus(func(t *assert.CollectT, rows []clusterstatus.Member) {
		require.Len(t, rows, 3)
		require.ElementsMatch(t, []clusterstatus.Role{"leader", "follower", "follower"}, []clusterstatus.Role{rows[0].Role, rows[1].Role, rows[2].Role})
		for index, row := range rows {
			require.Equal(t, members[index].Name, row.Name)
			require.Empty(t, row.Problem)
			require.Equal(t, new(int64(0)), row.LagEntryCount)
			require.EqualValues(t, 256<<20, row.MemoryBudgetBytes)
			require.Positive(t, row.MemoryBytes)
		}
		require.Equal(t, []int64{1, 0}, []int64{rows[0].WatcherCount, rows[1].WatcherCount})
	})
	output, err := runCommand(t, append(arguments, "--pools")...)
	require.NoError(t, err)
	require.Regexp(t, `\na +watchers +[1-9]\d* B +[1-9]\d* MiB +0 +0\n`, output)
	output, err = runCommand(t, "status", "--cacert", files.TrustedCAFile)
	require.ErrorContains(t, err, "no member answered")
	require.Contains(t, output, "unreachable")

	learner := membertest.New(t, "d")
	learner.RequireTLS(authority.Issue(learner.Name))
	_, err = client.MemberAddAsLearner(t.Context(), []string{learner.PeerURL})
	require.NoError(t, err)
	waitForStatus(func(t *assert.CollectT, rows []clusterstatus.Member) {
		require.Equal(t, "the member has never started", rows[0].Problem)
	})
	startProcess(t, binary, learner, "--initial-cluster-state", "existing", "--initial-cluster", strings.Join(append(initialCluster, "d="+learner.PeerURL), ","))
	killFunctions[2]()
	waitForStatus(func(t *assert.CollectT, rows []clusterstatus.Member) {
		require.Len(t, rows, 4)
		require.Equal(t, []clusterstatus.Role{"unreachable", "learner"}, []clusterstatus.Role{rows[2].Role, rows[3].Role})
		require.Contains(t, rows[2].Problem, "connection refused")
		require.NotNil(t, rows[2].LagEntryCount)
		require.Positive(t, *rows[2].LagEntryCount, "c lacks the entry that published d")
	})

	killFunctions[1]()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := runCommand(t, arguments...)
		require.ErrorContains(collector, err, "no quorum")
		require.Regexp(collector, `\na: +waiting for`, output)
	}, time.Minute, 50*time.Millisecond)
}

func TestStatusFailsForTwoClusters(t *testing.T) {
	binary, first, second := membertest.BuildBinary(t), membertest.New(t, "a"), membertest.New(t, "b")
	startProcess(t, binary, first)
	startProcess(t, binary, second)
	first.WaitUntilReady()
	second.WaitUntilReady()
	_, err := runCommand(t, "status", "--endpoints", first.ClientURL+","+second.ClientURL)
	require.ErrorContains(t, err, "2 clusters")
}

func TestStatusReportsARestoreUntilItIsComplete(t *testing.T) {
	t.Parallel()
	binary, restored := membertest.BuildBinary(t), membertest.New(t, "restored")
	restored.RestoreBackup([]*membertest.Member{restored}, snapshot.RestoreOptions{SnapshotPath: membertest.StartCluster(t, 1)[0].SaveBackup()})
	for _, flags := range [][]string{nil, {"--complete-restore"}} {
		ctx, stop := context.WithCancel(t.Context())
		process := exec.CommandContext(ctx, binary, slices.Concat(restored.Arguments, flags)...)
		require.NoError(t, process.Start())
		restored.WaitUntilReady()
		assert.EventuallyWithT(t, func(c *assert.CollectT) {
			output, err := exec.CommandContext(ctx, binary, "status", "--endpoints", restored.ClientURL).CombinedOutput()
			require.NoError(c, err)
			require.Equal(c, flags == nil, strings.Contains(string(output), "--complete-restore"), "%s", output)
		}, time.Minute, 50*time.Millisecond)
		stop()
		require.Error(t, process.Wait())
	}
}
