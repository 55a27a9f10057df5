package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"

	"levee.example/levee/internal/member/membertest"
)

func TestSnapshotStatusAndRestore(t *testing.T) {
	source := membertest.StartCluster(t, 1)[0]
	_, err := source.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.db")
	_, err = etcdsnapshot.SaveWithVersion(t.Context(), zap.NewNop(), clientv3.Config{Endpoints: []string{source.ClientURL}, Logger: zap.NewNop()}, path)
	require.NoError(t, err)

	output, err := runCommand(t, "snapshot", "status", path)
	require.NoError(t, err)
	require.Regexp(t, `(?s)Revision: +2\n.*Keys: +1\n.*\(verified\)`, output)
	output, err = runCommand(t, "snapshot", "status", path, "-w", "json")
	require.NoError(t, err)
	require.Contains(t, output, `"totalKey":1`)
	_, err = runCommand(t, "snapshot", "status", path, "-w", "yaml")
	require.ErrorContains(t, err, "--write-out")

	restored := membertest.New(t, "restored")
	output, err = runCommand(t, "snapshot", "restore", path, "--name", restored.Name, "--data-dir", restored.DataDirectory,
		"--initial-advertise-peer-urls", restored.PeerURL, "--bump-revision", "100", "--mark-compacted")
	require.NoError(t, err)
	require.Contains(t, output, "at revision 102")
	restored.Start()
	restored.WaitUntilReady()
	response, err := restored.NewClient().Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}
