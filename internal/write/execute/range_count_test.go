package execute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/write/apply/applytest"
)

// Unapplied Puts can fill a range that was empty when its cost was estimated.
func TestUnappliedDeletionsOfEmptyRangesAreLimited(t *testing.T) {
	t.Parallel()
	deletion := applytest.NewTxn(applytest.NewDelete("empty/", "empty0"))
	node := startBlockedTxns(t, applytest.NewMember(t), deletion, 64)
	node.requireQueued(t, deletion)
	require.NoError(t, node.executeTxn(t.Context(), applytest.NewTxn(applytest.NewDelete("single", ""))), "a Txn without a range does not wait")
	node.resumeProposals(t)
	require.NoError(t, node.executeTxn(t.Context(), deletion))
}
