package main

import (
	"os"
	"path/filepath"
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
