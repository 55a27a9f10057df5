package auth

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/storage/mvcc"
)

// These limits are part of the format. A name is a key of the index, and a role is one of its rows.
const (
	maxNameBytes = 1024
	maxRoleBytes = 4 << 20
)

var (
	// ErrNoPasswordUser has etcd's text.
	ErrNoPasswordUser = status.Error(codes.Unknown, "auth: authentication failed, password was given for no password user")
	// ErrUnknownChange means that a Change has none of the fields that Apply supports.
	ErrUnknownChange = errors.New("unknown change of users or roles")

	errNameTooLong  = status.Errorf(codes.InvalidArgument, "levee: the name of a user or role is limited to %d bytes", maxNameBytes)
	errRoleTooLarge = status.Errorf(codes.ResourceExhausted, "levee: the permissions of one role are limited to %d bytes of memory; divide them among several roles", maxRoleBytes)
)

// MaxNameBytes is the size of the longest name of a user or role.
const MaxNameBytes = maxNameBytes

// Change has one request of the Auth service that modifies the State. It has a HashedPassword in place of a Password.
type Change = pb.InternalRaftRequest

// Apply returns the state after change. It rejects a change that grows the state beyond maxSizeBytes.
func (s *State) Apply(change *Change, maxSizeBytes int64) (*State, error) {
	next := *s
	next.revision++
	if err := next.modify(change); err != nil {
		return nil, err
	}
	if next.GetSizeBytes() > max(maxSizeBytes, s.GetSizeBytes()) {
		return nil, status.Errorf(codes.ResourceExhausted,
			"levee: users and roles are limited to %d bytes of memory; delete some, or raise --memory-budget on all members", maxSizeBytes)
	}
	return &next, nil
}

// modify and the methods that it calls run on an unpublished copy, whose revision is already raised.
func (s *State) modify(change *Change) error {
	switch {
	case change.AuthEnable != nil:
		s.keepRevision()
		return s.enableAuth()
	case change.AuthDisable != nil:
		s.disableAuth()
		return nil
	case change.AuthUserAdd != nil:
		return s.addUser(change.AuthUserAdd)
	case change.AuthUserDelete != nil:
		return s.deleteUser(change.AuthUserDelete.Name)
	case change.AuthUserChangePassword != nil:
		return s.changePassword(change.AuthUserChangePassword)
	case change.AuthUserGrantRole != nil:
		return s.grantRole(change.AuthUserGrantRole)
	case change.AuthUserRevokeRole != nil:
		return s.revokeRole(change.AuthUserRevokeRole)
	case change.AuthRoleAdd != nil:
		return s.addRole(change.AuthRoleAdd.Name)
	case change.AuthRoleDelete != nil:
		return s.deleteRole(change.AuthRoleDelete.Role)
	case change.AuthRoleGrantPermission != nil:
		return s.grantPermission(change.AuthRoleGrantPermission.Name, change.AuthRoleGrantPermission.Perm)
	case change.AuthRoleRevokePermission != nil:
		return s.revokePermission(change.AuthRoleRevokePermission)
	}
	return ErrUnknownChange
}

// keepRevision is for the changes that etcd does not count.
func (s *State) keepRevision() { s.revision-- }

func (s *State) enableAuth() error {
	switch root := s.users.get(rootName); {
	case root == nil:
		return rpctypes.ErrGRPCRootUserNotExist
	case !root.hasRole(rootName):
		return rpctypes.ErrGRPCRootRoleNotExist
	}
	s.isEnabled = true
	return nil
}

func (s *State) disableAuth() {
	if s.isEnabled {
		s.isEnabled, s.disabledRevision = false, s.revision
	} else {
		s.keepRevision()
	}
}

