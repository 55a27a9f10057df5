package space

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

// The snapshot has overwritten values, and most of its keys are deleted afterwards.
func TestExtractNeedsSpaceInProportionToItsOutput(t *testing.T) {
	const keyCount, remainingKeyCount = 200, 20
	c := startCluster(t, 1, 0)
	writer, binary, archivePath := c.openClient(c.getLeader()), verifytest.GetServerCommand(t)[0], t.TempDir()
	writer.requirePuts(keyCount)
	writer.requirePuts(keyCount)
	recorder := exec.CommandContext(t.Context(), binary, "backup", "--archive", archivePath, "--work-dir", t.TempDir(), "--interval=50ms", "--endpoints", c.getLeader().ClientURL)
	require.NoError(t, recorder.Start())
	t.Cleanup(func() { _ = recorder.Wait() }) // The end of t.Context() has killed the process.
	store, err := objectstore.Open(archivePath, "")
	require.NoError(t, err)
	c.waitUntil("the archive has a snapshot", func() bool {
		names, err := store.ListObjects(t.Context(), "snapshots")
		return err == nil && len(names) > 0
	})
	deletion, err := writer.Delete(c.newContext(), formatKey(remainingKeyCount), clientv3.WithFromKey())
	require.NoError(t, err)
	c.waitUntil("the archive has the deletion", func() bool {
		intervals, err := backup.Verify(t.Context(), store, t.TempDir(), func(string, int64, int64) {})
		return err == nil && int64(intervals[0].LastRevision) == deletion.Header.Revision
	})

	outputPath := filepath.Join(t.TempDir(), "output", "backup.db")
	mountDisk(t, filepath.Dir(outputPath), 4*remainingKeyCount*valueSizeBytes)
	output, err := exec.CommandContext(c.newContext(), binary, "backup", "extract", outputPath, "--archive", archivePath, "--memory-budget=128MiB").CombinedOutput()
	require.NoError(t, err, "%s", output)
	extracted, err := os.Stat(outputPath)
	require.NoError(t, err)
	require.Greater(t, extracted.Size(), int64(remainingKeyCount*valueSizeBytes))
}
