package apply_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/execute"
)

// issuePermit returns a permit at the current auth revision.
func issuePermit(m *applytest.Member, name string) auth.Permit {
	return auth.Permit{Name: name, Revision: m.GetAuthState().GetRevision()}
}

func changeAuth(t *testing.T, m *applytest.Member, authChanges ...*auth.Change) {
	for _, change := range authChanges {
		_, err := m.ChangeAuth(auth.AttachPermit(t.Context(), issuePermit(m, "root")), change)
		require.NoError(t, err)
	}
}

// newMemberWithAuth has the users root and alice, who may write the key "a".
func newMemberWithAuth(t *testing.T) *applytest.Member {
	m := applytest.NewMember(t)
	for _, name := range []string{"root", "alice"} {
		changeAuth(t, m, &auth.Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: name}}, &auth.Change{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: name}},
			&auth.Change{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: name, Role: name}})
	}
	grant := &pb.AuthRoleGrantPermissionRequest{Name: "alice", Perm: &authpb.Permission{PermType: authpb.Permission_WRITE, Key: []byte("a")}}
	changeAuth(t, m, &auth.Change{AuthRoleGrantPermission: grant}, &auth.Change{AuthEnable: &pb.AuthEnableRequest{}})
	return m
}

func encodeLeasedPut() []byte {
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a"), Lease: 1}}}}}
	return apply.EncodeTxnCommand(request, apply.SummarizeTxn(request))
}

func requireCommandResult(t *testing.T, m *applytest.Member, command []byte, permit auth.Permit, expected error) {
	t.Helper()
	result, err := m.Propose(t.Context(), apply.AddPermit(command, permit))
	require.NoError(t, err)
	require.Equal(t, expected, result)
}

func TestCommandWithoutAValidPermitChangesNothing(t *testing.T) {
	t.Parallel()
	m := newMemberWithAuth(t)
	outdated := issuePermit(m, "root")
	changeAuth(t, m, &auth.Change{AuthUserChangePassword: &pb.AuthUserChangePasswordRequest{Name: "root"}})
	expectedHash := m.Store.GetStateHash()
	for _, permit := range []auth.Permit{{}, outdated} {
		disable, err := apply.EncodeAuthChangeCommand(&auth.Change{AuthDisable: &pb.AuthDisableRequest{}}, 0)
		require.NoError(t, err)
		for _, command := range [][]byte{encodeLeasedPut(), apply.EncodeGrantLeaseCommand(1, 60), disable} {
			requireCommandResult(t, m, command, permit, auth.ErrPermitRevoked)
		}
	}
	for _, command := range [][]byte{apply.EncodeCompactCommand(1), apply.EncodeRemoveLeasesCommand(1, nil), apply.EncodeActivateAlarmCommand(apply.Alarm{Type: pb.AlarmType_CORRUPT})} {
		requireCommandResult(t, m, command, outdated, auth.ErrPermitRevoked)
	}
	require.Equal(t, expectedHash, m.Store.GetStateHash())
}

func TestAuthStateOfAReplacedStoreIsVisibleBeforeReload(t *testing.T) {
	t.Parallel()
	m := newMemberWithAuth(t)
	checkpoint, err := m.Store.CreateCheckpoint(t.Context(), "enabled")
	require.NoError(t, err)
	require.NoError(t, checkpoint.Close())
	changeAuth(t, m, &auth.Change{AuthDisable: &pb.AuthDisableRequest{}})
	require.False(t, m.GetAuthState().IsEnabled())
	require.NoError(t, m.Store.Replace(func() (string, error) { return "enabled", nil }))
	require.True(t, m.GetAuthState().IsEnabled())
	require.Equal(t, []string{"alice", "root"}, m.GetAuthState().ListUsers())
}

// A member that remembered the first check would accept the second Put, which a restarted member rejects.
func TestLeaseIsCheckedAgainAfterAMigrationHasAttachedAKey(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	executeRequest := func(header changes.Header, batch changes.Batch) {
		_, err := m.ExecuteFollowRequest(auth.AttachPermit(t.Context(), issuePermit(m, "root")), changes.Request{Header: header, Batch: batch})
		require.NoError(t, err)
	}
	users, err := changes.NewAuthChange(newMemberWithAuth(t).GetAuthState().Dump())
	require.NoError(t, err)
	executeRequest(changes.Header{Action: changes.StartSession, SourceClusterID: 2, OwnerID: 1}, nil)
	executeRequest(changes.Header{Action: changes.AppendBatch, Session: 1}, changes.Batch{}.Append(users))
	// The permit is checked before the phase.
	requireCommandResult(t, m, encodeLeasedPut(), issuePermit(m, "alice"), apply.ErrFollowing)
	batch := changes.Batch{}.Append(changes.Change{Kind: changes.SetLease, Lease: 1, TTLSeconds: 60}).
		Append(changes.Change{Kind: changes.Put, Revision: 2, CreateRevision: 2, Version: 1, Lease: 1, Key: []byte("secret")}).
		Append(changes.Change{Kind: changes.EndSnapshot, Revision: 2})
	executeRequest(changes.Header{Action: changes.AppendBatch, Session: 1, BatchIndex: 1}, batch)
	executeRequest(changes.Header{Action: changes.Promote, Session: 1}, nil)
	requireCommandResult(t, m, encodeLeasedPut(), issuePermit(m, "alice"), rpctypes.ErrGRPCPermissionDenied)
}

// refusingNode has no disk credit for the first refusalCount proposals.
type refusingNode struct {
	*applytest.Member
	refusalCount int
}

func (n *refusingNode) ProposeWithOptions(ctx context.Context, command []byte, _ consensus.ProposalOptions) (any, error) {
	if n.refusalCount--; n.refusalCount >= 0 {
		return nil, &capacity.Refusal{Class: capacity.Put}
	}
	return n.Propose(ctx, command)
}

func TestCommandThatWaitsForDiskCreditHasOnePermit(t *testing.T) {
	t.Parallel()
	m, node := newMemberWithAuth(t), &refusingNode{}
	node.Member = m
	executor := execute.NewExecutor(execute.Options{Node: node, Applier: m.Applier, Store: m.Store, Space: m})
	for exponent := range 8 {
		node.refusalCount = 2
		put := &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1<<exponent)}
		result, err := executor.ExecuteTxn(auth.AttachPermit(t.Context(), issuePermit(m, "alice")), 0,
			&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
		require.NoError(t, err)
		result.Release()
	}
}
