package api

import (
	"net/http"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
)

// This file authorizes a declaration of lost voters. Without a leader, the newest log of the remaining voters decides, with all of its
// entries: it has every committed change of Auth, nobody can tell which others the lost voters have committed, and the declaration commits them.

// loggedAuth is the result of Options.PredictAuthState for position.
type loggedAuth struct {
	position consensus.LogPosition
	state    *auth.State
	version  consensus.AuthVersion
}

// isValidAt is false for a nil loggedAuth.
func (l *loggedAuth) isValidAt(position consensus.LogPosition) bool {
	return l != nil && l.position.LastEntry == position.LastEntry && l.position.CommitIndex == position.CommitIndex
}

type loggedAuthCache struct {
	// mutex is held while the log is read.
	mutex  sync.Mutex
	latest atomic.Pointer[loggedAuth]
	// updateRequests has a capacity of 1.
	updateRequests chan struct{}
}

// readLoggedAuth returns nil if the users and roles that the log leads to are not yet known.
func (s *Server) readLoggedAuth() *loggedAuth {
	s.loggedAuth.mutex.Lock()
	defer s.loggedAuth.mutex.Unlock()
	position := s.Node.GetLogPosition()
	if latest := s.loggedAuth.latest.Load(); latest.isValidAt(position) {
		return latest
	}
	logged := &loggedAuth{position: position, state: s.PredictAuthState(position)}
	if logged.state == nil || !logged.isValidAt(s.Node.GetLogPosition()) {
		return nil
	}
	logged.version = consensus.AuthVersion{LastEntry: position.LastEntry, RootDigest: logged.state.GetRootDigest()}
	s.loggedAuth.latest.Store(logged)
	return logged
}

// getAuthVersion leaves the read of the log to updateLoggedAuth, so that a later call has the result.
func (s *Server) getAuthVersion() consensus.AuthVersion {
	position := s.Node.GetLogPosition()
	if latest := s.loggedAuth.latest.Load(); latest.isValidAt(position) {
		return latest.version
	}
	if !s.hasLeader() {
		select {
		case s.loggedAuth.updateRequests <- struct{}{}:
		default:
		}
	}
	return consensus.AuthVersion{LastEntry: position.LastEntry, IsIncomplete: true}
}

func (s *Server) updateLoggedAuth() {
	for {
		select {
		case <-s.loggedAuth.updateRequests:
			s.readLoggedAuth()
		case <-s.stopping.Done():
			return
		}
	}
}

// authorizeDeclaration uses the committed users and roles if there is a leader.
func (s *session) authorizeDeclaration(request *http.Request) (auth.Permit, error) {
	server := s.server
	if err := s.waitForAuthState(request); err != nil {
		return auth.Permit{}, err
	}
	if server.hasLeader() {
		// This denies the call even if the leader has no quorum.
		if _, err := s.authorizeRequest(request); err != nil {
			return auth.Permit{}, err
		}
		if server.confirmAuthState(request.Context()) == nil {
			return s.authorizeRequest(request)
		} else if server.hasLeader() {
			return auth.Permit{}, errPermissionsUnconfirmed
		}
	}
	logged := server.readLoggedAuth()
	if logged == nil {
		return auth.Permit{}, errAuthStateIncomplete
	}
	// An earlier check may have identified the caller in the state of another history.
	s.mutex.Lock()
	s.identity = auth.Identity{}
	s.mutex.Unlock()
	permit, err := s.authorizeIn(logged.state, func(principal auth.Principal) error { return principal.Authorize(request) })
	if err != nil {
		return permit, err
	}
	lostIDs, err := resolveMemberIDs(server.Node.GetMembers(), request.URL.Query()[LostMemberParameter])
	if err != nil {
		return auth.Permit{}, status.Error(codes.NotFound, err.Error())
	}
	if err := server.Node.CheckAuthIsCurrent(request.Context(), lostIDs, logged.version); err != nil {
		return auth.Permit{}, status.Error(codes.Aborted, err.Error())
	}
	return permit, nil
}
