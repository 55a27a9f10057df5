package changes

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"levee.example/levee/internal/auth"
)

// NewAuthChange returns the SetAuth change for dump.
func NewAuthChange(dump auth.Dump) (Change, error) {
	encoded, err := json.Marshal(dump)
	return Change{Kind: SetAuth, Value: encoded}, err
}

// DecodeAuth returns the content of a SetAuth change.
func (c *Change) DecodeAuth() (dump auth.Dump, _ error) {
	if err := json.Unmarshal(c.Value, &dump); err != nil {
		return auth.Dump{}, fmt.Errorf("%w: users and roles: %w", ErrMalformed, err)
	}
	hasNilPermission := func(role *authpb.Role) bool { return slices.Contains(role.KeyPermission, nil) }
	if !hasAscendingNames(dump.Users) || !hasAscendingNames(dump.Roles) || slices.ContainsFunc(dump.Roles, hasNilPermission) {
		return auth.Dump{}, fmt.Errorf("%w: users and roles must be complete and in ascending order", ErrMalformed)
	}
	return dump, nil
}

func hasAscendingNames[Record interface{ GetName() []byte }](records []Record) bool {
	previous := ""
	for _, record := range records {
		if string(record.GetName()) <= previous {
			return false
		}
		previous = string(record.GetName())
	}
	return true
}
