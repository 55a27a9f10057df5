package space

import (
	"math/rand/v2"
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
	writer := c.openClient(c.getLeader())
	writer.requirePuts(keyCount)
	writer.requirePuts(keyCount)
	c.requireExtractOnSmallDisk(remainingKeyCount*valueSizeBytes, func() int64 {
		deletion, err := writer.Delete(c.newContext(), formatKey(remainingKeyCount), clientv3.WithFromKey())
		require.NoError(t, err)
		return deletion.Header.Revision
	})
}

func TestExtractNeedsNoSpaceForTheHistoryOfAKey(t *testing.T) {
	c, value, random := startCluster(t, 1, 0), make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	writer := c.openClient(c.getLeader())
	var lastRevision int64
	for range 16 {
		_, _ = random.Read(value) // It never fails.
		response, err := writer.Put(c.newContext(), "key", string(value))
		require.NoError(t, err)
		lastRevision = response.Header.Revision
	}
	c.requireExtractOnSmallDisk(len(value), func() int64 { return lastRevision })
}

// requireExtractOnSmallDisk archives a snapshot and then the changes of writeChanges, and extracts them on a disk of four times liveBytes.
func (c *cluster) requireExtractOnSmallDisk(liveBytes int, writeChanges func() (lastRevision int64)) {
	t := c.t
	binary, archivePath := verifytest.GetServerCommand(t)[0], t.TempDir()
	recorder := exec.CommandContext(t.Context(), binary, "backup", "--archive", archivePath, "--work-dir", t.TempDir(), "--interval=50ms", "--endpoints", c.getLeader().ClientURL)
	require.NoError(t, recorder.Start())
	t.Cleanup(func() { _ = recorder.Wait() }) // The end of t.Context() has killed the process.
	store, err := objectstore.Open(archivePath, "")
	require.NoError(t, err)
	c.waitUntil("the archive has a snapshot", func() bool {
		names, err := store.ListObjects(t.Context(), "snapshots")
		return err == nil && len(names) > 0
	})
	lastRevision := writeChanges()
	c.waitUntil("the archive has the last change", func() bool {
		intervals, err := backup.Verify(t.Context(), store, t.TempDir(), func(string, int64, int64) {})
		return err == nil && int64(intervals[0].LastRevision) == lastRevision
	})

	outputPath := filepath.Join(t.TempDir(), "output", "backup.db")
	mountDisk(t, filepath.Dir(outputPath), 4*liveBytes)
	output, err := exec.CommandContext(c.newContext(), binary, "backup", "extract", outputPath, "--archive", archivePath, "--memory-budget=128MiB").CombinedOutput()
	require.NoError(t, err, "%s", output)
	extracted, err := os.Stat(outputPath)
	require.NoError(t, err)
	require.Greater(t, extracted.Size(), int64(liveBytes))
}
