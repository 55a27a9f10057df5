package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

const waitTimeout = 2 * time.Minute

// startWriters returns the last acknowledged revision of one writer. The writers ignore failures.
func startWriters(t *testing.T, client *clientv3.Client) (lastRevision *atomic.Int64, stopWriters func()) {
	var writers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	lastRevision = new(atomic.Int64)
	for index := range 4 {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(index))); wait.SleepFor(ctx, 5*time.Millisecond) == nil; {
				operations := []clientv3.Op{clientv3.OpPut(fmt.Sprint("a", random.IntN(300)), fmt.Sprint(random.Uint64())), clientv3.OpPut(fmt.Sprint("b", random.IntN(300)), "")}
				if random.IntN(10) == 0 {
					operations[1] = clientv3.OpDelete(fmt.Sprint("b", random.IntN(30)), clientv3.WithPrefix())
				}
				if response, err := client.Txn(ctx).Then(operations...).Commit(); err == nil && index == 0 {
					lastRevision.Store(response.Header.Revision)
				}
			}
		})
	}
	stopWriters = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(stopWriters)
	return lastRevision, stopWriters
}

func readKeys(t *testing.T, client *clientv3.Client, revision int64) string {
	response, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.NoError(t, err)
	return fmt.Sprint(response.Kvs)
}

func TestArchiveSurvivesKillsOfTheCommandAndOfMembers(t *testing.T) {
	binary, archive, workDirectory, random := membertest.BuildBinary(t), t.TempDir(), t.TempDir(), rand.New(rand.NewPCG(3, 4))
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Command: []string{binary, "serve"}, MemberCount: 3, DataDirectory: t.TempDir(),
		ExtraArguments: []string{"--memory-budget=128MiB", "--witness-directory", t.TempDir(), "--heartbeat-interval=50", "--election-timeout=500"},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetEndpoints(), Logger: zap.NewNop()})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	startCommand := func(snapshotInterval string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), binary, "backup", "--archive", archive, "--work-dir", workDirectory,
			"--endpoints", strings.Join(cluster.GetEndpoints(), ","), "--interval=50ms", "--snapshot-interval", snapshotInterval)
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context() has killed the process.
		return command
	}
	var intervals []backup.Interval
	waitUntilArchived := func(revision int64) {
		for deadline := time.Now().Add(waitTimeout); len(intervals) == 0 || int64(intervals[0].LastRevision) < revision; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the archive has %v, expected revision %d", intervals, revision)
			output, err := exec.CommandContext(t.Context(), binary, "backup", "verify", "--archive", archive, "--work-dir", workDirectory, "-w", "json").Output()
			if len(intervals) > 0 {
				require.NoError(t, err)
			}
			if err == nil {
				require.NoError(t, json.Unmarshal(output, &intervals))
				require.Len(t, intervals, 1)
			}
		}
	}
	lastRevision, stopWriters := startWriters(t, client)

	for range 12 {
		command := startCommand("100ms")
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		require.NoError(t, command.Process.Kill())
		require.EqualError(t, command.Wait(), "signal: killed")
	}
	command := startCommand("1h")
	waitUntilArchived(lastRevision.Load() + 20)
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Kill())
		waitUntilArchived(lastRevision.Load() + 20)
		require.NoError(t, member.Start())
		require.NoError(t, member.WaitUntilReady(t.Context()))
	}
	stopWriters()
	put, err := client.Put(t.Context(), "last", "value")
	require.NoError(t, err)
	waitUntilArchived(put.Header.Revision)
	first, last := int64(intervals[0].FirstRevision), put.Header.Revision
	expectedKeys := map[int64]string{}
	for _, revision := range []int64{first + random.Int64N(last-first), first + random.Int64N(last-first), last} {
		expectedKeys[revision] = readKeys(t, client, revision)
	}
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Kill())
	}
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	remaining, err := filepath.Glob(filepath.Join(workDirectory, "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)

	for revision, expected := range expectedKeys {
		path := filepath.Join(t.TempDir(), "backup.db")
		output, err := exec.CommandContext(t.Context(), binary, "backup", "extract", path, "--archive", archive, "--revision", fmt.Sprint(revision)).CombinedOutput()
		require.NoError(t, err, "%s", output)
		restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0]
		require.Equal(t, expected, readKeys(t, restored.NewClient(), 0), "revision %d", revision)
		restored.Stop()
	}
}
