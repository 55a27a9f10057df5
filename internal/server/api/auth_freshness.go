package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// This file decides how current the member's users and roles must be for each request. A command needs no more than a
// complete state, because apply checks its permit, and a linearizable read checks its permit again before it responds.

const (
	// maxPermissionAgeTimeoutCount is the number of election timeouts for which a linearizable read confirms the permissions of serializable reads.
	maxPermissionAgeTimeoutCount = 10
	// firstConfirmationsPerTimeout is the number of attempts in an election timeout, until one has succeeded.
	firstConfirmationsPerTimeout = 10
)

const incompleteAuthStateMessage = "levee: this member has no data, or has not yet applied its log, and so cannot check permissions; use another member"

var (
	errAuthStateIncomplete = status.Error(codes.Unavailable, incompleteAuthStateMessage)
	// clientv3 would repeat a backup forever after Unavailable.
	errBackupAuthStateIncomplete = status.Error(codes.FailedPrecondition, incompleteAuthStateMessage)
	errPermissionsUnconfirmed    = status.Error(codes.Unavailable, "levee: this member cannot confirm that the user's permissions are current; use another member")
	errTokenExpiryUnconfirmed    = status.Error(codes.Unavailable, "levee: this member cannot confirm that the token has expired on the others; use another member")
)

// UnresolvedAuth describes the changes of Auth that follow a member's stored commit index. Its previous process may
// have enforced them, and only a leader can commit them again. It is zero if Auth is disabled with and without each of them.
type UnresolvedAuth struct {
	// LastIndex is the log index from which the users and roles are complete without a linearizable read.
	LastIndex uint64
	// State is the last state with Auth enabled that these changes pass through, or nil if they are unknown.
	State *auth.State
}

type authFreshness struct {
	// isComplete never becomes false again.
	isComplete atomic.Bool
	// confirmationTime is the start of a recent linearizable read that has succeeded, or nil.
	confirmationTime atomic.Pointer[time.Time]
}

// confirmAuthState is WaitLinearizable, and records its success.
func (s *Server) confirmAuthState(ctx context.Context) error {
	startTime := time.Now()
	err := s.Node.WaitLinearizable(ctx)
	if err == nil {
		s.authFreshness.confirmationTime.Store(&startTime)
		s.authFreshness.isComplete.Store(true)
	}
	return err
}

// monitorAuthState confirms the state once, and then periodically while Auth is enabled.
func (s *Server) monitorAuthState() {
	for interval := time.Duration(0); wait.SleepFor(s.stopping, interval) == nil; {
		if s.authFreshness.confirmationTime.Load() == nil || s.Executor.GetAuthState().IsEnabled() {
			_ = s.confirmAuthState(s.stopping) // A failure leaves confirmationTime to age.
		}
		if interval = s.ElectionTimeout; s.authFreshness.confirmationTime.Load() == nil {
			interval /= firstConfirmationsPerTimeout
		}
	}
}

// isAuthStateComplete reports whether the state has every change that this member has ever enforced. Until then, it may wrongly say that Auth is disabled.
func (s *Server) isAuthStateComplete() bool {
	if !s.authFreshness.isComplete.Load() && s.Node.HasCompleteState(s.UnresolvedAuth.LastIndex) {
		s.authFreshness.isComplete.Store(true)
	}
	return s.authFreshness.isComplete.Load()
}

// canAuthorizeRecovery reports whether getDecidingAuthState suffices for the calls with which an operator recovers a cluster. They cannot wait for a leader.
func (s *Server) canAuthorizeRecovery() bool {
	return s.isAuthStateComplete() || s.UnresolvedAuth.State != nil && s.Node.HasCompleteState(0)
}

// getDecidingAuthState returns the applied state once that is complete. Until then it prefers UnresolvedAuth.State.
func (s *Server) getDecidingAuthState() *auth.State {
	if s.UnresolvedAuth.State != nil && !s.isAuthStateComplete() {
		return s.UnresolvedAuth.State
	}
	return s.Executor.GetAuthState()
}

func (s *Server) waitForCompleteAuthState(ctx context.Context) error {
	if s.isAuthStateComplete() || s.confirmAuthState(ctx) == nil || s.isAuthStateComplete() {
		return nil
	}
	return errAuthStateIncomplete
}

func (s *Server) hasLeader() bool {
	leader, _, _ := s.Node.GetLeadership()
	return leader != 0
}

