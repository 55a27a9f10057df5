package space

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/verifytest"
)

func (c *cluster) runSnapshotCommand(arguments ...string) (output string, err error) {
	combined, err := exec.CommandContext(c.newContext(), verifytest.GetServerCommand(c.t)[0], append([]string{"snapshot"}, arguments...)...).CombinedOutput()
	return string(combined), err
}

func TestExportFailsIfItsSortFileDoesNotFit(t *testing.T) {
	const keyCount = 600
	c := startCluster(t, 1, 256<<20)
	writer := c.openClient(c.getLeader())
	writer.requirePuts(keyCount)
	writer.compactPhysically()
	backupPath, outputDirectory := filepath.Join(t.TempDir(), "backup.db"), filepath.Join(t.TempDir(), "output")
	output, err := c.runSnapshotCommand("save", backupPath, "--endpoints", c.getLeader().ClientURL)
	require.NoError(t, err, output)
	backup, err := os.Stat(backupPath)
	require.NoError(t, err)
	mountDisk(t, outputDirectory, int(backup.Size())+keyCount*valueSizeBytes/4)

	output, err = c.runSnapshotCommand("export", backupPath, filepath.Join(outputDirectory, "etcd.db"), "--memory-budget=128MiB")
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, output, "no space left on device")
	remaining, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
