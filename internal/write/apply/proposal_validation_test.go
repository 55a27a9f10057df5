package apply_test

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/execute"
	"levee.example/levee/internal/write/lease"
)

func TestOversizedTenantChangeInTheLogIsRejected(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	command, err := apply.EncodeTenantChangeCommand(tenant.Change{Name: strings.Repeat("&", 1400)})
	require.NoError(t, err)
	entry := m.AppendEntry(true, command)
	require.NoError(t, m.Applier.Apply([]consensus.CommittedEntry{entry}))
	require.ErrorIs(t, entry.Requests[0].Result.(error), tenant.ErrInvalid)
	require.ErrorIs(t, m.Applier.Apply([]consensus.CommittedEntry{m.AppendEntry(true, command[:100])}), apply.ErrMalformedCommand)
}

func TestUndecodableTenantChangeIsNotProposed(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	require.ErrorIs(t, m.ChangeTenant(t.Context(), tenant.Change{Name: strings.Repeat("&", 1400)}), tenant.ErrInvalid)
	require.Empty(t, m.Commands, "a member of release 0.4.0 stops at the command")
}

func TestLongDeletedKeyMustBeLive(t *testing.T) {
	t.Parallel()
	m, liveKey, absentKey := applytest.NewMember(t), []byte(strings.Repeat("l", 100)), []byte(strings.Repeat("a", 100))
	appendBatch := func(executor *execute.Executor, change changes.Change) error {
		header := changes.Header{Action: changes.AppendBatch, Session: 1, BatchIndex: m.GetFollowStatus().BatchCount}
		_, err := executor.ExecuteFollowRequest(t.Context(), changes.Request{Header: header, Batch: changes.Batch(nil).Append(change)})
		return err
	}
	_, err := m.ExecuteFollowRequest(t.Context(), changes.Request{Header: changes.Header{Action: changes.StartSession}})
	require.NoError(t, err)
	require.NoError(t, appendBatch(m.Executor, changes.Change{Kind: changes.Put, Key: liveKey, Revision: 2, CreateRevision: 2, Version: 1}))

	limited := execute.NewExecutor(execute.Options{Node: m, Applier: m.Applier, Store: m.Store, MaxKeyBytes: 99})
	require.ErrorIs(t, appendBatch(limited, changes.Change{Kind: changes.Delete, Key: absentKey, Revision: 3}), execute.ErrKeyTooLarge)
	require.ErrorIs(t, appendBatch(limited, changes.Change{Kind: changes.StageKeys, Key: changes.KeyList(nil).Append(liveKey).Append(absentKey)}), execute.ErrKeyTooLarge)
	require.NoError(t, appendBatch(limited, changes.Change{Kind: changes.Delete, Key: absentKey[:99], Revision: 3}))
	require.NoError(t, appendBatch(limited, changes.Change{Kind: changes.Delete, Key: liveKey, Revision: 4}))
	require.Equal(t, "4: ", m.FormatCurrentState())
}

// requestGenerator sends requests whose fields are often at a limit, or invalid.
type requestGenerator struct {
	*rand.Rand
	t      *testing.T
	member *applytest.Member
}

func drawElement[Element any](g requestGenerator, elements ...Element) Element {
	return elements[g.IntN(len(elements))]
}

func (g requestGenerator) drawInteger() int64 {
	if g.IntN(4) > 0 {
		return g.Int64N(4)
	}
	return drawElement[int64](g, -1, math.MinInt64, math.MaxInt64, math.MaxInt32, lease.MaxTTLSeconds, g.Int64())
}

func (g requestGenerator) drawText() string {
	if g.IntN(4) > 0 {
		return drawElement(g, "a", "b", "c", "root")
	}
	return strings.Repeat(drawElement(g, "a", "&", "\x00", "\xff", "\u2028", `"`), drawElement(g, 0, 1, 256, 1400, execute.DefaultMaxKeyBytes+1))
}

func (g requestGenerator) drawBytes() []byte { return []byte(g.drawText()) }

func (g requestGenerator) drawTxn() *pb.TxnRequest {
	request := generateTxn(g.Rand, 0)
	request.Compare = append(request.Compare, &pb.Compare{
		Key: g.drawBytes(), RangeEnd: g.drawBytes(), Target: pb.Compare_CompareTarget(g.drawInteger()), Result: pb.Compare_CompareResult(g.drawInteger()),
	})
	operation := drawElement(g,
		applytest.WrapPut(&pb.PutRequest{Key: g.drawBytes(), Lease: g.drawInteger(), IgnoreValue: g.IntN(4) == 0, IgnoreLease: g.IntN(4) == 0}),
		applytest.NewDelete(g.drawText(), g.drawText()), applytest.NewRange(g.drawText(), g.drawInteger()))
	request.Success, request.Failure = append(request.Success, operation), []*pb.RequestOp{operation}
	return request
}

