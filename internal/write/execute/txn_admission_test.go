package execute_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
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
		select {
		case n.blocked <- struct{}{}:
		case <-ctx.Done():
		}
		select {
		case <-n.resumed:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", consensus.ErrTimeout, ctx.Err())
		}
	}
	return n.Propose(ctx, command)
}

// WaitLinearizable waits for the blocked proposals.
func (n *blockingNode) WaitLinearizable(context.Context) error {
	if n.proposalCount.Load() > 0 {
		<-n.resumed
	}
	return nil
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
		n.calls.Go(func() error {
			if err := n.executeTxn(ctx, request); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
		<-n.blocked
	}
	return n
}

func (n *blockingNode) requireQueued(t *testing.T, request *pb.TxnRequest) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	proposalCount := n.proposalCount.Load()
	err := n.executeTxn(ctx, request)
	require.True(t, errors.Is(err, context.DeadlineExceeded) || errors.Is(err, budget.ErrExhausted), "error %v", err)
	require.Equal(t, proposalCount, n.proposalCount.Load())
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

func TestUnappliedTxnsAreLimitedAfterTheirCallersHaveLeft(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct {
		request      *pb.TxnRequest
		minCostBytes int64
	}{
		"Puts":          {applytest.NewTxn(applytest.NewPut("a", ""), applytest.NewPut("b", "")), 2 * execute.OperationCostBytes},
		"range compare": {newConditionalPut("key/", "key0", pb.Compare_VERSION), 1000 * 128},
		// Unapplied Puts can fill a range that was empty when its cost was estimated.
		"deletion of an empty range": {applytest.NewTxn(applytest.NewDelete("empty/", "empty0")), 2 * execute.OperationCostBytes},
	} {
		t.Run(name, func(t *testing.T) {
			m := applytest.NewMember(t)
			putKeys(m, "key/", 1000)
			node := startBlockedTxns(t, m, load.request, 0)
			node.blockedCount = math.MaxInt64
			for isProposed := true; isProposed; {
				require.LessOrEqual(t, node.proposalCount.Load(), execute.InitialWindow/load.minCostBytes+1)
				isProposed = node.proposeAndCancel(load.request)
			}
			require.Greater(t, node.proposalCount.Load(), execute.InitialWindow/load.minCostBytes/2)
			node.blockedCount = 0
			require.NoError(t, node.executeTxn(execute.ExemptFromQueue(t.Context()), applytest.NewTxn(applytest.NewDelete("lock", ""))))
			node.resumeProposals(t)
			require.NoError(t, node.executeTxn(t.Context(), load.request))
		})
	}
}

// proposeAndCancel reports false if request is not proposed within a second.
func (n *blockingNode) proposeAndCancel(request *pb.TxnRequest) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	go func() {
		select {
		case <-n.blocked:
			cancel()
		case <-ctx.Done():
		}
	}()
	return errors.Is(n.executeTxn(ctx, request), consensus.ErrTimeout)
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
