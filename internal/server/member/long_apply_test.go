package member_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// Entries are applied in order, so the delay grows with the deletion. See journal/bugs/large-deletion-delays-writes.md.
func TestLargeDeletionDoesNotDelayOtherWrites(t *testing.T) {
	expectedfailure.RunIntermittent(t, "a Put of another key waited", func(t *testing.T) {
		const txnCount, keysPerTxn = 40, 128
		client := membertest.StartCluster(t, 1)[0].NewClient()
		for txnIndex := range txnCount {
			var puts []clientv3.Op
			for keyIndex := range keysPerTxn {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("deleted/%03d/%03d", txnIndex, keyIndex), ""))
			}
			_, err := client.Txn(t.Context()).Then(puts...).Commit()
			require.NoError(t, err)
		}
		result, startTime := make(chan error, 1), time.Now()
		go func() {
			_, err := client.Delete(t.Context(), "deleted/", clientv3.WithPrefix())
			result <- err
		}()
		var longestPut time.Duration
		var putErr error
		for len(result) == 0 && putErr == nil {
			putTime := time.Now()
			_, putErr = client.Put(t.Context(), "other", "")
			longestPut = max(longestPut, time.Since(putTime))
		}
		require.Less(t, longestPut, time.Since(startTime)/4, "a Put of another key waited for the deletion")
		require.NoError(t, putErr, "a Put of another key waited beyond its timeout")
		require.NoError(t, <-result)
	})
}
