package execute_test

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/write/apply/applytest"
)

// Unapplied Puts can fill a range that was empty when its cost was estimated.
func TestUnappliedDeletionsOfEmptyRangesAreLimited(t *testing.T) {
	t.Parallel()
	const maxCallCount = 3000
	deletion := applytest.NewTxn(applytest.NewDelete("empty/", "empty0"))
	node, results := startBlockedTxns(t, applytest.NewMember(t), deletion, 0), make(chan error, maxCallCount)
	node.blockedCount = math.MaxInt64
	resumeProposals := sync.OnceFunc(func() { node.resumeProposals(t) })
	defer resumeProposals()
	for range maxCallCount {
		node.calls.Go(func() error {
			results <- node.executeTxn(t.Context(), deletion)
			return nil
		})
		select {
		case <-node.blocked:
			time.Sleep(10 * time.Millisecond) // Limits the rate of calls.
		case err := <-results:
			require.ErrorIs(t, err, budget.ErrExhausted)
			node.blockedCount = 0
			require.NoError(t, node.executeTxn(t.Context(), applytest.NewTxn(applytest.NewDelete("single", ""))), "a Txn without a range does not wait")
			resumeProposals()
			require.NoError(t, node.executeTxn(t.Context(), deletion))
			return
		}
	}
	require.Fail(t, "every deletion was proposed, although none was applied")
}
