package auth

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
)

type rowID struct {
	table mvcc.Table
	key   string
}

// memoryRows is a RecordReader and a RecordWriter.
type memoryRows map[rowID]string

func (r memoryRows) SetRecord(table mvcc.Table, key, value []byte) {
	r[rowID{table, string(key)}] = string(value)
}

func (r memoryRows) DeleteRecord(table mvcc.Table, key []byte) { delete(r, rowID{table, string(key)}) }

func (r memoryRows) VisitRecords(table mvcc.Table, visit func(key, value []byte) bool) error {
	for id, value := range r {
		if id.table == table && !visit([]byte(id.key), []byte(value)) {
			break
		}
	}
	return nil
}

// leaseKeys is a LeaseIndex with one lease, whose keys are sorted.
type leaseKeys struct {
	keys []string
	// deletedKeys are those of keys that have only a row.
	deletedKeys               []string
	visitedCount, lookupCount int
}

func (l *leaseKeys) VisitLeaseKeys(lease mvcc.LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	return l.VisitLeaseRows(lease, fromKey, func(key []byte) bool {
		l.lookupCount++
		return slices.Contains(l.deletedKeys, string(key)) || visit(key)
	})
}

func (l *leaseKeys) VisitLeaseRows(_ mvcc.LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	for index, _ := slices.BinarySearch(l.keys, string(fromKey)); index < len(l.keys) && visit([]byte(l.keys[index])); index++ {
		l.visitedCount++
	}
	return nil
}

func newGrant(role string, permissionType authpb.Permission_Type, key, rangeEnd string) *Change {
	return &Change{AuthRoleGrantPermission: &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: &authpb.Permission{PermType: permissionType, Key: []byte(key), RangeEnd: []byte(rangeEnd)}}}
}

func applyChanges(t testing.TB, state *State, changes ...*Change) *State {
	for _, change := range changes {
		var err error
		state, err = state.Apply(change, math.MaxInt64)
		require.NoError(t, err)
	}
	return state
}

// addUserWithRole adds a user and a role of that name, for the keys with the prefix name+"/".
func addUserWithRole(t testing.TB, state *State, name string) *State {
	return applyChanges(t, state, &Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: name}}, &Change{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: name}},
		&Change{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: name, Role: name}}, newGrant(name, authpb.Permission_READWRITE, name+"/", name+"0"))
}

func newEnabledState(t testing.TB) *State {
	return applyChanges(t, addUserWithRole(t, NewState(), rootName), &Change{AuthEnable: &pb.AuthEnableRequest{}})
}

// listAccessibleKeys is the model: it scans the permissions of a user for each key from "0" to "8".
func listAccessibleKeys(state *State, name string, access Access) (keys []byte) {
	record, _ := state.GetUser(name)
	for key := byte('0'); key < '9'; key++ {
		if slices.ContainsFunc(record.GetRoles(), func(role string) bool {
			permissions, _ := state.GetPermissions(role)
			return slices.ContainsFunc(permissions, func(p *authpb.Permission) bool {
				return (Access(p.PermType) == access || p.PermType == authpb.Permission_READWRITE) && p.Key[0] <= key && key < p.RangeEnd[0]
			})
		}) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestRandomChangesAgreeWithAModelAndWithTheirRows(t *testing.T) {
	t.Parallel()
	random, rows, state := rand.New(rand.NewPCG(1, 0)), memoryRows{}, newEnabledState(t)
	state.WriteChanges(rows, NewState())
	lossCount, allowedCount := 0, 0
	for step := range 5000 {
		name, role, first := fmt.Sprint("user", random.IntN(3)), fmt.Sprint("role", random.IntN(3)), random.IntN(6)
		key, rangeEnd := fmt.Sprint(first), fmt.Sprint(first+1+random.IntN(3))
		changes := []*Change{
			{AuthUserAdd: &pb.AuthUserAddRequest{Name: name}}, {AuthRoleAdd: &pb.AuthRoleAddRequest{Name: role}},
			{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: name, Role: role}}, newGrant(role, authpb.Permission_Type(random.IntN(3)), key, rangeEnd),
		}
		if random.IntN(8) == 0 {
			changes = []*Change{
				{AuthUserDelete: &pb.AuthUserDeleteRequest{Name: name}}, {AuthRoleDelete: &pb.AuthRoleDeleteRequest{Role: role}},
				{AuthUserRevokeRole: &pb.AuthUserRevokeRoleRequest{Name: name, Role: role}},
				{AuthRoleRevokePermission: &pb.AuthRoleRevokePermissionRequest{Role: role, Key: []byte(key), RangeEnd: []byte(rangeEnd)}},
			}
		}
		next, err := state.Apply(changes[random.IntN(len(changes))], math.MaxInt64)
		if err != nil {
			continue
		}
		next = next.AddTokenKey(TokenKey{byte(step)})
		next.WriteChanges(rows, state)
		loaded, err := LoadState(rows)
		require.NoError(t, err)
		for _, written := range []*State{next, loaded} {
			allRows := memoryRows{}
			written.WriteChanges(allRows, NewState())
			require.True(t, maps.Equal(rows, allRows), "step %d", step)
		}
		require.Equal(t, loaded.GetSizeBytes(), next.GetSizeBytes())

		for _, name := range []string{"user0", "user1", "user2"} {
			principal, err := loaded.GetPrincipal(Identity{Name: name})
			require.NoError(t, err)
			for _, access := range []Access{Read, Write} {
				keys := listAccessibleKeys(next, name, access)
				isAllowed := strings.Contains(string(keys), "012345678"[first:rangeEnd[0]-'0'])
				require.Equal(t, isAllowed, principal.mayAccess(access, []byte(key), []byte(rangeEnd)), "step %d", step)
				if isAllowed {
					allowedCount++
				}
				if slices.ContainsFunc(listAccessibleKeys(state, name, access), func(key byte) bool { return !slices.Contains(keys, key) }) {
					lossCount++
					require.True(t, loaded.IsRevoked(Permit{Name: name, Revision: state.revision}), "step %d", step)
				}
			}
		}
		state = next
	}
	require.Greater(t, min(lossCount, allowedCount), 100)
	require.Len(t, state.tokenKeys, maxTokenKeyCount)
}

func TestLimitsRefuseOnlyGrowth(t *testing.T) {
	t.Parallel()
	state := addUserWithRole(t, NewState(), "alice")
	_, err := state.Apply(&Change{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: "other"}}, state.GetSizeBytes())
	require.ErrorContains(t, err, "--memory-budget")
	_, err = state.Apply(&Change{AuthUserDelete: &pb.AuthUserDeleteRequest{Name: "alice"}}, 1)
	require.NoError(t, err)
	_, err = state.Apply(&Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: strings.Repeat("n", maxNameBytes+1)}}, math.MaxInt64)
	require.ErrorIs(t, err, errNameTooLong)
	_, err = state.Apply(newGrant("alice", authpb.Permission_READ, strings.Repeat("k", maxRoleBytes/3), ""), math.MaxInt64)
	require.ErrorIs(t, err, errRoleTooLarge)
}