func (g requestGenerator) drawAuthChange() *auth.Change {
	name, role := g.drawText(), g.drawText()
	permission := &authpb.Permission{PermType: authpb.Permission_Type(g.drawInteger()), Key: g.drawBytes(), RangeEnd: g.drawBytes()}
	return drawElement(g,
		&auth.Change{AuthEnable: &pb.AuthEnableRequest{}},
		&auth.Change{AuthDisable: &pb.AuthDisableRequest{}},
		&auth.Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: name, HashedPassword: g.drawText(), Options: drawElement(g, nil, &authpb.UserAddOptions{NoPassword: true})}},
		&auth.Change{AuthUserDelete: &pb.AuthUserDeleteRequest{Name: name}},
		&auth.Change{AuthUserChangePassword: &pb.AuthUserChangePasswordRequest{Name: name, HashedPassword: g.drawText()}},
		&auth.Change{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: name, Role: role}},
		&auth.Change{AuthUserRevokeRole: &pb.AuthUserRevokeRoleRequest{Name: name, Role: role}},
		&auth.Change{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: role}},
		&auth.Change{AuthRoleDelete: &pb.AuthRoleDeleteRequest{Role: role}},
		&auth.Change{AuthRoleGrantPermission: &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: drawElement(g, nil, permission)}},
		&auth.Change{AuthRoleRevokePermission: &pb.AuthRoleRevokePermissionRequest{Role: role, Key: permission.Key, RangeEnd: permission.RangeEnd}})
}

func (g requestGenerator) drawTenantChange() tenant.Change {
	return tenant.Change{
		Name: g.drawText(), IsDeletion: g.IntN(4) == 0, Priority: drawElement(g, nil, new(fairqueue.Low)), Weight: new(uint16(g.drawInteger())),
		MaxLeaseCount: new(uint32(g.drawInteger())), Prefix: drawElement(g, nil, new(g.drawBytes())), QuotaBytes: drawElement(g, nil, new(g.drawInteger())),
	}
}

// sendClientRequest ignores the result, because a refusal and a rejection are both correct.
func (g requestGenerator) sendClientRequest() {
	m, id := g.member, mvcc.LeaseID(g.drawInteger())
	allowance := tenant.Allowance{Name: g.drawText(), GrowthCount: tenant.GrowthCount{QuotaVersion: uint64(g.drawInteger()), Bytes: uint64(g.drawInteger())}}
	check := tenant.QuotaCheck{QuotaVersion: drawElement(g, 0, uint64(g.drawInteger())), Allowances: drawElement(g, nil, []tenant.Allowance{allowance})}
	ctx := tenant.AttachQuotaCheck(tenant.AttachCallerName(g.t.Context(), drawElement(g, "", g.drawText())), check)
	switch g.IntN(12) {
	case 0:
		_, _ = m.Compact(ctx, mvcc.Revision(g.drawInteger()), false)
	case 1, 2:
		if id != mvcc.NoLease { // Package lease replaces this ID.
			_, _ = m.GrantLease(ctx, id, g.drawInteger())
		}
	case 3:
		record, _ := m.Timers.FindRecord(id)
		_, _, _ = m.RemoveLeases(ctx, uint64(g.IntN(2)), []lease.Grant{record.Grant, {ID: id, LogIndex: uint64(g.drawInteger())}})
	case 4:
		alarm := apply.Alarm{Type: pb.AlarmType(g.drawInteger()), Member: consensus.NodeID(g.drawInteger())}
		_ = m.ActivateAlarm(ctx, alarm)
		_, _ = m.TryTxn(g.drawTxn())
		_, _ = m.DeactivateAlarm(ctx, alarm)
	case 5, 6:
		_, _ = m.ChangeAuth(ctx, g.drawAuthChange())
	case 7:
		_ = m.AddTokenKey(ctx, auth.TokenKey{byte(g.Uint32())})
	case 8:
		_ = m.ChangeTenant(ctx, g.drawTenantChange())
	default:
		_, _ = m.TryTxn(g.drawTxn())
	}
}

