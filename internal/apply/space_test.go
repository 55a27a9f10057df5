package apply

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/consensus"
	"levee.example/levee/internal/lease"
)

func (m *testMember) deactivateAlarm(alarm Alarm) {
	wasActive, err := m.DeactivateAlarm(m.t.Context(), alarm)
	require.NoError(m.t, err)
	require.True(m.t, wasActive)
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	var usedBytes atomic.Int64
	m := newTestMember(t, SpaceOptions{QuotaBytes: 200, GetUsedBytes: usedBytes.Load})
	grant := m.grantLease(1)
	request := newTxn(newPut("a", strings.Repeat("v", 100)))
	m.runTxn(request)
	usedBytes.Store(150)
	m.requireRejection(rpctypes.ErrGRPCNoSpace, request)
	alarm := Alarm{Type: pb.AlarmType_NOSPACE, Member: testMemberID}
	require.Equal(t, []Alarm{alarm}, m.GetAlarms())

	usedBytes.Store(0)
	commandCount := len(m.commands)
	m.requireRejection(rpctypes.ErrGRPCNoSpace, &pb.TxnRequest{Failure: request.Success})
	_, err := m.GrantLease(t.Context(), 2, 10)
	require.Equal(t, rpctypes.ErrGRPCNoSpace, err)
	require.Len(t, m.commands, commandCount, "refused requests must not reach the log")

	revision := m.runTxn(newTxn(newDelete("a", ""))).Revision
	_, err = m.Compact(t.Context(), revision, false)
	require.NoError(t, err)
	_, _, err = m.RemoveLeases(t.Context(), 1, []lease.Grant{grant})
	require.NoError(t, err)
	m.deactivateAlarm(alarm)
	m.runTxn(request)
}

func TestFullDiskRaisesAlarmWithoutLocalWrite(t *testing.T) {
	var isDiskFull atomic.Bool
	isDiskFull.Store(true)
	m := newTestMember(t, SpaceOptions{MaintainReserve: func() (bool, error) { return isDiskFull.Load(), nil }})
	ctx, cancel := context.WithCancel(t.Context())
	var monitor sync.WaitGroup
	monitor.Go(func() { m.MonitorSpace(ctx) })
	require.Eventually(t, func() bool { return len(m.GetAlarms()) != 0 }, time.Minute, time.Millisecond)
	cancel()
	monitor.Wait()

	isDiskFull.Store(false)
	m.deactivateAlarm(Alarm{Type: pb.AlarmType_NOSPACE, Member: testMemberID})
	m.runTxn(newTxn(newPut("a", "")))
}

func TestCorruptAlarmRejectsEveryChange(t *testing.T) {
	m := newTestMember(t, SpaceOptions{})
	alarm := Alarm{Type: pb.AlarmType_CORRUPT, Member: 1}
	require.NoError(t, m.ActivateAlarm(t.Context(), alarm))
	m.requireRejection(rpctypes.ErrGRPCCorrupt, newTxn(newDelete("a", "")))
	m.deactivateAlarm(alarm)
	m.runTxn(newTxn(newDelete("a", "")))
}

func TestAlarmCountIsBounded(t *testing.T) {
	m := newTestMember(t, SpaceOptions{})
	for member := range consensus.NodeID(maxAlarmCount) {
		require.NoError(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: member}))
	}
	require.NoError(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: 1}))
	require.ErrorIs(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: maxAlarmCount}), ErrTooManyAlarms)
}
