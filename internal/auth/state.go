// Package auth holds the replicated users and roles, and decides what a user may do. It is
// deterministic, because the state machine uses it. Package authenticate establishes who a caller is.
//
// Errors that a client causes are etcd's rpctypes errors, unwrapped.
package auth

import (
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// rootName is the name of the role that may do everything, and of a user who has it while Auth is enabled.
	rootName = "root"

	// These sizes estimate memory. They decide whether a change is rejected, so they are part of the format.
	entryOverheadBytes      = 192
	grantOverheadBytes      = 32
	permissionOverheadBytes = 256
)

// State is one version of the users and roles. It is immutable.
type State struct {
	isEnabled bool
	// revision counts the changes as etcd does: it starts at 1, and enabling Auth does not raise it.
	revision uint64
	// disabledRevision is the revision at which Auth was last disabled. Earlier tokens and permits are invalid.
	disabledRevision uint64
	// tokenKeys verify simple tokens. The oldest is first.
	tokenKeys []TokenKey
	users     table[*user]
	roles     table[*role]
}

type user struct {
	// record.Roles is sorted.
	record *authpb.User
	// passwordRevision is the revision of the user's creation or last password change. Earlier tokens are invalid.
	passwordRevision uint64
	// revocationRevision is at least passwordRevision, and the last revision that took a permission from the user. Earlier permits are invalid.
	revocationRevision uint64
}

func (u *user) getName() []byte { return u.record.Name }

func (u *user) getSizeBytes() int64 {
	sizeBytes := entryOverheadBytes + len(u.record.Name) + len(u.record.Password)
	for _, name := range u.record.Roles {
		sizeBytes += grantOverheadBytes + len(name)
	}
	return int64(sizeBytes)
}

// hasRole is false for a nil user.
func (u *user) hasRole(name string) bool {
	if u == nil {
		return false
	}
	_, isGranted := slices.BinarySearch(u.record.Roles, name)
	return isGranted
}

// NewState returns the state of a new cluster.
func NewState() *State { return &State{revision: 1} }

// NewDenyingState returns a state in which no permit is valid, and no user exists.
func NewDenyingState() *State { return &State{isEnabled: true, revision: math.MaxUint64} }

// IsEnabled reports whether callers must authenticate.
func (s *State) IsEnabled() bool { return s.isEnabled }

// GetRevision returns etcd's auth revision.
func (s *State) GetRevision() uint64 { return s.revision }

// GetSizeBytes returns the memory of the users and roles.
func (s *State) GetSizeBytes() int64 { return s.users.sizeBytes + s.roles.sizeBytes }

// ListUsers returns the names of all users, in order.
func (s *State) ListUsers() []string { return s.users.listNames() }

// ListRoles returns the names of all roles, in order.
func (s *State) ListRoles() []string { return s.roles.listNames() }

// GetUser returns a user, whose Password is a bcrypt hash. The caller must not modify it.
func (s *State) GetUser(name string) (*authpb.User, error) {
	found := s.users.get(name)
	if found == nil {
		return nil, rpctypes.ErrGRPCUserNotFound
	}
	return found.record, nil
}

// GetPermissions returns those of a role, ordered by key. The caller must not modify them.
func (s *State) GetPermissions(roleName string) ([]*authpb.Permission, error) {
	switch found := s.roles.get(roleName); {
	case found == nil:
		return nil, rpctypes.ErrGRPCRoleNotFound
	case roleName == rootName:
		return []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}, nil
	default:
		return found.record.KeyPermission, nil
	}
}
