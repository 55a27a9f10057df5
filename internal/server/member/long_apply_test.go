package member_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
)

// Other requests wait only for the keys that apply deletes itself. BenchmarkScale in test/differential measures that time.
func TestLargeDeletionDoesNotDelayOtherWrites(t *testing.T) {
	t.Parallel()
	const txnCount, keysPerTxn, keyBytes = 6, 128, 1920
	const keyCount, appliedKeyCount = txnCount * keysPerTxn, (512 << 10) / (keyBytes + 128)
	member := membertest.StartCluster(t, 1)[0]
	client := member.NewClient()
	for round := range 2 {
		lease, err := client.Grant(t.Context(), 3600)
		require.NoError(t, err)
		for txnIndex := range txnCount {
			var puts []clientv3.Op
			for keyIndex := range keysPerTxn {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("%0*d", keyBytes, txnIndex*keysPerTxn+keyIndex), "", clientv3.WithLease(lease.ID)))
			}
			_, err := client.Txn(t.Context()).Then(puts...).Commit()
			require.NoError(t, err)
		}
		if round == 0 {
			deleted, err := client.Delete(t.Context(), "0", clientv3.WithPrefix())
			require.NoError(t, err)
			require.EqualValues(t, keyCount, deleted.Deleted)
		}
		_, err = client.Revoke(t.Context(), lease.ID)
		require.NoError(t, err)
		remaining, err := client.Get(t.Context(), "0", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Zero(t, remaining.Count)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			families, err := exposition.FetchFamilies(t.Context(), http.DefaultClient, member.ClientURL)
			require.NoError(collect, err)
			backgroundCount := exposition.GetValue(families["levee_mvcc_background_deleted_keys_total"].GetMetric()[0])
			require.EqualValues(collect, (round+1)*(keyCount-appliedKeyCount), backgroundCount)
		}, time.Minute, 10*time.Millisecond)
	}
}
