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

// GetStagedAuthBytes returns the Version of b's only change, if that is a SetAuth which takes staged parts.
func (b Batch) GetStagedAuthBytes() (sizeBytes int64, isStagedAuth bool) {
	if len(b) == 0 || Kind(b[0]) != SetAuth {
		return 0, false
	}
	changeCount := 0
	err := b.Visit(func(change Change, _ int) error {
		sizeBytes, changeCount = change.Version, changeCount+1
		return nil
	})
	return sizeBytes, err == nil && changeCount == 1 && sizeBytes > 0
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
