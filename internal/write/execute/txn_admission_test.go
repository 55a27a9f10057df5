package execute_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
)

// blockingNode delays its first blockedCount proposals until resumed is closed, or until the proposal's context ends.
type blockingNode struct {
	*applytest.Member
	executor         *execute.Executor
	blockedCount     int64
	proposalCount    atomic.Int64
	blocked, resumed chan struct{}
	calls            errgroup.Group
}

func (n *blockingNode) ProposeWithOptions(ctx context.Context, command []byte, _ consensus.ProposalOptions) (any, error) {
	if n.proposalCount.Add(1) <= n.blockedCount {
		n.blocked <- struct{}{}
		select {
		case <-n.resumed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return n.Propose(ctx, command)
}

func (n *blockingNode) executeTxn(ctx context.Context, request *pb.TxnRequest) error {
	result, err := n.executor.ExecuteTxn(ctx, 0, request)
	if err == nil {
		result.Release()
	}
	return err
}

// startBlockedTxns returns a node with count unapplied copies of request, whose callers have canceled them.
func startBlockedTxns(t *testing.T, m *applytest.Member, request *pb.TxnRequest, count int64) *blockingNode {
	n := &blockingNode{Member: m, blockedCount: count, blocked: make(chan struct{}), resumed: make(chan struct{})}
	n.executor = execute.NewExecutor(execute.Options{Node: n, Applier: m.Applier, Store: m.Store})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range count {
		n.calls.Go(func() error { return n.executeTxn(ctx, request) })
		<-n.blocked
	}
	return n
}

func (n *blockingNode) requireQueued(t *testing.T, request *pb.TxnRequest) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, n.executeTxn(ctx, request), context.DeadlineExceeded)
}

func (n *blockingNode) resumeProposals(t *testing.T) {
	close(n.resumed)
	require.NoError(t, n.calls.Wait())
}

func putKeys(m *applytest.Member, prefix string, keyCount int) {
	for first := 0; first < keyCount; first += applytest.MaxOperationCount {
		request := applytest.NewTxn()
		for index := first; index < min(first+applytest.MaxOperationCount, keyCount); index++ {
			request.Success = append(request.Success, applytest.NewPut(fmt.Sprintf("%s%04d", prefix, index), "value"))
		}
		m.RunTxn(request)
	}
}

func newConditionalPut(key, rangeEnd string, target pb.Compare_CompareTarget) *pb.TxnRequest {
	request := applytest.NewTxn(applytest.NewPut("result", ""))
	request.Compare = []*pb.Compare{{Key: []byte(key), RangeEnd: []byte(rangeEnd), Target: target, Result: pb.Compare_GREATER}}
	return request
}

func TestOnlyOneLargeTxnIsUnapplied(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	putKeys(m, "many/", 3000)
	putKeys(m, "deleted/", 3000)
	putKeys(m, "few/", 100)
	putKeys(m, "long/"+strings.Repeat("k", 8000), 100)
	// The store would remember that the range of one DeleteRange is empty.
	for first := 0; first < 3000; first += 500 {
		m.RunTxn(applytest.NewTxn(applytest.NewDelete(fmt.Sprintf("deleted/%04d", first), fmt.Sprintf("deleted/%04d", first+500))))
	}
	m.RunTxn(applytest.NewTxn(applytest.NewPut("value", strings.Repeat("v", 1<<20))))
	largeTxn := newConditionalPut("many/", "many0", pb.Compare_VERSION)
	node := startBlockedTxns(t, m, largeTxn, 1)

	node.requireQueued(t, &pb.TxnRequest{Failure: []*pb.RequestOp{applytest.WrapTxn(largeTxn)}})
	node.requireQueued(t, newConditionalPut("long/", "long0", pb.Compare_VERSION))
	node.requireQueued(t, newConditionalPut("few/", "few0", pb.Compare_VALUE))
	node.requireQueued(t, newConditionalPut("value", "", pb.Compare_VALUE))
	node.requireQueued(t, applytest.NewTxn(applytest.NewDelete("many/", "many0")))
	node.requireQueued(t, applytest.NewTxn(applytest.NewDelete("deleted/", "deleted0")))
	require.ErrorIs(t, node.executeTxn(t.Context(), largeTxn), budget.ErrExhausted)

	require.NoError(t, node.executeTxn(t.Context(), newConditionalPut("few/", "few0", pb.Compare_VERSION)))
	require.NoError(t, node.executeTxn(t.Context(), applytest.NewTxn(applytest.NewDelete("few/", "few0"))))
	node.resumeProposals(t)
	require.NoError(t, node.executeTxn(t.Context(), largeTxn))
}

func TestTotalCostOfUnappliedTxnsIsLimited(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	putKeys(m, "key/", 1000)
	request := newConditionalPut("key/", "key0", pb.Compare_VERSION)
	costBytes, err := apply.EstimateCostBytes(m.Store, apply.SummarizeTxn(request).UnboundedReads)
	require.NoError(t, err)
	require.Less(t, costBytes, int64(apply.MaxEstimatedCostBytes))
	node := startBlockedTxns(t, m, request, execute.MaxUnappliedCostBytes/costBytes)
	node.requireQueued(t, request)
	require.NoError(t, node.executeTxn(t.Context(), newConditionalPut("key/", "key/0010", pb.Compare_VERSION)))
	node.resumeProposals(t)
	require.NoError(t, node.executeTxn(t.Context(), request))
}

func TestRangeCompareExaminesEveryKeyAcrossSteps(t *testing.T) {
	t.Parallel()
	const keyCount = 140
	m, prefix := applytest.NewMember(t), "long/"+strings.Repeat("k", 8000)
	putKeys(m, prefix, keyCount)
	for index := range keyCount {
		revision := m.RunTxn(applytest.NewTxn(applytest.NewPut(fmt.Sprintf("%s%04d", prefix, index), ""))).Revision
		compare := applytest.NewModCompare("long/", int64(revision))
		compare.RangeEnd, compare.Result = []byte("long0"), pb.Compare_NOT_EQUAL
		for _, operations := range [][]*pb.RequestOp{nil, {applytest.NewPut("result", "")}} {
			require.False(t, m.RunTxn(&pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: operations}).Succeeded, "key %d", index)
		}
	}
}
