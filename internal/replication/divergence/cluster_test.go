package divergence_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/replication/divergence"
	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/transfer/snapshot"
)

const timeout = time.Minute

// editStore commits edit on a stopped member, without changing its applied index.
func editStore(t *testing.T, m *membertest.Member, edit func(*mvcc.Writer)) {
	directory, err := datadir.Open(vfs.Default, m.DataDirectory)
	require.NoError(t, err)
	log, err := raftlog.Open(raftlog.Options{FS: vfs.Default, Directory: directory.GetGeneration().LogPath})
	require.NoError(t, err)
	store, err := mvcc.Open(mvcc.Options{FS: vfs.Default, Directory: directory.GetGeneration().StorePath, Log: log})
	require.NoError(t, err)
	writer := store.BeginWrite()
	edit(writer)
	require.NoError(t, errors.Join(writer.Commit(store.GetAppliedState()), store.Close(), log.Close(), directory.Close()))
}

// injectDivergence stops m, and deletes "lost" from its store alone.
func injectDivergence(t *testing.T, m *membertest.Member) {
	for _, key := range []string{"kept", "lost"} {
		_, err := m.NewClient().Put(t.Context(), key, "value")
		require.NoError(t, err)
	}
	m.Stop()
	editStore(t, m, func(writer *mvcc.Writer) {
		_, err := writer.DeleteRange(mvcc.NewKeyRange([]byte("lost"), nil))
		require.NoError(t, err)
	})
}

// startFallibleMember leaves the errors of the start and of the stop to the test.
func startFallibleMember(t *testing.T, m *membertest.Member) (*member.Member, error) {
	settings, err := config.Parse(m.Arguments...)
	require.NoError(t, err)
	return member.Start(settings, slog.New(slog.DiscardHandler))
}

// requireStopAndReplacement follows a diverged member from its failure to its replacement.
func requireStopAndReplacement(t *testing.T, m *membertest.Member, running *member.Member, healthy *membertest.Member) {
	select {
	case <-running.Failed():
	case <-time.After(timeout):
	}
	require.ErrorIs(t, running.Stop(), divergence.ErrDiverged)
	healthy.WaitUntilReady()
	_, err := startFallibleMember(t, m)
	require.ErrorIs(t, err, divergence.ErrDiverged)
	editStore(t, m, func(writer *mvcc.Writer) {
		_, isLive, err := writer.GetVersion([]byte("kept"))
		require.NoError(t, err)
		require.True(t, isLive, "the diverged member has lost its data")
	})

	require.NoError(t, os.Rename(m.DataDirectory, m.DataDirectory+".diverged"))
	m.Arguments = append(m.Arguments, "--initial-cluster-state", "existing")
	m.Start()
	requireConfirmedHashes(t, m)
	response, err := m.NewClient().Get(t.Context(), "lost")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}

func waitForMetric(t *testing.T, m *membertest.Member, name string, minimum float64) {
	t.Helper()
	require.Eventually(t, func() bool {
		families, err := exposition.FetchFamilies(t.Context(), http.DefaultClient, m.ClientURL)
		return err == nil && families.SumSeries(name) >= minimum
	}, timeout, 20*time.Millisecond, "%s of %s is below %v", name, m.Name, minimum)
}

func getStatus(t *testing.T, m *membertest.Member) *clientv3.StatusResponse {
	m.WaitUntilReady()
	status, err := m.NewClient().Status(t.Context(), m.ClientURL)
	require.NoError(t, err)
	return status
}

// requireConfirmedHashes requires that a majority confirms the current state of each member.
func requireConfirmedHashes(t *testing.T, members ...*membertest.Member) {
	t.Helper()
	for _, m := range members {
		waitForMetric(t, m, "levee_state_hash_confirmed_index", float64(getStatus(t, m).RaftAppliedIndex))
	}
}

func TestDivergedFollowerStopsAndKeepsItsData(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	injectDivergence(t, members[0])
	running, err := startFallibleMember(t, members[0])
	require.NoError(t, err)
	requireStopAndReplacement(t, members[0], running, members[1])
}

// Two voters differ while the third is away. The restore makes an empty member need a snapshot.
func TestDivergedLeaderSendsNoSnapshotAndStopsOnceOutvoted(t *testing.T) {
	t.Parallel()
	members := membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: membertest.StartCluster(t, 1)[0].SaveBackup()})
	diverged, healthy, absent := members[0], members[1], members[2]
	learner := membertest.New(t, "learner")
	_, err := healthy.NewClient().MemberAddAsLearner(t.Context(), []string{learner.PeerURL})
	require.NoError(t, err)
	// Only the diverged member has the last entries, so it is elected.
	healthy.Stop()
	diverged.WaitUntilReady()
	injectDivergence(t, diverged)
	absent.Stop()
	healthy.Start()
	running, err := startFallibleMember(t, diverged)
	require.NoError(t, err)
	waitForMetric(t, diverged, "levee_state_hash_disputed", 1)

	learner.Arguments = append(learner.Arguments, "--initial-cluster-state", "existing",
		"--initial-cluster", fmt.Sprintf("%s=%s,%s=%s", diverged.Name, diverged.PeerURL, learner.Name, learner.PeerURL))
	learner.Start()
	waitForMetric(t, diverged, "levee_snapshot_send_failures_total", 1)

	absent.Start()
	requireStopAndReplacement(t, diverged, running, healthy)
	requireConfirmedHashes(t, learner)
}

