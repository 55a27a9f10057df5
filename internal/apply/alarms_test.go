package apply

import (
	"context"
	"strings"
	"testing"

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

// fixedSpaceLimit returns the same member for every size.
type fixedSpaceLimit consensus.NodeID

func (l fixedSpaceLimit) ReserveBytes(context.Context, int64) (consensus.NodeID, error) {
	return consensus.NodeID(l), nil
}

func TestSpaceAlarmRefusesOnlyGrowth(t *testing.T) {
	m := newTestMember(t)
	grant := m.grantLease(1)
	request := newTxn(newPut("a", strings.Repeat("v", 100)))
	m.runTxn(request)
	m.space = fixedSpaceLimit(testMemberID)
	m.requireRejection(rpctypes.ErrGRPCNoSpace, request)
	alarm := Alarm{Type: pb.AlarmType_NOSPACE, Member: testMemberID}
	require.Equal(t, []Alarm{alarm}, m.GetAlarms())

	m.space = fixedSpaceLimit(0)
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

func TestCorruptAlarmRejectsEveryChange(t *testing.T) {
	m := newTestMember(t)
	alarm := Alarm{Type: pb.AlarmType_CORRUPT, Member: 1}
	require.NoError(t, m.ActivateAlarm(t.Context(), alarm))
	m.requireRejection(rpctypes.ErrGRPCCorrupt, newTxn(newDelete("a", "")))
	m.deactivateAlarm(alarm)
	m.runTxn(newTxn(newDelete("a", "")))
}

func TestAlarmCountIsBounded(t *testing.T) {
	m := newTestMember(t)
	for member := range consensus.NodeID(maxAlarmCount) {
		require.NoError(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: member}))
	}
	require.NoError(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: 1}))
	require.ErrorIs(t, m.ActivateAlarm(t.Context(), Alarm{Type: pb.AlarmType_NOSPACE, Member: maxAlarmCount}), ErrTooManyAlarms)
}
