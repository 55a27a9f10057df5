package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestExportRefusesBadInputAndKeepsAnExistingOutput(t *testing.T) {
	backupPath, exportedPath, emptyDirectory := membertest.StartCluster(t, 1)[0].SaveBackup(), filepath.Join(t.TempDir(), "etcd.db"), t.TempDir()
	exportFile := func(inputPath, outputPath string) error {
		_, err := runCommand(t, "snapshot", "export", inputPath, outputPath)
		return err
	}
	require.NoError(t, exportFile(backupPath, exportedPath))
	require.ErrorIs(t, exportFile(backupPath, backupPath), fs.ErrExist)
	require.ErrorContains(t, exportFile(exportedPath, emptyDirectory+"/output"), "an etcd snapshot already")
	contents, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	contents[len(contents)-1]++
	require.NoError(t, os.WriteFile(backupPath, contents, 0o600))
	require.ErrorIs(t, exportFile(backupPath, emptyDirectory+"/output"), snapshot.ErrDamaged)
	entries, err := os.ReadDir(emptyDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
