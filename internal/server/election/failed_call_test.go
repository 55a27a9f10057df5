package election_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/member/membertest"
)

// runInterceptedCampaign runs a Campaign on the member's handler. Each of its Txns passes through intercept, which may execute it.
func (c *client) runInterceptedCampaign(ctx context.Context, leaseID int64, intercept func(request *pb.TxnRequest, execute func() error) error) error {
	handlers := api.IndexMethods(c.member.GetRoutes().Handlers)
	txn := handlers[pb.KV_Txn_FullMethodName]
	serve := func(stream api.Stream) error {
		request := new(pb.TxnRequest)
		if _, err := stream.Receive(request); err != nil {
			return err
		}
		return intercept(request, func() error {
			if err := stream.Context().Err(); err != nil {
				return err
			}
			return txn.Serve(stream)
		})
	}
	methods := []api.Method{{Method: txn.Method, Serve: serve}, handlers[pb.Watch_Watch_FullMethodName]}
	return election.AcquireName(ctx, methods, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID, Value: []byte("late")})
}

// runLateCampaign delays the Txn with txnIndex until the caller has left and repeat has returned.
func (c *client) runLateCampaign(leaseID int64, txnIndex int, repeat func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	err := c.runInterceptedCampaign(ctx, leaseID, func(_ *pb.TxnRequest, execute func() error) error {
		if txnIndex--; txnIndex == -1 {
			cancel()
			repeat()
		}
		return execute()
	})
	require.Error(c.t, err)
	require.Negative(c.t, txnIndex)
}

func TestLateCallKeepsThePositionOfItsRepetition(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	holderID, waiterID := c.grantLease(), c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	var repeated <-chan error
	c.runLateCampaign(waiterID, 0, func() {
		repeated = c.startLock(c.ctx, waiterID)
		c.waitForWrites(2)
	})
	require.NoError(t, c.releaseLock(holderID))
	require.NoError(t, <-repeated)
}

func TestLateCampaignKeepsAProclaimedValue(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	leaseID := c.grantLease()
	// The key is new in the first round. In the second, the late call has read it before it is delayed.
	for txnIndex := range 2 {
		c.runLateCampaign(leaseID, txnIndex, func() {
			response, err := c.elections.Campaign(c.ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID})
			require.NoError(t, err)
			c.requireSuccess(c.elections.Proclaim(c.ctx, &v3electionpb.ProclaimRequest{Leader: response.Leader, Value: []byte("ready")}))
		})
		leader, err := c.elections.Leader(c.ctx, &v3electionpb.LeaderRequest{Name: []byte(name)})
		require.NoError(t, err)
		require.Equal(t, "ready", string(leader.Kv.Value), "txnIndex=%d", txnIndex)
	}
}

func TestCanceledRepetitionDeletesTheKeyOfACanceledCall(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	holderID, waiterID := c.grantLease(), c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.runLateCampaign(waiterID, 1, func() {
		c.startLock(ctx, waiterID)
		c.waitForWrites(3)
	})
	cancel()
	c.waitForWrites(1)
}

func TestCallWhoseReadOfTheQueueTimesOutDeletesItsKey(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	err := c.runInterceptedCampaign(c.ctx, c.grantLease(), func(request *pb.TxnRequest, execute func() error) error {
		err := execute()
		if slices.ContainsFunc(request.Success, func(operation *pb.RequestOp) bool { return len(operation.GetRequestRange().GetRangeEnd()) > 0 }) {
			return rpctypes.ErrGRPCTimeout
		}
		return err
	})
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	queue, err := c.Get(c.ctx, name, clientv3.WithPrefix())
	require.NoError(t, err)
	require.Empty(t, queue.Kvs)
}

func TestLockSucceedsBesideUnreadListsOfItsConnection(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0])
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	for index := range 64 {
		c.requireSuccess(c.Put(c.ctx, fmt.Sprint("list/", index), string(value)))
	}
	leaseID := c.grantLease()
	for range 100 {
		c.requireSuccess(pb.NewKVClient(c.ActiveConnection()).RangeStream(c.ctx, &pb.RangeRequest{Key: []byte("list/"), RangeEnd: []byte("list0")}))
	}
	// The lists fill the connection's share of the memory for responses during the first rounds.
	for range 50 {
		require.NoError(t, <-c.startLock(c.ctx, leaseID))
		require.NoError(t, c.releaseLock(leaseID))
	}
}