// writeEveryKindOfChange returns the last revision.
func writeEveryKindOfChange(t *testing.T, client *clientv3.Client, prefix string) int64 {
	ctx := t.Context()
	var leaseID clientv3.LeaseID
	for range 2 {
		lease, err := client.Grant(ctx, 600)
		require.NoError(t, err)
		leaseID = lease.ID
	}
	for _, operation := range []clientv3.Op{
		clientv3.OpPut("recreated", "value"), clientv3.OpPut("overwritten", prefix), clientv3.OpPut(prefix+"leased", "value"),
		clientv3.OpPut(prefix+"leased", "", clientv3.WithIgnoreValue(), clientv3.WithLease(leaseID)), clientv3.OpDelete("recreated", clientv3.WithPrefix()),
	} {
		_, err := client.Do(ctx, operation)
		require.NoError(t, err)
	}
	response, err := client.Revoke(ctx, leaseID)
	require.NoError(t, err)
	return response.Header.Revision
}

func TestMaintenanceCausesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	for index, runStep := range []func(){
		func() { members[1].Stop(); members[1].Start() },
		func() {
			_, err := members[2].NewClient().Defragment(t.Context(), members[2].ClientURL)
			require.NoError(t, err)
		},
		func() {
			members = membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: members[0].SaveBackup()})
		},
		func() {
			members[1].Stop()
			require.NoError(t, os.RemoveAll(members[1].DataDirectory))
			members[1].Arguments = append(members[1].Arguments, "--initial-cluster-state", "existing")
			members[1].Start()
			waitForMetric(t, members[1], "levee_snapshots_installed_total", 1)
		},
	} {
		client := members[0].NewClient()
		_, err := client.Compact(t.Context(), writeEveryKindOfChange(t, client, fmt.Sprint("before", index)), clientv3.WithCompactPhysical())
		require.NoError(t, err)
		runStep()
		writeEveryKindOfChange(t, members[0].NewClient(), fmt.Sprint("after", index))
		requireConfirmedHashes(t, members...)
	}
}

// plantRows stops members, and stores values[index] under the key "planted" on members[index]. The state hashes stay equal, as after an error in a stored row.
func plantRows(t *testing.T, members []*membertest.Member, values ...string) {
	for _, m := range members {
		_, err := m.NewClient().Put(t.Context(), "kept", "value")
		require.NoError(t, err)
	}
	requireConfirmedHashes(t, members...)
	for _, m := range members {
		m.Stop()
	}
	for index, m := range members {
		editStore(t, m, func(writer *mvcc.Writer) {
			stateHash := writer.GetStateHash()
			current, _ := writer.GetRevisions()
			version := mvcc.Version{Key: []byte("planted"), Sequence: mvcc.Sequence{Revision: current + 1}, CreateRevision: current + 1, VersionNumber: 1}
			require.NoError(t, writer.ImportInline(version, mvcc.EncodeValue(nil, []byte(values[index])), len(values[index])))
			writer.EndRevision()
			// The Writer has no method that bypasses the state hash.
			field := reflect.Indirect(reflect.ValueOf(writer).Elem().FieldByName("state")).FieldByName("stateHash")
			*(*mvcc.StateHash)(field.Addr().UnsafePointer()) = stateHash
		})
		m.Arguments = append(m.Arguments, "--data-comparison-interval=1s")
	}
}

func TestPeriodicComparisonStopsAMemberWithAWrongRow(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	plantRows(t, members, "wrong", "right", "right")
	for _, m := range members {
		m.Start()
	}
	err := members[0].WaitForFailure()
	require.ErrorIs(t, err, divergence.ErrDiverged)
	require.ErrorContains(t, err, "stored keys and values")
	for _, m := range members[1:] {
		m.WaitUntilReady()
	}
}

// The data of a restore is an unconfirmed copy, like that of a snapshot.
func TestWrongRowAndItsCopyDoNotOutvoteAHealthyMember(t *testing.T) {
	t.Parallel()
	members := membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: membertest.StartCluster(t, 1)[0].SaveBackup()})
	plantRows(t, members, "wrong", "wrong", "right")
	for _, m := range members {
		m.Start()
	}
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(members, func(m *membertest.Member) bool {
			families, err := exposition.FetchFamilies(t.Context(), http.DefaultClient, m.ClientURL)
			return err == nil && families.SumSeries("levee_stored_data_mismatch") == 1
		})
	}, timeout, 20*time.Millisecond)
	for _, m := range members {
		_, err := m.NewClient().Put(t.Context(), "later", "value")
		require.NoError(t, err)
	}
}
