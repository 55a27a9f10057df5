package api

import (
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/read/watch"
	"levee.example/levee/internal/storage/mvcc"
)

// watchAuthorizer implements watch.Authorizer. Its stream's first permit never changes.
type watchAuthorizer struct {
	stream *guardedStream
	// shouldEndAtDenial is set before the stream's first request.
	shouldEndAtDenial func() bool
	// checkedRevision is the auth revision at which TakeRevocation last found a revocation. stream.mutex protects it.
	checkedRevision uint64
}

// AuthorizeWatch returns the text of the whole status, by which clientv3 recognizes a refusal.
func (a *watchAuthorizer) AuthorizeWatch(keys mvcc.KeyRange) (refusalReason string, err error) {
	err = a.stream.authorizeRequest(keys)
	switch denial, isDenial := status.FromError(err); {
	case err == nil:
		return "", nil
	case isDenial && denial.Code() != codes.Unavailable:
		if a.shouldEndAtDenial() {
			return "", err
		}
		return denial.String(), nil
	}
	return "", fmt.Errorf("%w: %w", watch.ErrAborted, err)
}

func (a *watchAuthorizer) getAuthState() *auth.State {
	return a.stream.session.server.Executor.GetAuthState()
}

func (a *watchAuthorizer) isRevokedLocked(state *auth.State) bool {
	permit := a.stream.permit
	permit.Revision = max(permit.Revision, a.checkedRevision)
	return a.stream.hasPermit && state.IsRevoked(permit)
}

func (a *watchAuthorizer) IsRevoked() bool {
	a.stream.mutex.Lock()
	defer a.stream.mutex.Unlock()
	return a.isRevokedLocked(a.getAuthState())
}

func (a *watchAuthorizer) TakeRevocation() (isRevoked, needsCredentials bool) {
	a.stream.mutex.Lock()
	defer a.stream.mutex.Unlock()
	state := a.getAuthState()
	if !a.isRevokedLocked(state) {
		return false, false
	}
	a.checkedRevision = state.GetRevision()
	return true, a.stream.permit.Name == ""
}

// ReauthorizeWatch does not block, because the session has identified its caller for the first permit.
func (a *watchAuthorizer) ReauthorizeWatch(keys mvcc.KeyRange) (denial string) {
	if _, err := a.stream.session.authorizeIn(a.getAuthState(), func(principal auth.Principal) error { return a.stream.session.decideRequest(principal, keys) }); err != nil {
		return status.Convert(err).String()
	}
	return ""
}

// endRevokedWatches reaches the streams that have no event to send, and so would not notice a revocation.
func (s *Server) endRevokedWatches() {
	for {
		select {
		case <-s.Executor.GetAuthChanges():
			s.WatchHub.CheckRevocations()
		case <-s.stopping.Done():
			return
		}
	}
}

// endPatroniWatchWithToken makes Patroni log in again when its JWT expires. Its renewals do not, but the list that precedes its next watch does.
func (s *Server) endPatroniWatchWithToken(caller Caller, watchStream *watch.Stream) (cancel func() bool) {
	if isPatroniCall(caller) {
		if expiryTime, exists := s.Authenticator.GetFixedExpiryTime(s.Executor.GetAuthState(), caller); exists {
			return time.AfterFunc(time.Until(expiryTime), func() { watchStream.End(rpctypes.ErrGRPCInvalidAuthToken) }).Stop
		}
	}
	return func() bool { return false }
}
