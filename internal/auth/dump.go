package auth

import (
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
)

// Dump is the content of etcd's buckets auth, authUsers and authRoles. Passwords are bcrypt hashes.
type Dump struct {
	IsEnabled bool
	Revision  uint64
	Users     []*authpb.User
	Roles     []*authpb.Role
}

// Dump returns s in etcd's form. The caller must not modify the users and roles.
func (s *State) Dump() Dump {
	dump := Dump{IsEnabled: s.isEnabled, Revision: s.revision}
	for _, dumped := range s.users.entries {
		dump.Users = append(dump.Users, dumped.record)
	}
	for _, dumped := range s.roles.entries {
		dump.Roles = append(dump.Roles, dumped.record)
	}
	return dump
}

// WriteDump adds dump, whose names are distinct, to a store without users and roles. It writes nothing for the dump of a new cluster.
func WriteDump(writer RecordWriter, dump Dump) {
	if !dump.IsEmpty() {
		NewState().Replace(dump).WriteChanges(writer, NewState())
	}
}

// Replace returns the state that has the content of dump, whose names are distinct, and the token keys of s.
func (s *State) Replace(dump Dump) *State {
	state := &State{isEnabled: dump.IsEnabled, revision: max(dump.Revision, 1), tokenKeys: s.tokenKeys}
	var users []*user
	for _, record := range dump.Users {
		imported := user{record: record, passwordRevision: state.revision, revocationRevision: state.revision}
		users = append(users, imported.copyWithRoles(slices.Sorted(slices.Values(record.Roles))))
	}
	var roles []*role
	for _, record := range dump.Roles {
		roles = append(roles, newRole(record.Name, record.KeyPermission))
	}
	state.users, state.roles = newTable(users), newTable(roles)
	return state
}

// IsEmpty reports whether Auth is disabled, and there is no user and no role.
func (d Dump) IsEmpty() bool { return !d.IsEnabled && len(d.Users)+len(d.Roles) == 0 }
