package execute_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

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

func TestOnlyLargeComparesWaitForSlot(t *testing.T) {
	m := applytest.NewMember(t)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("small", "value"), applytest.NewPut("large", strings.Repeat("v", execute.MaxSmallValueBytes+1))))
	smallValue := &pb.Compare{Key: []byte("small"), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER}
	largeValue := &pb.Compare{Key: []byte("large"), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER}
	keyRange := &pb.Compare{Key: []byte("a"), RangeEnd: []byte("z"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}
	require.True(t, m.RunTxn(&pb.TxnRequest{Compare: []*pb.Compare{largeValue, keyRange, largeValue}}).Succeeded)

	require.True(t, m.TryAcquireAllCompareSlots(), "a finished Txn still has a slot")
	require.True(t, m.RunTxn(&pb.TxnRequest{Compare: []*pb.Compare{smallValue, applytest.NewModCompare("large", 2)}}).Succeeded)
	for _, large := range []*pb.Compare{largeValue, keyRange} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := m.ExecuteTxn(ctx, 0, &pb.TxnRequest{Compare: []*pb.Compare{large}})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestLargeCompareWaitsForNoSlotOfAnotherPriority(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	require.True(t, m.TryAcquireAllCompareSlots())
	ctx, cancel := context.WithTimeout(fairqueue.AttachTenant(t.Context(), fairqueue.Tenant{Priority: fairqueue.High}), 20*time.Second)
	defer cancel()
	result, err := m.ExecuteTxn(ctx, 0, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a"), RangeEnd: []byte("z"), Target: pb.Compare_VERSION}}})
	require.NoError(t, err)
	result.Release()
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
