package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/tenant"
)

// isPublic reports whether request needs no credentials.
func isPublic(request any) bool {
	switch request.(type) {
	case *pb.AuthenticateRequest, *pb.AuthStatusRequest, *healthpb.HealthCheckRequest:
		return true
	}
	return false
}

// session authorizes the requests of one call. It checks the caller's credentials once, so a stream outlives its token.
type session struct {
	server *Server
	caller Caller
	// isExemptFromRate means that the call reads no key, although its request has the type of one that does.
	isExemptFromRate bool
	// wasAdmitted is true if the last request has passed admitRequest.
	wasAdmitted atomic.Bool

	// mutex protects identity, which is zero until Auth is enabled and the caller is known.
	mutex    sync.Mutex
	identity auth.Identity
}

// authorize returns the zero Permit while Auth is disabled. A member that is behind may not know
// a new user, permission or token, so it catches up before it denies a request.
func (s *session) authorize(decide func(auth.Principal) error) (auth.Permit, error) {
	if err := s.server.waitForCompleteAuthState(s.caller.Context()); err != nil {
		return auth.Permit{}, err
	}
	return s.authorizeWithCatchUp(decide, s.catchUp)
}

func (s *session) authorizeWithCatchUp(decide func(auth.Principal) error, catchUp func(context.Context) error) (auth.Permit, error) {
	state := s.server.getDecidingAuthState()
	s.extendToken(state)
	permit, denial := s.authorizeIn(state, decide)
	if _, isDenial := status.FromError(denial); denial == nil || !isDenial {
		return permit, denial
	}
	if err := catchUp(s.caller.Context()); err != nil {
		return permit, err
	}
	if current := s.server.getDecidingAuthState(); current != state || errors.Is(denial, rpctypes.ErrGRPCPermissionDenied) {
		permit, denial = s.authorizeIn(current, decide)
	}
	if errors.Is(denial, rpctypes.ErrGRPCInvalidAuthToken) && !s.isIdentified() && s.server.hasLeader() {
		return s.authorizeExpiredToken(decide)
	}
	return permit, denial
}

// authorizeExpiredToken rejects a simple token only if no other member has extended it.
func (s *session) authorizeExpiredToken(decide func(auth.Principal) error) (auth.Permit, error) {
	server := s.server
	if !server.Authenticator.HasExtensibleToken(server.getDecidingAuthState(), s.caller) {
		return auth.Permit{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	isCurrent := server.Authenticator.FetchExtensions(s.caller.Context())
	permit, err := s.authorizeIn(server.getDecidingAuthState(), decide)
	if err != nil && !s.isIdentified() && !isCurrent {
		return permit, errTokenExpiryUnconfirmed
	}
	return permit, err
}

func (s *session) isIdentified() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.identity != (auth.Identity{})
}

func (s *session) authorizeIn(state *auth.State, decide func(auth.Principal) error) (auth.Permit, error) {
	if !state.IsEnabled() {
		return auth.Permit{}, nil
	}
	identity, err := s.identifyCaller(state)
	if err != nil {
		return auth.Permit{}, err
	}
	principal, err := state.GetPrincipal(identity)
	if err == nil {
		err = decide(principal)
	}
	if err != nil {
		return auth.Permit{}, err
	}
	return auth.Permit{Name: identity.Name, Revision: state.GetRevision()}, nil
}

func (s *session) identifyCaller(state *auth.State) (_ auth.Identity, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.identity == (auth.Identity{}) {
		s.identity, err = s.server.resolveIdentity(state, s.caller)
	}
	return s.identity, err
}

// extendToken precedes each request. identifyCaller extends the token only for the first one, and a client needs it again when its stream breaks.
func (s *session) extendToken(state *auth.State) {
	if s.isIdentified() && state.IsEnabled() {
		s.server.Authenticator.ExtendToken(state, s.caller)
	}
}

// authorizeRequest is authorize with auth.Principal.Authorize, and with a check of the keys that request reaches through leases.
func (s *session) authorizeRequest(request any) (auth.Permit, error) {
	if isPublic(request) {
		return auth.Permit{}, nil
	}
	if err := s.waitForAuthState(request); err != nil {
		return auth.Permit{}, err
	}
	hasOldPermissions := false
	decide := func(principal auth.Principal) error {
		hasOldPermissions = readsLocalKeys(request) && s.server.hasOldPermissions(principal)
		return s.decideRequest(principal, request)
	}
	switch request.(type) {
	case *pb.StatusRequest, *pb.SnapshotRequest, *http.Request:
		// Operators use these without a quorum, and need to know why they are denied.
		return s.authorizeWithCatchUp(decide, func(ctx context.Context) error {
			s.server.tryConfirmAuthState(ctx)
			return nil
		})
	}
	permit, err := s.authorize(decide)
	if err != nil || !hasOldPermissions {
		return permit, err
	}
	if err := s.server.confirmPermissions(s.caller.Context(), s.server.confirmUnlessDelayed); err != nil {
		return auth.Permit{}, err
	}
	return s.authorize(decide)
}

func (s *session) decideRequest(principal auth.Principal, request any) error {
	if err := principal.Authorize(request); err != nil || principal.IsRoot() {
		return err
	}
	return cmp.Or(s.server.checkUsersMatchKeys(request), s.decideLeaseRequest(principal, request))
}

// runAuthorized authorizes request, and calls run with a context that has the permit. It repeats
// both if the permit is revoked before a command of run is applied.
func (s *Server) runAuthorized(caller Caller, request any, run func(context.Context) error) (err error) {
	session := session{server: s, caller: caller}
	defer func() { session.auditRequest(request, err) }()
	for {
		permit, err := session.admitRequest(request)
		if err != nil {
			return err
		}
		ctx := s.attachPermit(s.attachTenant(caller, permit), permit, request)
		if _, isGrant := request.(*pb.LeaseGrantRequest); isGrant {
			ctx = tenant.AttachCallerName(ctx, getTenantName(caller, permit))
		}
		if err := run(ctx); !errors.Is(err, auth.ErrPermitRevoked) {
			return err
		}
	}
}

// attachPermit returns the context for the commands of a client's request. Apply would take a revoke, a compaction, an alarm or a
// follow command without a permit for the member's own, so those get auth.NewAnonymousPermit while Auth is disabled.
func (s *Server) attachPermit(ctx context.Context, permit auth.Permit, request any) context.Context {
	switch request.(type) {
	case *pb.TxnRequest, *pb.LeaseGrantRequest:
		// Apply rejects these without a permit.
	default:
		if permit == (auth.Permit{}) {
			permit = auth.NewAnonymousPermit()
		}
	}
	return auth.AttachPermit(ctx, permit)
}