func (g requestGenerator) drawChange(revision mvcc.Revision) changes.Change {
	change := changes.Change{
		Kind: changes.Kind(1 + g.IntN(int(changes.RestrictReads))), Revision: revision, CreateRevision: 1 + mvcc.Revision(g.Int64N(2)), Version: g.drawInteger(),
		TTLSeconds: g.drawInteger(), Lease: mvcc.LeaseID(g.drawInteger()), Key: g.drawBytes(), Value: g.drawBytes(), ValueSizeBytes: g.drawInteger(),
	}
	if g.IntN(8) == 0 {
		change.Revision = mvcc.Revision(g.Int64N(4))
	} else if g.IntN(64) == 0 {
		change.Revision = mvcc.Revision(g.drawInteger())
	}
	var err error
	switch change.Kind {
	case changes.StageKeys:
		change.Key = changes.KeyList(nil).Append(change.Key).Append(g.drawBytes())
	case changes.SetAuth:
		change, err = changes.NewAuthChange(auth.Dump{
			Users: []*authpb.User{{Name: g.drawBytes(), Roles: []string{g.drawText(), g.drawText()}}},
			Roles: []*authpb.Role{{Name: g.drawBytes(), KeyPermission: []*authpb.Permission{{Key: g.drawBytes(), RangeEnd: g.drawBytes()}}}},
		})
		if g.IntN(4) == 0 {
			change.Version = g.drawInteger()
		}
	case changes.StagePut:
		change.Value = drawElement(g, change.Value, bytes.Repeat(change.Value, 20))
	case changes.SetTenants:
		change.Value, err = json.Marshal([]tenant.Settings{{Name: g.drawText(), Weight: uint16(g.drawInteger()), Prefix: g.drawBytes()}})
	default:
	}
	require.NoError(g.t, err)
	return change
}

func (g requestGenerator) sendFollowRequest() {
	status := g.member.GetFollowStatus()
	request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: status.Session, BatchIndex: status.BatchCount}}
	if status.Phase == changes.Independent {
		request.Action = changes.StartSession
	} else if g.IntN(32) == 0 {
		request.Action = changes.Action(g.IntN(16))
	}
	for revision := status.Revision; len(request.Batch) == 0 || g.IntN(2) == 0; {
		revision += mvcc.Revision(g.IntN(3))
		request.Batch = request.Batch.Append(g.drawChange(revision))
	}
	_, _ = g.member.ExecuteFollowRequest(g.t.Context(), request)
}

func TestNoProposedCommandStopsApply(t *testing.T) {
	t.Parallel()
	const seedCount, requestCount = 16, 300
	var proposedKinds []byte
	var liveVersionCount int64
	for seed := range uint64(seedCount) {
		m := applytest.NewMember(t)
		// The budget limits a copied key. It would also hide a missing check of a client's key against DefaultMaxKeyBytes, so the other seeds have none.
		copiesKeys := seed%2 == 0
		if copiesKeys {
			m.Executor = execute.NewExecutor(execute.Options{
				Node: m, Applier: m.Applier, Store: m.Store, Space: m, GetSmallestBudgetBytes: func() int64 { return execute.DefaultMaxKeyBytes * budget.BytesPerKeyByte },
			})
		}
		g := requestGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, member: m}
		for range requestCount {
			if phase := m.GetFollowStatus().Phase; copiesKeys && (phase == changes.Independent || phase.IsFollowing() && g.IntN(8) > 0) {
				g.sendFollowRequest()
			} else {
				g.sendClientRequest()
			}
			require.NoError(t, m.ApplyError, "seed=%d", seed)
		}
		require.NoError(t, m.Applier.Reload(), "seed=%d", seed)
		require.NoError(t, m.Store.VerifyRows(), "seed=%d", seed)
		current, compacted := m.Store.GetRevisions()
		require.NoError(t, m.Store.VisitEvents(mvcc.Sequence{Revision: compacted + 1}, current, func(event *mvcc.Event) bool {
			require.LessOrEqual(t, len(event.Version.Key), execute.DefaultMaxKeyBytes, "seed=%d", seed)
			liveVersionCount += min(event.Version.VersionNumber, 1)
			return true
		}))
		for _, command := range m.Commands {
			proposedKinds = append(proposedKinds, apply.GetCommandKind(command))
		}
	}
	require.Greater(t, liveVersionCount, int64(seedCount), "too few Puts were admitted")
	// These are the kinds of docs/internals/formats/commands.md.
	require.Subset(t, proposedKinds, []byte{1, 2, 3, 4, 5, 6, 8, 9, 10, 22, 23})
}
