package execute_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
)

func TestFullIndexRefusesOnlyLongKeys(t *testing.T) {
	m := applytest.NewMember(t)
	full := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 20}})
	full.Put(strings.Repeat("k", 160<<10), "")
	full.Flush()
	executor := execute.NewExecutor(execute.Options{Node: m, Applier: m.Applier, Store: full.Store})

	_, err := executor.ExecuteTxn(t.Context(), 0, applytest.NewTxn(applytest.NewPut(strings.Repeat("k", 1000), "")))
	require.ErrorIs(t, err, budget.ErrExhausted)
	require.Empty(t, m.Commands)
	result, err := executor.ExecuteTxn(t.Context(), 0, applytest.NewTxn(applytest.NewPut("short", "")))
	require.NoError(t, err)
	result.Release()
}
