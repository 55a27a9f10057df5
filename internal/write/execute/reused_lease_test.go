package execute_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
)

func TestPutWithAReusedLeaseIDWaitsOutsideApply(t *testing.T) {
	t.Parallel()
	const reusedLease, otherLease = 1, 2
	// The executor reads f.Store, in which the revoke stays pending, and proposes to m.
	f, m := mvcctest.New(t, mvcctest.Options{}), applytest.NewMember(t)
	f.UpgradeFormat()
	var puts []mvcctest.Operation
	for number := range 200 {
		puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%04000d", number), Lease: reusedLease})
	}
	f.Apply(puts...)
	f.PauseMaintenance()
	f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: reusedLease})
	m.Executor = execute.NewExecutor(execute.Options{Node: m, Applier: m.Applier, Store: f.Store, Space: m})
	m.RequireRejection(rpctypes.ErrGRPCLeaseNotFound, applytest.NewTxn(applytest.NewLeasedPut("key", reusedLease)))
	m.RequireGrant(reusedLease)
	m.RequireGrant(otherLease)

	commandCount := len(m.Commands)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := m.ExecuteTxn(ctx, 0, applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(applytest.NewLeasedPut("key", reusedLease)))))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Len(t, m.Commands, commandCount, "apply would write all tombstones of the revoke")
	m.RunTxn(applytest.NewTxn(applytest.NewLeasedPut("key", otherLease)))
}
