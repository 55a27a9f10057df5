package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

func TestExportRefusesTheRevisionsThatAnImportHasSkipped(t *testing.T) {
	t.Parallel()
	original, binary, levee := startEtcd(t, ""), membertest.BuildBinary(t), membertest.New(t, "a")
	putKey := func(client *clientv3.Client, key string) (revision int64) {
		response, err := client.Put(t.Context(), key, "value")
		require.NoError(t, err)
		return response.Header.Revision
	}
	putKey(original.NewClient(), "/kept")
	runProgram(t, binary, "snapshot", "restore", original.SaveBackup(), "--keep-revisions", "--name=a", "--data-dir", levee.DataDirectory, "--initial-advertise-peer-urls", levee.PeerURL)
	lostRevision := putKey(original.NewClient(), "/lost")
	membertest.StartMembers([]*membertest.Member{levee})

	// The first export precedes Levee's first write.
	for _, expectedKeyCount := range []int{1, 2} {
		exported := exportToEtcd(t, binary, levee).NewClient()
		listed, err := exported.Get(t.Context(), "/", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Len(t, listed.Kvs, expectedKeyCount)
		newRevision := putKey(exported, "/new")
		require.Greater(t, newRevision, lostRevision)
		stale := <-exported.Watch(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(lostRevision+1))
		require.ErrorIs(t, stale.Err(), rpctypes.ErrCompacted)
		resumed := <-exported.Watch(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(listed.Header.Revision+1))
		require.NoError(t, resumed.Err())
		require.Equal(t, newRevision, resumed.Events[0].Kv.ModRevision)
		putKey(levee.NewClient(), "/written")
	}
}
