package migration

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

func runProgram(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func requireEtcd(t *testing.T) {
	for _, name := range []string{"etcd", "etcdutl"} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%s is not in PATH; `make cluster-test` builds it", name)
		}
	}
}

// startEtcd starts etcd at the addresses of a new member, from the snapshot at path unless that is empty.
func startEtcd(t *testing.T, path string, restoreFlags ...string) *membertest.Member {
	requireEtcd(t)
	m := membertest.New(t, "etcd")
	flags := []string{"--data-dir", m.DataDirectory, "--initial-cluster", "default=" + m.PeerURL, "--initial-advertise-peer-urls", m.PeerURL}
	if path != "" {
		runProgram(t, "etcdutl", "snapshot", "status", path)
		runProgram(t, "etcdutl", slices.Concat([]string{"snapshot", "restore", path}, flags, restoreFlags)...)
	}
	process := exec.CommandContext(t.Context(), "etcd", append(flags, "--log-level=error",
		"--listen-peer-urls", m.PeerURL, "--listen-client-urls", m.ClientURL, "--advertise-client-urls", m.ClientURL)...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	m.WaitUntilReady()
	return m
}

// exportBackup returns the path of the etcd snapshot.
func exportBackup(t *testing.T, binary, backupPath string, flags ...string) string {
	path := filepath.Join(t.TempDir(), "etcd.db")
	runProgram(t, binary, append([]string{"snapshot", "export", backupPath, path, "--memory-budget=128MiB"}, flags...)...)
	files, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{path}, files, "temporary files are removed")
	return path
}

// exportToEtcd fences source during its backup.
func exportToEtcd(t *testing.T, binary string, source *membertest.Member, restoreFlags ...string) *membertest.Member {
	runProgram(t, binary, "migrate", "fence", "--endpoints", source.ClientURL)
	path := exportBackup(t, binary, source.SaveBackup(), "--keep-revisions")
	_, err := source.NewClient().AlarmDisarm(t.Context(), &clientv3.AlarmMember{})
	require.NoError(t, err)
	return startEtcd(t, path, restoreFlags...)
}

// writeRandomKeys grants a lease, and returns the revision of its last write, which puts one key and deletes another.
func writeRandomKeys(t *testing.T, client *clientv3.Client, seed byte) int64 {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	grant, err := client.Grant(t.Context(), 1000+int64(seed))
	require.NoError(t, err)
	commitOperations := func(operations ...clientv3.Op) int64 {
		response, err := client.Txn(t.Context()).Then(operations...).Commit()
		require.NoError(t, err)
		return response.Header.Revision
	}
	for range 20 {
		var operations []clientv3.Op
		for _, number := range random.Perm(2000)[:100] {
			key, value := fmt.Sprintf("/key/\xff%d", number), make([]byte, random.IntN(4)*5000)
			_, _ = source.Read(value)
			operations = append(operations, []clientv3.Op{
				clientv3.OpDelete(key), clientv3.OpPut(key, string(value)), clientv3.OpPut(key, string(value), clientv3.WithLease(grant.ID)),
			}[random.IntN(3)])
		}
		commitOperations(append(operations, clientv3.OpPut("/deleted", ""))...)
	}
	return commitOperations(clientv3.OpDelete("/deleted"), clientv3.OpPut("/last", "value"))
}

// readState returns the encoded keys at the compaction revision and now, the events between them, and the leases.
func readState(t *testing.T, client *clientv3.Client, compacted int64) (state []string) {
	addMessage := func(message proto.Message) {
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		state = append(state, string(encoded))
	}
	_, err := client.Get(t.Context(), "/", clientv3.WithRev(compacted-1))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	var current int64
	for _, revision := range []int64{compacted, 0} {
		response, err := client.Get(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(revision))
		require.NoError(t, err)
		current = response.Header.Revision
		for _, keyValue := range response.Kvs {
			addMessage(keyValue)
		}
	}
	for response := range client.Watch(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(compacted)) {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			addMessage(event.Kv)
		}
		if response.Events[len(response.Events)-1].Kv.ModRevision == current {
			break
		}
	}
	listing, err := client.Leases(t.Context())
	require.NoError(t, err)
	leases := map[clientv3.LeaseID]string{}
	for _, lease := range listing.Leases {
		response, err := client.TimeToLive(t.Context(), lease.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		leases[lease.ID] = fmt.Sprint(response.GrantedTTL, len(response.Keys))
	}
	return append(state, fmt.Sprint(current, leases))
}

