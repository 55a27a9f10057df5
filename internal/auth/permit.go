package auth

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// ErrPermitRevoked means that a request had no effect, and must be authorized again.
var ErrPermitRevoked = rpctypes.ErrGRPCAuthOldRevision

// Permit records that a request was authorized. It stays valid until its user loses a
// permission. The zero value is for a request that arrived while Auth was disabled.
type Permit struct {
	// Name is the caller's Identity.Name.
	Name string
	// Revision is that of the State that authorized the request.
	Revision uint64
}

// NewAnonymousPermit returns a permit that is valid only while Auth is disabled, because enabling it needs earlier changes.
// The current revision would not do: enabling Auth does not raise it.
func NewAnonymousPermit() Permit { return Permit{Revision: 1} }

// RedeemPermit returns the user of a permit that is still valid. Auth must be enabled.
func (s *State) RedeemPermit(permit Permit) (_ Principal, isValid bool) {
	found := s.users.get(permit.Name)
	return Principal{state: s, user: found}, permit.Revision >= s.revision || found != nil && permit.Revision >= max(found.revocationRevision, s.disabledRevision)
}

// IsRevoked reports whether s may deny a request for which permit was issued.
func (s *State) IsRevoked(permit Permit) bool {
	if !s.isEnabled || permit.Revision >= s.revision {
		return false
	}
	_, isValid := s.RedeemPermit(permit)
	return !isValid
}

type permitKey struct{}

// AttachPermit returns a context whose commands take effect only while permit is valid.
func AttachPermit(ctx context.Context, permit Permit) context.Context {
	if permit == (Permit{}) {
		return ctx
	}
	return context.WithValue(ctx, permitKey{}, permit)
}

// GetPermit returns the argument of AttachPermit, or the zero Permit.
func GetPermit(ctx context.Context) Permit {
	permit, _ := ctx.Value(permitKey{}).(Permit)
	return permit
}
