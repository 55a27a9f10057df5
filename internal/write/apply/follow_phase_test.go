package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

func TestOnlyPromotionAndAbortEndThePhaseStopping(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	var current changes.Status
	executeAction := func(action changes.Action, session uint32, batch changes.Batch) {
		var err error
		current, err = m.ExecuteFollowRequest(t.Context(), changes.Request{Header: changes.Header{Action: action, Session: session, SourceClusterID: 9, BatchIndex: current.BatchCount}, Batch: batch})
		require.NoError(t, err)
	}
	executeAction(changes.StartSession, 0, nil)
	executeAction(changes.BeginStop, 1, nil)
	require.Equal(t, changes.Loading, current.Phase)
	executeAction(changes.AppendBatch, 1, changes.Batch(nil).Append(changes.Change{Kind: changes.EndSnapshot, Revision: 5}))
	executeAction(changes.BeginStop, 1, nil)
	require.Equal(t, changes.Stopping, current.Phase)

	expected := current
	require.NoError(t, m.Applier.Reload())
	require.ErrorIs(t, m.CheckPrimary(), apply.ErrFollowing)
	executeAction(changes.StartSession, 1, nil)
	executeAction(changes.AppendBatch, 1, changes.Batch(nil).Append(changes.Change{Kind: changes.BeginSnapshot}))
	executeAction(changes.AbortCutover, 0, nil)
	require.Equal(t, expected, current)

	// After the abort, the delayed requests of the cutover's session have no effect.
	for _, action := range []changes.Action{changes.AbortCutover, changes.BeginStop, changes.Promote} {
		executeAction(action, 1, nil)
		require.Equal(t, changes.Streaming, current.Phase)
		require.EqualValues(t, 2, current.Session)
	}
	for _, action := range []changes.Action{changes.BeginStop, changes.Promote, changes.AbortCutover} {
		executeAction(action, 2, nil)
	}
	require.Equal(t, changes.Promoted, current.Phase)
}

func TestBatchCountsOnlyTheLeasesThatItAdds(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	current, err := m.ExecuteFollowRequest(t.Context(), changes.Request{Header: changes.Header{Action: changes.StartSession}})
	require.NoError(t, err)
	setLeases := func(first, last mvcc.LeaseID) error {
		request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: current.Session, BatchIndex: current.BatchCount}}
		for id := first; id <= last; id++ {
			request.Batch = request.Batch.Append(changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: 10})
		}
		current, err = m.ExecuteFollowRequest(t.Context(), request)
		return err
	}
	maxCount := mvcc.LeaseID(budget.GetMaxLeaseBytes(budget.MinimumBytes) / lease.TimerSizeBytes)
	require.NoError(t, setLeases(1, maxCount-1))
	require.NoError(t, setLeases(maxCount-100, maxCount))
	require.ErrorIs(t, setLeases(maxCount, maxCount+1), lease.ErrTooManyLeases)
}

// A member that is behind proposes these commands without having seen the phase.
func TestApplyRejectsChangesThatAMigrationWouldLose(t *testing.T) {
	t.Parallel()
	authCommand, err := apply.EncodeAuthChangeCommand(&auth.Change{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: "reader"}}, 1<<20)
	require.NoError(t, err)
	for _, id := range []changes.FenceID{0, changes.NewFenceID(7, 1)} {
		m, fence := applytest.NewMember(t), apply.EncodeActivateAlarmCommand(apply.Alarm{Type: pb.AlarmType_CORRUPT, Member: consensus.NodeID(id)})
		require.Equal(t, id != 0, apply.RaisesCutoverFence(fence))
		_, err := m.Propose(t.Context(), fence)
		require.NoError(t, err)
		result, err := m.Propose(t.Context(), authCommand)
		require.NoError(t, err)
		require.Equal(t, rpctypes.ErrGRPCCorrupt, result)
	}
	m := applytest.NewMember(t)
	_, err = m.ExecuteFollowRequest(t.Context(), changes.Request{Header: changes.Header{Action: changes.StartSession}})
	require.NoError(t, err)
	tenantCommand, err := apply.EncodeTenantChangeCommand(tenant.Change{Name: "ci"})
	require.NoError(t, err)
	result, err := m.Propose(t.Context(), tenantCommand)
	require.NoError(t, err)
	require.Equal(t, apply.ErrFollowing, result)
}