func (s *State) addUser(request *pb.AuthUserAddRequest) error {
	switch {
	case request.Name == "":
		return rpctypes.ErrGRPCUserEmpty
	case len(request.Name) > maxNameBytes:
		return errNameTooLong
	case s.users.get(request.Name) != nil:
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	return s.setPassword(&authpb.User{Name: []byte(request.Name), Options: &authpb.UserAddOptions{NoPassword: request.Options.GetNoPassword()}}, request.HashedPassword)
}

func (s *State) changePassword(request *pb.AuthUserChangePasswordRequest) error {
	record, err := s.GetUser(request.Name)
	if err != nil {
		return err
	}
	return s.setPassword(record, request.HashedPassword)
}

// setPassword stores a copy of record with another password.
func (s *State) setPassword(record *authpb.User, encodedHash string) (err error) {
	record = &authpb.User{Name: record.Name, Roles: record.Roles, Options: record.Options}
	if !record.Options.GetNoPassword() {
		if record.Password, err = base64.StdEncoding.DecodeString(encodedHash); err != nil {
			return ErrNoPasswordUser
		}
	}
	s.users = s.users.put(&user{record: record, passwordRevision: s.revision, revocationRevision: s.revision})
	return nil
}

func (s *State) deleteUser(name string) error {
	if s.isEnabled && name == rootName {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	if s.users.get(name) == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	s.users = s.users.remove(name)
	return nil
}

func (u user) copyWithRoles(roles []string) *user {
	u.record = &authpb.User{Name: u.record.Name, Password: u.record.Password, Options: u.record.Options, Roles: roles}
	return &u
}

// copyAfterRevocation returns u as it is after it has lost a permission at revision, and also removedRoles.
func (u user) copyAfterRevocation(revision uint64, removedRoles ...string) *user {
	u.revocationRevision = revision
	return u.copyWithRoles(slices.DeleteFunc(slices.Clone(u.record.Roles), func(name string) bool { return slices.Contains(removedRoles, name) }))
}

// grantRole accepts the root role even if nobody has added it.
func (s *State) grantRole(request *pb.AuthUserGrantRoleRequest) error {
	switch grantee := s.users.get(request.User); {
	case grantee == nil:
		return rpctypes.ErrGRPCUserNotFound
	case request.Role != rootName && s.roles.get(request.Role) == nil:
		return rpctypes.ErrGRPCRoleNotFound
	case grantee.hasRole(request.Role):
		s.keepRevision()
	default:
		roles := slices.Concat(grantee.record.Roles, []string{request.Role})
		slices.Sort(roles)
		s.users = s.users.put(grantee.copyWithRoles(roles))
	}
	return nil
}

func (s *State) revokeRole(request *pb.AuthUserRevokeRoleRequest) error {
	grantee := s.users.get(request.Name)
	switch {
	case s.isEnabled && request.Name == rootName && request.Role == rootName:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	case grantee == nil:
		return rpctypes.ErrGRPCUserNotFound
	case !grantee.hasRole(request.Role):
		return rpctypes.ErrGRPCRoleNotGranted
	}
	s.users = s.users.put(grantee.copyAfterRevocation(s.revision, request.Role))
	return nil
}

func (s *State) addRole(name string) error {
	switch {
	case name == "":
		return rpctypes.ErrGRPCRoleEmpty
	case len(name) > maxNameBytes:
		return errNameTooLong
	case s.roles.get(name) != nil:
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	s.roles = s.roles.put(newRole([]byte(name), nil))
	return nil
}

func (s *State) deleteRole(name string) error {
	if s.isEnabled && name == rootName {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	if s.roles.get(name) == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	s.roles = s.roles.remove(name)
	s.revokePermitsOfRole(name, name)
	return nil
}

// revokePermitsOfRole applies copyAfterRevocation to every user who has a role.
func (s *State) revokePermitsOfRole(name string, removedRoles ...string) {
	users := slices.Clone(s.users.entries)
	for index, grantee := range users {
		if grantee.hasRole(name) {
			users[index] = grantee.copyAfterRevocation(s.revision, removedRoles...)
		}
	}
	s.users = newTable(users)
}

// copyOtherPermissions returns the permissions of r, except those for exactly that range.
func (r *role) copyOtherPermissions(key, rangeEnd []byte) []*authpb.Permission {
	return slices.DeleteFunc(slices.Clone(r.record.KeyPermission), func(permission *authpb.Permission) bool { return hasRange(permission, key, rangeEnd) })
}

func hasRange(permission *authpb.Permission, key, rangeEnd []byte) bool {
	return bytes.Equal(permission.Key, key) && bytes.Equal(permission.RangeEnd, rangeEnd)
}

// grantPermission replaces the role's permission for the same range, so it can also take access away.
func (s *State) grantPermission(roleName string, requested *authpb.Permission) error {
	previous := s.roles.get(roleName)
	switch {
	case requested == nil:
		return rpctypes.ErrGRPCPermissionNotGiven
	case len(requested.Key) == 0 || mvcc.NewKeyRange(requested.Key, requested.RangeEnd).IsEmpty():
		return rpctypes.ErrGRPCInvalidAuthMgmt
	case previous == nil:
		return rpctypes.ErrGRPCRoleNotFound
	}
	// The copy drops unknown fields, which no size would count.
	granted := &authpb.Permission{PermType: requested.PermType, Key: requested.Key, RangeEnd: requested.RangeEnd}
	permissions := append(previous.copyOtherPermissions(granted.Key, granted.RangeEnd), granted)
	slices.SortStableFunc(permissions, func(left, right *authpb.Permission) int { return bytes.Compare(left.Key, right.Key) })
	changed := newRole(previous.record.Name, permissions)
	if changed.getSizeBytes() > max(maxRoleBytes, previous.getSizeBytes()) {
		return errRoleTooLarge
	}
	s.roles = s.roles.put(changed)
	if granted.PermType != authpb.Permission_READWRITE && slices.ContainsFunc(previous.record.KeyPermission, func(replaced *authpb.Permission) bool {
		return hasRange(replaced, granted.Key, granted.RangeEnd) && replaced.PermType != granted.PermType
	}) {
		s.revokePermitsOfRole(roleName)
	}
	return nil
}

func (s *State) revokePermission(request *pb.AuthRoleRevokePermissionRequest) error {
	previous := s.roles.get(request.Role)
	if previous == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	permissions := previous.copyOtherPermissions(request.Key, request.RangeEnd)
	if len(permissions) == len(previous.record.KeyPermission) {
		return rpctypes.ErrGRPCPermissionNotGranted
	}
	s.roles = s.roles.put(newRole(previous.record.Name, permissions))
	s.revokePermitsOfRole(request.Role)
	return nil
}
