package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

// Release 0.4.0 does not suspend its quota during a reload.
func TestReloadCompactsAStandbyOfAnEarlierReleaseToFitItsQuota(t *testing.T) {
	t.Parallel()
	// The quota holds about 50 values.
	source, target := membertest.StartCluster(t, 1)[0], startProcessCluster(t, "levee-0.4.0", 1, "--quota-backend-bytes=2600000")
	client, m := source.NewClient(), newMigrator(t, membertest.BuildBinary(t), []string{source.ClientURL}, target.endpoints)
	putKeys(t, client, "old/", 40, 1, 100_000)
	m.startUntil("following the source").kill()
	require.NoError(t, getError(client.Delete(t.Context(), "old/", clientv3.WithPrefix())))
	putKeys(t, client, "new/", 40, 1, 100_000)
	expected, err := client.Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	require.NoError(t, getError(client.Compact(t.Context(), expected.Header.Revision)))
	require.True(t, m.startCommand().waitForLine("following the source"))
	actual, err := target.members[0].NewClient().Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithSerializable())
	require.NoError(t, err)
	require.Equal(t, hashValues(expected), hashValues(actual))
}
