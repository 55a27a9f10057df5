package execute_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/execute"
	"levee.example/levee/internal/write/lease"
)

func TestReadOnlyTxnBypassesLog(t *testing.T) {
	m := applytest.NewMember(t)
	serializable := applytest.WrapRange(&pb.RangeRequest{Key: []byte("a"), Serializable: true})
	m.RunTxn(applytest.NewTxn(serializable))
	require.Zero(t, m.LinearizableReadCount)
	m.RunTxn(applytest.NewTxn(serializable, applytest.NewRange("a", 0)))
	m.RunTxn(applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(applytest.NewRange("a", 0)))))
	m.RunTxn(&pb.TxnRequest{Compare: []*pb.Compare{applytest.NewModCompare("a", 0)}})
	require.Equal(t, 3, m.LinearizableReadCount)
	require.Empty(t, m.Commands)
}

func TestComparesWaitOnlyForOthersOfTheirSizeAndPriority(t *testing.T) {
	t.Parallel()
	const workerCount = 2
	m, scheduler := applytest.NewMember(t), admission.NewScheduler(workerCount)
	putKeys(m, "large/", admission.ShortReadRowCount+1)
	putKeys(m, "small/", 10)
	executor := execute.NewExecutor(execute.Options{Node: m, Applier: m.Applier, Store: m.Store, Scheduler: scheduler})
	compareRange := func(ctx context.Context, prefix string, target pb.Compare_CompareTarget) error {
		compare := &pb.Compare{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), Target: target, Result: pb.Compare_GREATER}
		result, err := executor.ExecuteTxn(ctx, 1, &pb.TxnRequest{Compare: []*pb.Compare{compare}})
		if err == nil {
			require.True(t, result.Succeeded)
			result.Release()
		}
		return err
	}
	for target, waitAsLargeCompare := range map[pb.Compare_CompareTarget]func(*admission.ReadTicket) error{
		pb.Compare_VERSION: func(ticket *admission.ReadTicket) error {
			return ticket.WaitForStep(admission.List, admission.ShortReadRowCount)
		},
		pb.Compare_VALUE: (*admission.ReadTicket).WaitForValueCompare,
	} {
		require.NoError(t, compareRange(t.Context(), "large", target))
		tickets := make([]admission.ReadTicket, workerCount)
		for index := range tickets {
			tickets[index] = scheduler.NewReadTicket(t.Context(), 2)
			require.NoError(t, waitAsLargeCompare(&tickets[index]))
		}
		require.NoError(t, compareRange(t.Context(), "small", target))
		require.NoError(t, compareRange(fairqueue.AttachTenant(t.Context(), fairqueue.Tenant{Priority: fairqueue.High}), "large", target))
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		err := compareRange(ctx, "large", target)
		cancel()
		require.True(t, errors.Is(err, admission.ErrDeadlineUnreachable) || errors.Is(err, context.DeadlineExceeded), "error %v", err)
		for index := range tickets {
			tickets[index].Release()
		}
	}
}

func TestSpaceAlarmRefusesOnlyGrowth(t *testing.T) {
	m := applytest.NewMember(t)
	grant := m.RequireGrant(1)
	request := applytest.NewTxn(applytest.NewPut("a", strings.Repeat("v", 100)))
	m.RunTxn(request)
	m.FullMember = applytest.MemberID
	m.RequireRejection(rpctypes.ErrGRPCNoSpace, request)
	alarm := apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: applytest.MemberID}
	require.Equal(t, []apply.Alarm{alarm}, m.GetAlarms())

	m.FullMember = 0
	commandCount := len(m.Commands)
	m.RequireRejection(rpctypes.ErrGRPCNoSpace, &pb.TxnRequest{Failure: request.Success})
	_, err := m.GrantLease(t.Context(), 2, 10)
	require.Equal(t, rpctypes.ErrGRPCNoSpace, err)
	require.Len(t, m.Commands, commandCount, "refused requests must not reach the log")

	revision := m.RunTxn(applytest.NewTxn(applytest.NewDelete("a", ""))).Revision
	_, err = m.Compact(t.Context(), revision, false)
	require.NoError(t, err)
	_, _, err = m.RemoveLeases(t.Context(), 1, []lease.Grant{grant})
	require.NoError(t, err)
	m.RequireDeactivation(alarm)
	m.RunTxn(request)
}