// tryConfirmAuthState precedes the decision on a call that must also work without a quorum, and while apply is stalled.
func (s *Server) tryConfirmAuthState(ctx context.Context) {
	if s.hasLeader() {
		ctx, cancel := context.WithTimeout(ctx, s.ElectionTimeout)
		defer cancel()
		_ = s.confirmAuthState(ctx) // The member's own state decides instead.
	}
}

// waitForAuthState returns nil once the state is current enough to decide on request. Apply cannot check the permit of a
// change of members, so that needs the latest state.
func (s *session) waitForAuthState(request any) error {
	server, ctx := s.server, s.caller.Context()
	switch request.(type) {
	case *pb.StatusRequest:
		// Operators need the reason why a member has no state. The response has nothing that the probes and the metrics lack.
		return nil
	case *pb.SnapshotRequest:
		return server.waitForBackupAuthState(s.caller.(Stream))
	case *pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberPromoteRequest:
		return server.confirmAuthState(ctx)
	case *pb.MemberUpdateRequest:
		// A suspended member serves no read, and a wrong peer URL can be the cause.
		if server.CheckServable() == nil {
			return server.confirmAuthState(ctx)
		}
	case *pb.MoveLeaderRequest, *pb.DefragmentRequest, *pb.HashRequest, *pb.HashKVRequest:
		server.tryConfirmAuthState(ctx)
	case *http.Request:
		if server.tryConfirmAuthState(ctx); server.canAuthorizeRecovery() {
			return nil
		}
	}
	return server.waitForCompleteAuthState(ctx)
}

func (s *Server) waitForBackupAuthState(stream Stream) error {
	if s.isAuthStateComplete() {
		return nil
	}
	if err := s.waitForBackupState(stream); err != nil || s.isAuthStateComplete() {
		return err
	}
	if s.tryConfirmAuthState(stream.Context()); !s.canAuthorizeRecovery() {
		return errBackupAuthStateIncomplete
	}
	return nil
}

// readsLocalKeys reports whether request returns keys without a linearizable read.
func readsLocalKeys(request any) bool {
	switch typed := request.(type) {
	case *pb.RangeRequest:
		return isSerializable(typed)
	case *pb.TxnRequest:
		return isSerializable(typed)
	case mvcc.KeyRange:
		return true
	}
	return false
}

// hasOldPermissions reports whether principal may have lost its permissions long ago. Root is exempt, because it may take a stale backup.
func (s *Server) hasOldPermissions(principal auth.Principal) bool {
	confirmationTime := s.authFreshness.confirmationTime.Load()
	return !principal.IsRoot() && (confirmationTime == nil || time.Since(*confirmationTime) > maxPermissionAgeTimeoutCount*s.ElectionTimeout)
}

// confirmUnlessDelayed is confirmAuthState, but returns errPermissionsUnconfirmed soon if the member is or becomes delayed.
func (s *Server) confirmUnlessDelayed(ctx context.Context) error {
	attemptContext, cancel := s.cancelWhen(ctx, s.getRedirectionDelay(), func() bool {
		// A recent read shows that the sample is outdated.
		confirmationTime := s.authFreshness.confirmationTime.Load()
		return s.redirection.isDelayed.Load() && (confirmationTime == nil || time.Since(*confirmationTime) >= s.ElectionTimeout)
	})
	defer cancel()
	err := s.confirmAuthState(attemptContext)
	if err != nil && attemptContext.Err() != nil && ctx.Err() == nil {
		return errPermissionsUnconfirmed
	}
	return err
}

// catchUp lets a caller wait for a delayed member only if it would not try another one.
func (s *session) catchUp(ctx context.Context) error {
	if s.isRepeatedElsewhere() {
		return s.server.confirmUnlessDelayed(ctx)
	}
	return s.server.confirmAuthState(ctx)
}

// confirmPermissions calls catchUp, but does not wait for an election, so that a client soon tries another member.
func (s *Server) confirmPermissions(ctx context.Context, catchUp func(context.Context) error) error {
	if !s.hasLeader() {
		_ = wait.SleepFor(ctx, s.getRedirectionDelay()) // The delay only paces the retries.
	}
	if !s.hasLeader() || catchUp(ctx) != nil {
		return errPermissionsUnconfirmed
	}
	return nil
}
