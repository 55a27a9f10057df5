package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

func TestWriteWithAnOversizedResponseIsAppliedOnceAndReportsThat(t *testing.T) {
	t.Parallel()
	const rangeCount = 1100
	m := membertest.StartCluster(t, 1, "--max-txn-ops", "2000")[0]
	ctx, client := newWatchContext(t), m.NewClient()
	putWatchedKeys(t, client, 4, 500_000)
	ranges := slices.Repeat([]clientv3.Op{clientv3.OpGet("key/", clientv3.WithPrefix())}, rangeCount)
	_, err := client.Txn(ctx).Then(append(ranges, clientv3.OpPut("written", ""))...).Commit()
	require.ErrorContains(t, err, "the request was applied, but its response is too large")
	response, err := client.Get(ctx, "written")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, 1, response.Kvs[0].Version)
}