func TestDamagedRowsAreRefused(t *testing.T) {
	t.Parallel()
	for _, table := range []mvcc.Table{mvcc.TableAuthSettings, mvcc.TableUsers, mvcc.TableRoles} {
		for _, value := range []string{"", "\x02", "\x01\xff"} {
			_, err := LoadState(memoryRows{{table, "name"}: value})
			require.ErrorContains(t, err, `row "name"`)
		}
	}
}

func TestLeaseCheckSkipsPermittedKeysAndFindsAForbiddenOne(t *testing.T) {
	t.Parallel()
	state := applyChanges(t, addUserWithRole(t, NewState(), "b"), newGrant("b", authpb.Permission_WRITE, "d/", "d0"))
	principal, err := state.GetPrincipal(Identity{Name: "b"})
	require.NoError(t, err)
	var permitted leaseKeys
	for index := range 2000 {
		permitted.keys = append(permitted.keys, fmt.Sprintf("%c/%04d", "bd"[index/1000], index))
	}
	require.NoError(t, principal.AuthorizeLease(Write, 1, &permitted))
	require.LessOrEqual(t, permitted.visitedCount, 2*leaseKeysPerSeek)
	require.Zero(t, permitted.lookupCount)
	require.ErrorIs(t, principal.AuthorizeLease(Read, 1, &permitted), rpctypes.ErrGRPCPermissionDenied)
	for _, forbiddenKey := range []string{"a", "b0", "c", "d0"} {
		lease := &leaseKeys{keys: slices.Sorted(slices.Values(slices.Concat(permitted.keys, []string{forbiddenKey})))}
		require.ErrorIs(t, principal.AuthorizeLease(Write, 1, lease), rpctypes.ErrGRPCPermissionDenied, forbiddenKey)
		lease.deletedKeys = []string{forbiddenKey}
		require.NoError(t, principal.AuthorizeLease(Write, 1, lease), forbiddenKey)
	}
}

func BenchmarkState(b *testing.B) {
	for _, userCount := range []int{1, 20_000} {
		state := newEnabledState(b)
		for index := range userCount {
			state = addUserWithRole(b, state, fmt.Sprint("user", index))
		}
		b.Run(fmt.Sprintf("authorize/users=%d", userCount), func(b *testing.B) {
			request := &pb.RangeRequest{Key: []byte("user0/key")}
			for b.Loop() {
				if principal, _ := state.GetPrincipal(Identity{Name: "user0"}); principal.Authorize(request) != nil {
					b.Fatal("the request was denied")
				}
			}
		})
		b.Run(fmt.Sprintf("delete-role/users=%d", userCount), func(b *testing.B) {
			for b.Loop() {
				applyChanges(b, state, &Change{AuthRoleDelete: &pb.AuthRoleDeleteRequest{Role: "user0"}}).WriteChanges(memoryRows{}, state)
			}
		})
	}
}

func TestIdentityOfAFutureRevisionIsInvalid(t *testing.T) {
	state, err := NewState().Apply(&Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: "alice"}}, 1<<20)
	require.NoError(t, err)
	_, err = state.GetPrincipal(Identity{Name: "alice", Revision: state.GetRevision()})
	require.NoError(t, err)
	_, err = state.GetPrincipal(Identity{Name: "alice", Revision: state.GetRevision() + 1})
	require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
}
