package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestCallThatLosesItsQuorumLeavesNoKey(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the key of the failed call blocks the name", func(t *testing.T) {
		c, txnCount := newClient(t, membertest.StartCluster(t, 1)[0]), 0
		err := c.runInterceptedCampaign(c.ctx, c.grantLease(), func(_ *pb.TxnRequest, execute func() error) error {
			// The first Txn writes the key. The quorum is lost for the read of the queue and for one cleanup.
			if txnCount++; txnCount == 2 || txnCount == 3 {
				return rpctypes.ErrGRPCNoLeader
			}
			return execute()
		})
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
		queue, err := c.Get(c.ctx, name, clientv3.WithPrefix())
		require.NoError(t, err)
		require.Empty(t, queue.Kvs, "the key of the failed call blocks the name")
	})
}
