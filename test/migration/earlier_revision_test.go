package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestEarlierRevisionOfAnEtcdSnapshot(t *testing.T) {
	t.Parallel()
	source := startProcessCluster(t, "etcd", 1).members[0]
	client := source.NewClient()
	require.NoError(t, getError(client.Compact(t.Context(), writeRandomKeys(t, client, 1))))
	revision, last := writeRandomKeys(t, client, 2), writeRandomKeys(t, client, 3)
	expected, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.NoError(t, err)
	restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: source.SaveBackup(), Revision: mvcc.Revision(revision)})[0]
	actual, err := restored.NewClient().Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	require.NotEmpty(t, expected.Kvs)
	require.Equal(t, expected.Kvs, actual.Kvs)
	require.Greater(t, actual.Header.Revision, last)
}
