package execute_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/write/apply/applytest"
)

// Unapplied Puts can fill a range that was empty when its cost was estimated.
func TestUnappliedDeletionsOfEmptyRangesAreLimited(t *testing.T) {
	t.Parallel()
	const slotCount = 64
	deletion := applytest.NewTxn(applytest.NewDelete("empty/", "empty0"))
	node := startBlockedTxns(t, applytest.NewMember(t), deletion, 1)
	require.Eventually(t, node.executor.HasRangeTxnBacklog, time.Minute, 10*time.Millisecond)

	node.blockedCount += slotCount
	ctx, cancel := context.WithCancel(t.Context())
	for index := range slotCount {
		node.calls.Go(func() error { return node.executeTxn(ctx, deletion) })
		select {
		case <-node.blocked:
		case <-time.After(time.Minute):
			require.FailNow(t, "a deletion was not proposed", "index %d", index)
		}
	}
	cancel() // A canceled Txn keeps its slot until it is applied.
	node.requireQueued(t, deletion)
	require.ErrorIs(t, node.executeTxn(t.Context(), deletion), budget.ErrExhausted)
	require.NoError(t, node.executeTxn(t.Context(), applytest.NewTxn(applytest.NewDelete("single", ""))), "a Txn without a range does not wait")
	node.resumeProposals(t)
	require.NoError(t, node.executeTxn(t.Context(), deletion))
}
