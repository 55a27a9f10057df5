package space

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/transfer/snapshot/etcdfile/etcdfiletest"
)

func runSnapshotCommand(t *testing.T, arguments ...string) (output string, err error) {
	combined, err := exec.CommandContext(verifytest.NewContext(t), verifytest.GetServerCommand(t)[0], append([]string{"snapshot"}, arguments...)...).CombinedOutput()
	return string(combined), err
}

func (c *cluster) saveBackup() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup.db")
	output, err := runSnapshotCommand(c.t, "save", path, "--endpoints", c.getLeader().ClientURL)
	require.NoError(c.t, err, output)
	return path
}

func TestExportFailsIfItsSortFileDoesNotFit(t *testing.T) {
	const keyCount = 600
	c := startCluster(t, 1, 256<<20)
	writer := c.openClient(c.getLeader())
	writer.requirePuts(keyCount)
	writer.compactPhysically()
	backupPath, outputDirectory := c.saveBackup(), filepath.Join(t.TempDir(), "output")
	backup, err := os.Stat(backupPath)
	require.NoError(t, err)
	mountDisk(t, outputDirectory, int(backup.Size())+keyCount*valueSizeBytes/4)

	output, err := runSnapshotCommand(t, "export", backupPath, filepath.Join(outputDirectory, "etcd.db"), "--memory-budget=128MiB")
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, output, "no space left on device")
	remaining, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestExportOmitsAPurgedPutOfTheCompactionRevision(t *testing.T) {
	c := startCluster(t, 1, 128<<20)
	member := c.getLeader()
	writer := c.openClient(member)
	_, err := writer.Txn(c.newContext()).Then(clientv3.OpPut("a", "kept"), clientv3.OpPut("z", "purged"), clientv3.OpDelete("z", clientv3.WithFromKey())).Commit()
	require.NoError(t, err)
	writer.compactPhysically()
	segments, err := filepath.Glob(filepath.Join(member.DataDirectory, "generation-1", "log", "*.log"))
	require.NoError(t, err)
	writer.requirePuts(100)
	_, err = writer.Defragment(c.newContext(), member.ClientURL)
	require.NoError(t, err)
	c.waitUntil("the log of the purged value is deleted", func() bool {
		_, err := os.Stat(segments[len(segments)-1])
		return err != nil
	})

	// Only the export of a fenced cluster has the history.
	_, err = pb.NewMaintenanceClient(writer.ActiveConnection()).Alarm(c.newContext(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT})
	require.NoError(t, err)
	output, err := runSnapshotCommand(t, "export", c.saveBackup(), filepath.Join(t.TempDir(), "etcd.db"), "--keep-revisions")
	require.NoError(t, err, output)
	require.Contains(t, output, "versions of keys: 102,")
}

func TestImportNeedsLittleMoreSpaceThanTheSnapshot(t *testing.T) {
	t.Parallel()
	snapshotPath, dataDirectory := etcdfiletest.CreateDatabase(t, 800, valueSizeBytes), filepath.Join(t.TempDir(), "data")
	snapshot, err := os.Stat(snapshotPath)
	require.NoError(t, err)
	mountDisk(t, dataDirectory, int(snapshot.Size())*5/4)
	output, err := runSnapshotCommand(t, "restore", snapshotPath, "--skip-hash-check", "--data-dir", dataDirectory)
	require.NoError(t, err, output)
}
