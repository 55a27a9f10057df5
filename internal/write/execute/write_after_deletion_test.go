package execute_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
)

// This is TestPutsCompleteBeforeLargeDeletionIsCounted for a Txn that writes again after its deletion.
func TestApplyCountsNoPendingKeyForALaterWriteOfTheTxn(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "apply has counted the pending keys", func(t *testing.T) {
		const keyCount, keyBytes = 400, 1920
		m, appliedKeyCount := applytest.NewMember(t), int64(0)
		for number := range keyCount {
			m.RunTxn(applytest.NewTxn(applytest.NewPut(fmt.Sprintf("%0*d", keyBytes, number), "")))
		}
		node := &interceptingNode{Member: m, onFirstResult: func(result any) {
			appliedKeyCount = result.(*apply.TxnResult).Operations[0].Deleted.KeyCount
		}}
		m.Executor = execute.NewExecutor(execute.Options{Node: node, Applier: m.Applier, Store: m.Store, Space: m})
		m.RunTxn(applytest.NewTxn(applytest.NewDelete("0", "1"), applytest.NewPut("other", "value")))
		require.Less(t, appliedKeyCount, int64(keyCount), "apply has counted the pending keys")
	})
}
