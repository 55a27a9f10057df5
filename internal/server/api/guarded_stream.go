package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// guardedStream sends nothing more once the permit of its call is revoked. It checks at the start of
// each message, whose revision is fixed by then, and whenever a list is about to read its next piece.
type guardedStream struct {
	Stream
	session session
	// request is authorized again after a revocation, which may concern other keys. If it is nil, every revocation ends the call.
	request any
	// isApplied means that the call has had its effect, so a denial must not have a status after which a client repeats it.
	isApplied bool
	// phase belongs to the sending goroutine. Its zero value allows every message.
	phase phaseGuard
	// messageErr means that the current message is not sent. It belongs to the sending goroutine.
	messageErr error
	// tenantContext is set with the first permit, if the caller has a tenant.
	tenantContext atomic.Pointer[context.Context]

	// mutex protects the fields below.
	mutex     sync.Mutex
	hasPermit bool
	permit    auth.Permit
}

func (s *Server) newGuardedStream(stream Stream) *guardedStream {
	return &guardedStream{Stream: stream, session: session{server: s, caller: stream}}
}

// guardRequest authorizes request, and returns the stream for its responses.
func (s *Server) guardRequest(fullName string, stream Stream, request any) (Stream, error) {
	if isPublic(request) {
		return stream, nil
	}
	guarded := s.newGuardedStream(stream)
	guarded.request, guarded.phase = request, s.newPhaseGuard(fullName, stream)
	guarded.session.isExemptFromRate = requestsOnlyInfo(fullName, stream)
	return guarded, cmp.Or(guarded.authorizeRequest(request), checkFenceRemoval(stream, request))
}

func (g *guardedStream) authorizeRequest(request any) error {
	permit, err := g.session.admitRequest(request)
	if err == nil {
		g.addPermit(permit)
	}
	return err
}

// addPermit keeps only the first permit, because none of the later ones is revoked before it.
func (g *guardedStream) addPermit(permit auth.Permit) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasPermit {
		g.hasPermit, g.permit = true, permit
		if ctx := g.session.server.attachTenant(g.Stream, permit); ctx != g.Stream.Context() {
			g.tenantContext.Store(new(ctx))
		}
		g.SetTenant(fairqueue.GetTenant(g.Context()))
	}
}

func (g *guardedStream) Context() context.Context {
	if ctx := g.tenantContext.Load(); ctx != nil {
		return *ctx
	}
	return g.Stream.Context()
}

// checkPermit is safe for concurrent use. It does not block if g.request is nil.
func (g *guardedStream) checkPermit() error {
	state := g.session.server.Executor.GetAuthState()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasPermit || !state.IsRevoked(g.permit) {
		return nil
	}
	permit, err := auth.Permit{}, auth.ErrPermitRevoked
	if g.request != nil {
		permit, err = g.session.authorizeIn(state, func(principal auth.Principal) error { return g.session.decideRequest(principal, g.request) })
	}
	if err == nil {
		g.permit = permit
	} else if g.isApplied {
		return errors.New(status.Convert(err).Message())
	}
	return err
}

// runWithPermit calls run with a context that has the permit of g.request. It repeats run if the permit is revoked before a command of run is applied.
func (g *guardedStream) runWithPermit(run func(context.Context) error) error {
	for {
		g.mutex.Lock()
		permit := g.permit
		g.mutex.Unlock()
		if err := run(g.session.server.attachPermit(g.Context(), permit, g.request)); !errors.Is(err, auth.ErrPermitRevoked) {
			return err
		}
		if err := g.checkPermit(); err != nil {
			return err
		}
	}
}

func (g *guardedStream) checkMessage() error {
	return cmp.Or(g.phase.checkMessage(g.request), g.checkPermit())
}

func (g *guardedStream) Send(message proto.Message) error {
	if err := g.checkMessage(); err != nil {
		return err
	}
	return g.Stream.Send(message)
}

func (g *guardedStream) BeginMessage(sizeBytes int) {
	if g.messageErr = g.checkMessage(); g.messageErr == nil {
		g.Stream.BeginMessage(sizeBytes)
	}
}

func (g *guardedStream) BeginCompressedMessage(sizeBytes int) {
	if g.messageErr = g.checkMessage(); g.messageErr == nil {
		g.Stream.BeginCompressedMessage(sizeBytes)
	}
}

func (g *guardedStream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	if g.messageErr == nil {
		return g.Stream.WritePiece(buffers, reservation, release)
	}
	if reservation.Release(); release != nil {
		release()
	}
	return g.messageErr
}

func (g *guardedStream) WritePadding(sizeBytes int64) error {
	if g.messageErr != nil {
		return g.messageErr
	}
	return g.Stream.WritePadding(sizeBytes)
}

// IsWritable is false after a revocation, so that a list calls WaitWritable.
func (g *guardedStream) IsWritable() bool { return g.checkPermit() == nil && g.Stream.IsWritable() }

func (g *guardedStream) WaitWritable(ctx context.Context) error {
	if err := g.Stream.WaitWritable(ctx); err != nil {
		return err
	}
	return g.checkPermit()
}
