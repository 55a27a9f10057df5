package execute_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
)

// interceptingNode calls onFirstResult between the apply of its first proposal and the return of that result.
type interceptingNode struct {
	*applytest.Member
	onFirstResult func(result any)
}

func (n *interceptingNode) Propose(ctx context.Context, command []byte) (any, error) {
	result, err := n.Member.Propose(ctx, command)
	if onFirstResult := n.onFirstResult; onFirstResult != nil && err == nil {
		n.onFirstResult = nil
		onFirstResult(result)
	}
	return result, err
}

func (n *interceptingNode) ProposeWithOptions(ctx context.Context, command []byte, _ consensus.ProposalOptions) (any, error) {
	return n.Propose(ctx, command)
}

func TestPutsCompleteBeforeLargeDeletionIsCounted(t *testing.T) {
	t.Parallel()
	// appliedKeyCount keys, with their overhead of 128 bytes, are the 512 KiB that apply deletes itself.
	const keyCount, keyBytes, appliedKeyCount = 400, 1920, 256
	m := applytest.NewMember(t)
	formatKey := func(number int) string { return fmt.Sprintf("%0*d", keyBytes, number) }
	for number := range keyCount {
		m.RunTxn(applytest.NewTxn(applytest.NewPut(formatKey(number), "")))
	}
	node := &interceptingNode{Member: m, onFirstResult: func(result any) {
		applied, isTxnResult := result.(*apply.TxnResult)
		require.True(t, isTxnResult, "the result has type %T", result)
		m.RunTxn(applytest.NewTxn(applytest.NewPut("other", "value")))
		m.RunTxn(applytest.NewCompareAndSwap(formatKey(keyCount-1), 0, "created again"))
		m.RunTxn(applytest.NewTxn(applytest.NewPut(formatKey(keyCount), "new")))
		require.EqualValues(t, appliedKeyCount, applied.Operations[0].Deleted.KeyCount, "the Puts waited for the count of the deleted keys")
	}}
	m.Executor = execute.NewExecutor(execute.Options{Node: node, Applier: m.Applier, Store: m.Store, Space: m})

	deletion := m.RunTxn(applytest.NewTxn(applytest.NewDelete("0", "1"))).Operations[0]
	require.EqualValues(t, keyCount, deletion.Deleted.KeyCount)
	revision := deletion.Revision
	expectedState := fmt.Sprintf("%d: %s=created again@%d %s=new@%d other=value@%d",
		revision+3, formatKey(keyCount-1), revision+2, formatKey(keyCount), revision+3, revision+1)
	require.Equal(t, expectedState, m.FormatCurrentState())
}
