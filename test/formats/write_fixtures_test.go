package formats

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

var writesFixtures = flag.Bool("write-fixtures", false, "replace testdata/VERSION with the files of this build")

// writeEveryOperation writes each kind of value and operation under prefix, and returns the revision after its first step.
func writeEveryOperation(t *testing.T, client *clientv3.Client, prefix string, leaseID clientv3.LeaseID) (firstRevision int64) {
	commit := func(operations ...clientv3.Op) int64 {
		response, err := client.Txn(t.Context()).If(clientv3.Compare(clientv3.Value(prefix+"missing"), "=", "value")).Else(operations...).Commit()
		require.NoError(t, err)
		return response.Header.Revision
	}
	revokedID := leaseID + 1
	for _, id := range []clientv3.LeaseID{leaseID, revokedID} {
		_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: int64(id), TTL: 3600 + int64(id)})
		require.NoError(t, err)
	}
	firstRevision = commit(
		clientv3.OpPut(prefix+"compressed", strings.Repeat("levee ", 50)), clientv3.OpPut(prefix+"\x00\xff", "\xff\x00"), clientv3.OpPut(prefix+"empty", ""),
		clientv3.OpPut(prefix+"deleted", "value"), clientv3.OpPut(prefix+"leased", "kept"), clientv3.OpPut(prefix+"revoked", "value", clientv3.WithLease(revokedID)))
	commit(
		clientv3.OpGet(prefix, clientv3.WithPrefix()), clientv3.OpDelete(prefix+"del", clientv3.WithPrefix()),
		clientv3.OpPut(prefix+"leased", "", clientv3.WithIgnoreValue(), clientv3.WithLease(leaseID)),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(prefix+"\x00\xff"), "=", 1)}, []clientv3.Op{clientv3.OpPut(prefix+"\x00\xff", "second")}, nil))
	_, err := client.Revoke(t.Context(), revokedID)
	require.NoError(t, err)
	_, err = v3lockpb.NewLockClient(client.ActiveConnection()).Lock(t.Context(), &v3lockpb.LockRequest{Name: []byte(prefix + "lock"), Lease: int64(leaseID)})
	require.NoError(t, err)
	return firstRevision
}

// TestWriteFixtures leaves data in the value store, in the log below the flushed index, and in the log above it.
func TestWriteFixtures(t *testing.T) {
	if !*writesFixtures {
		t.Skip("run `make format-fixtures`")
	}
	require.NotContains(t, releasedArchiveHashes, version.Levee, "the fixtures of a released version must not be regenerated")
	ctx, directory := t.Context(), t.TempDir()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Command: []string{membertest.BuildBinary(t), "serve"}, MemberCount: 1, DataDirectory: directory,
		ExtraArguments: []string{"--witness-directory", t.TempDir(), "--log-segment-size", "64KiB", "--value-copy-delay", "1h"},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	settings := clientv3.Config{Endpoints: cluster.GetEndpoints(), Logger: zap.NewNop()}
	client, err := clientv3.New(settings)
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	setAlarm := func(action pb.AlarmRequest_AlarmAction, memberID uint64) {
		requireSuccess(pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: memberID, Alarm: pb.AlarmType_NOSPACE}))
	}

	revision := writeEveryOperation(t, client, "copied/", 10)
	requireSuccess(client.Compact(ctx, revision))
	requireSuccess(client.Defragment(ctx, settings.Endpoints[0]))
	writeEveryOperation(t, client, "flushed/", 20)
	// A restore clears the alarms. Taking a backup flushes the index.
	backupDump := dumpContents(t, client)
	setAlarm(pb.AlarmRequest_ACTIVATE, 1)
	requireSuccess(etcdsnapshot.SaveWithVersion(ctx, zap.NewNop(), settings, filepath.Join(directory, backupName)))
	setAlarm(pb.AlarmRequest_DEACTIVATE, 1)
	writeEveryOperation(t, client, "replayed/", 30)
	requireSuccess(client.Compact(ctx, revision+1))
	setAlarm(pb.AlarmRequest_ACTIVATE, 2)
	dataDump := dumpContents(t, client)
	member := cluster.GetMembers()[0]
	require.NoError(t, errors.Join(member.Kill(), os.Remove(member.LogPath)))

	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close()))
	outputDirectory := filepath.Join("testdata", version.Levee)
	require.NoError(t, os.MkdirAll(outputDirectory, 0o755))
	for name, contents := range map[string][]byte{archiveName: archive.Bytes(), dataDumpName: []byte(dataDump), backupDumpName: []byte(backupDump)} {
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, name), contents, 0o644))
	}
}