func TestDataMovesFromEtcdToLeveeAndBack(t *testing.T) {
	t.Parallel()
	original, binary, levee := startEtcd(t, ""), membertest.BuildBinary(t), membertest.New(t, "a")
	writeRandomKeys(t, original.NewClient(), 1)
	runProgram(t, binary, "snapshot", "restore", original.SaveBackup(), "--keep-revisions", "--name=a", "--data-dir", levee.DataDirectory, "--initial-advertise-peer-urls", levee.PeerURL)
	membertest.StartMembers([]*membertest.Member{levee})
	client := levee.NewClient()
	compacted := writeRandomKeys(t, client, 2)
	_, err := client.Compact(t.Context(), compacted, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	current := writeRandomKeys(t, client, 3)

	restored := exportToEtcd(t, binary, levee).NewClient()
	expected, actual := readState(t, client, compacted), readState(t, restored, compacted)
	require.Equal(t, len(expected), len(actual))
	for index := range expected {
		require.Equal(t, expected[index], actual[index], "element %d", index)
	}
	require.Equal(t, current+21, writeRandomKeys(t, restored, 4))
	_, err = restored.Compact(t.Context(), current, clientv3.WithCompactPhysical())
	require.NoError(t, err)
}

func TestExportKeepsARevisionThatHasNoEvent(t *testing.T) {
	t.Parallel()
	binary, levee := membertest.BuildBinary(t), membertest.StartCluster(t, 1)[0]
	requireEqualExport := func() {
		expected, err := levee.NewClient().Get(t.Context(), "key")
		require.NoError(t, err)
		actual, err := exportToEtcd(t, binary, levee).NewClient().Get(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, []int64{expected.Header.Revision, expected.Count}, []int64{actual.Header.Revision, actual.Count})
	}
	requireEqualExport()
	_, err := levee.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	levee.Stop()
	membertest.StartMembers([]*membertest.Member{levee}, "--force-new-cluster")
	requireEqualExport()
}

func TestEtcdBumpsAnExportedRevisionThatHasNoEvent(t *testing.T) {
	t.Parallel()
	const revisionBump = 1000
	binary, levee, imported := membertest.BuildBinary(t), membertest.StartCluster(t, 1)[0], membertest.New(t, "a")
	_, err := levee.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	levee.Stop()
	membertest.StartMembers([]*membertest.Member{levee}, "--force-new-cluster")
	original, err := levee.NewClient().Get(t.Context(), "key")
	require.NoError(t, err)

	etcd := exportToEtcd(t, binary, levee, fmt.Sprint("--bump-revision=", revisionBump), "--mark-compacted")
	runProgram(t, binary, "snapshot", "restore", etcd.SaveBackup(), "--keep-revisions", "--name=a", "--data-dir", imported.DataDirectory, "--initial-advertise-peer-urls", imported.PeerURL)
	membertest.StartMembers([]*membertest.Member{imported})
	for _, member := range []*membertest.Member{etcd, imported} {
		response, err := member.NewClient().Get(t.Context(), "", clientv3.WithFromKey())
		require.NoError(t, err)
		require.Equal(t, original.Header.Revision+revisionBump, response.Header.Revision)
		require.Len(t, response.Kvs, 1)
	}
}

func TestExportOfUnfencedBackupReusesNoRevision(t *testing.T) {
	t.Parallel()
	binary, levee := membertest.BuildBinary(t), membertest.StartCluster(t, 1)[0]
	client := levee.NewClient()
	expected, err := client.Get(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(writeRandomKeys(t, client, 1)))
	require.NoError(t, err)
	backupPath := levee.SaveBackup()
	lost, err := client.Delete(t.Context(), "/last")
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), binary, "snapshot", "export", backupPath, backupPath+".etcd", "--keep-revisions").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "levee migrate fence")

	restored := startEtcd(t, exportBackup(t, binary, backupPath)).NewClient()
	actual, err := restored.Get(t.Context(), "/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Greater(t, actual.Header.Revision, lost.Header.Revision)
	require.True(t, proto.Equal(&pb.RangeResponse{Kvs: expected.Kvs}, &pb.RangeResponse{Kvs: actual.Kvs}))
	resumed := <-restored.Watch(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(lost.Header.Revision+1))
	require.ErrorIs(t, resumed.Err(), rpctypes.ErrCompacted)
}
