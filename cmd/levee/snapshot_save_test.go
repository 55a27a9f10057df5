package main

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestOverlappingSavesShareNoTemporaryFile(t *testing.T) {
	t.Parallel()
	source := membertest.StartCluster(t, 1)[0]
	client, directory := clientv3.Config{Endpoints: []string{source.ClientURL}}, t.TempDir()
	path := filepath.Join(directory, "backup.db")
	saveSecondBackup := sync.OnceFunc(func() {
		_, err := source.NewClient().Put(t.Context(), "key", "value")
		require.NoError(t, err)
		_, err = saveVerifiedBackup(t.Context(), client, path, nil)
		require.NoError(t, err)
	})
	expected, err := saveVerifiedBackup(t.Context(), client, path, func(string, int64, int64) { saveSecondBackup() })
	require.NoError(t, err)

	actual, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestSaveTriesEachEndpointAndWritesToStandardOutput(t *testing.T) {
	t.Parallel()
	stopped, source := membertest.New(t, "stopped"), membertest.StartCluster(t, 1)[0]
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	var log strings.Builder
	command := newRootCommand()
	command.SetOut(output)
	command.SetErr(&log)
	command.SetArgs([]string{"snapshot", "save", "-", "--endpoints", stopped.ClientURL + "," + source.ClientURL})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.NoError(t, output.Close())

	status, err := snapshot.GetStatus(t.Context(), output.Name(), nil)
	require.NoError(t, err)
	require.True(t, status.IsHashVerified)
	require.Regexp(t, "(?s)connection refused.*"+status.SHA256, log.String())
}
