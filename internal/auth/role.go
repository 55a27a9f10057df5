package auth

import (
	"bytes"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"

	"levee.example/levee/internal/storage/mvcc"
)

// Access is a way to use a key.
type Access int

// The kinds of access.
const (
	Read Access = iota
	Write
)

type role struct {
	// record.KeyPermission is ordered by key.
	record *authpb.Role
	// ranges has, for each Access, the union of the permissions as ordered, disjoint ranges.
	ranges [2][]mvcc.KeyRange
}

func newRole(name []byte, permissions []*authpb.Permission) *role {
	created := &role{record: &authpb.Role{Name: name, KeyPermission: permissions}}
	for access, permissionType := range [...]authpb.Permission_Type{Read: authpb.Permission_READ, Write: authpb.Permission_WRITE} {
		var ranges []mvcc.KeyRange
		for _, permission := range permissions {
			if permission.PermType == permissionType || permission.PermType == authpb.Permission_READWRITE {
				ranges = append(ranges, mvcc.NewKeyRange(permission.Key, permission.RangeEnd))
			}
		}
		created.ranges[access] = mvcc.MergeRanges(ranges)
	}
	return created
}

func (r *role) getName() []byte { return r.record.Name }

func (r *role) getSizeBytes() int64 {
	sizeBytes := entryOverheadBytes + len(r.record.Name)
	for _, permission := range r.record.KeyPermission {
		// The two ranges of a single key each have a copy of it.
		sizeBytes += permissionOverheadBytes + 3*len(permission.Key) + len(permission.RangeEnd)
	}
	return int64(sizeBytes)
}

// findRange returns the range that contains key. A nil role has none.
func (r *role) findRange(access Access, key []byte) (_ mvcc.KeyRange, exists bool) {
	if r == nil {
		return mvcc.KeyRange{}, false
	}
	ranges := r.ranges[access]
	index := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].Start, key) > 0 }) - 1
	if index < 0 {
		return mvcc.KeyRange{}, false
	}
	return ranges[index], mvcc.IsBeforeEnd(key, ranges[index].End)
}
