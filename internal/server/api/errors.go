package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/execute"
	"levee.example/levee/internal/write/lease"
)

// etcdErrors maps each cause to etcd's error. clientv3 recognizes these by their
// exact message, so they are returned unchanged.
var etcdErrors = []struct{ cause, etcdError error }{
	{mvcc.ErrCompacted, rpctypes.ErrGRPCCompacted},
	{mvcc.ErrFutureRevision, rpctypes.ErrGRPCFutureRev},
	{mvcc.ErrCorrupt, rpctypes.ErrGRPCCorrupt},
	{apply.ErrFollowing, status.Errorf(codes.Unavailable, "levee: %v", apply.ErrFollowing)},
	{apply.ErrFenced, status.Errorf(codes.Unavailable, "levee: %v", apply.ErrFenced)},
	{lease.ErrNotPrimary, status.Errorf(codes.Unavailable, "levee: %v", lease.ErrNotPrimary)},

	{consensus.ErrNoLeader, rpctypes.ErrGRPCNoLeader},
	{consensus.ErrRequestTooLarge, rpctypes.ErrGRPCRequestTooLarge},
	{consensus.ErrTimeout, rpctypes.ErrGRPCTimeout},
	{consensus.ErrLeaderChanged, rpctypes.ErrGRPCTimeoutDueToLeaderFail},
	{consensus.ErrStopped, rpctypes.ErrGRPCStopped},
	{consensus.ErrMemberRemoved, rpctypes.ErrGRPCStopped},
	{consensus.ErrNotLeader, rpctypes.ErrGRPCNotLeader},
	{consensus.ErrBadTransferee, rpctypes.ErrGRPCBadLeaderTransferee},
	{consensus.ErrMemberNotFound, rpctypes.ErrGRPCMemberNotFound},
	{consensus.ErrMemberExists, rpctypes.ErrGRPCMemberExist},
	{consensus.ErrPeerURLExists, rpctypes.ErrGRPCPeerURLExist},
	{consensus.ErrInvalidPeerURL, rpctypes.ErrGRPCMemberBadURLs},
	{consensus.ErrMemberNotLearner, rpctypes.ErrGRPCMemberNotLearner},
	{consensus.ErrLearnerNotReady, rpctypes.ErrGRPCLearnerNotReady},
	{consensus.ErrTooManyLearners, rpctypes.ErrGRPCTooManyLearners},
	{consensus.ErrNotEnoughStartedMembers, rpctypes.ErrGRPCMemberNotEnoughStarted},
	{consensus.ErrUnhealthy, rpctypes.ErrGRPCUnhealthy},

	// clientv3 repeats a write that ends with Canceled or DeadlineExceeded, which could apply it twice.
	{context.Canceled, rpctypes.ErrGRPCTimeout},
	{context.DeadlineExceeded, rpctypes.ErrGRPCTimeout},
}

func isRefusal(err error) bool {
	return errors.Is(err, budget.ErrExhausted) || errors.Is(err, consensus.ErrOverloaded) || errors.Is(err, tenant.ErrRateExceeded)
}

// newOverloadError has a message of its own, because clientv3 retries Unavailable only if the message is not one of etcd's.
func newOverloadError(cause error) error {
	return status.Errorf(codes.Unavailable, "levee: overloaded, retry later: %v", cause)
}

var errReadDeadlineUnreachable = newOverloadError(admission.ErrDeadlineUnreachable)

// convertError returns the gRPC status for an error of a method of the given class.
func convertError(err error, class methodClass) error {
	if isRefusal(err) {
		if class == writeClass {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		if errors.Is(err, admission.ErrDeadlineUnreachable) {
			return errReadDeadlineUnreachable
		}
		return newOverloadError(err)
	}
	if errors.Is(err, lease.ErrTooManyLeases) || errors.Is(err, apply.ErrTooManyAlarms) || errors.Is(err, mvcc.ErrDeletionTooLarge) || errors.Is(err, tenant.ErrLimitExceeded) {
		return status.Errorf(codes.ResourceExhausted, "levee: %v", err)
	}
	if diskio.IsDiskFull(err) {
		return rpctypes.ErrGRPCNoSpace
	}
	if errors.Is(err, execute.ErrKeyTooLarge) || errors.Is(err, apply.ErrComparesTooExpensive) || errors.Is(err, tenant.ErrInvalid) {
		return status.Errorf(codes.InvalidArgument, "levee: %v", err)
	}
	if errors.Is(err, tenant.ErrNotFound) {
		return status.Errorf(codes.NotFound, "levee: %v", err)
	}
	for _, mapping := range etcdErrors {
		if errors.Is(err, mapping.cause) {
			return mapping.etcdError
		}
	}
	var statusError interface{ GRPCStatus() *status.Status }
	if !errors.As(err, &statusError) {
		return status.Error(codes.Unknown, err.Error())
	}
	if code := statusError.GRPCStatus().Code(); code == codes.Canceled || code == codes.DeadlineExceeded {
		return rpctypes.ErrGRPCTimeout
	}
	return statusError.GRPCStatus().Err()
}
