package api

import (
	"context"
	"sync/atomic"

	"levee.example/levee/internal/auth"
)

// sharedIdentityKey is the context key of an *atomic.Pointer[auth.Identity], which is nil until the caller is known.
type sharedIdentityKey struct{}

// AttachSharedIdentity returns a context for the calls that the member makes for one call of a client.
// They check its credentials once, so that call outlives its token as any stream does.
func AttachSharedIdentity(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedIdentityKey{}, new(atomic.Pointer[auth.Identity]))
}

// AttachRootIdentity returns a context whose calls have every permission. The member uses it only to undo its own write for a client.
func AttachRootIdentity(ctx context.Context) context.Context {
	identity := new(atomic.Pointer[auth.Identity])
	identity.Store(new(auth.GetRootIdentity()))
	return context.WithValue(ctx, sharedIdentityKey{}, identity)
}

// resolveIdentity checks the credentials of caller, unless its context has an identity.
func (s *Server) resolveIdentity(state *auth.State, caller Caller) (auth.Identity, error) {
	shared, isShared := caller.Context().Value(sharedIdentityKey{}).(*atomic.Pointer[auth.Identity])
	if !isShared {
		return s.Authenticator.Identify(state, caller)
	} else if known := shared.Load(); known != nil {
		s.Authenticator.ExtendToken(state, caller)
		return *known, nil
	}
	identity, err := s.Authenticator.Identify(state, caller)
	if err == nil && identity != (auth.Identity{}) {
		shared.Store(new(identity))
	}
	return identity, err
}
