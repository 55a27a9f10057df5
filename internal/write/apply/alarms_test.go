package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

func TestCorruptAlarmRejectsEveryChange(t *testing.T) {
	m := applytest.NewMember(t)
	alarm := apply.Alarm{Type: pb.AlarmType_CORRUPT, Member: 1}
	require.NoError(t, m.ActivateAlarm(t.Context(), alarm))
	m.RequireRejection(rpctypes.ErrGRPCCorrupt, applytest.NewTxn(applytest.NewDelete("a", "")))
	m.RequireDeactivation(alarm)
	m.RunTxn(applytest.NewTxn(applytest.NewDelete("a", "")))
}

func TestAlarmCountIsBounded(t *testing.T) {
	m := applytest.NewMember(t)
	for member := range consensus.NodeID(apply.MaxAlarmCount) {
		require.NoError(t, m.ActivateAlarm(t.Context(), apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: member}))
	}
	require.NoError(t, m.ActivateAlarm(t.Context(), apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: 1}))
	require.ErrorIs(t, m.ActivateAlarm(t.Context(), apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: apply.MaxAlarmCount}), apply.ErrTooManyAlarms)
}
