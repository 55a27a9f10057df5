package execute

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/lease"
)

// leaseSizeBytes is the disk space that a grant is assumed to need.
const leaseSizeBytes = 64

// GrantLease creates the lease id, and returns the store's revision.
func (e *Executor) GrantLease(ctx context.Context, id mvcc.LeaseID, ttlSeconds int64) (mvcc.Revision, error) {
	if err := e.admitGrowth(ctx, leaseSizeBytes); err != nil {
		return 0, err
	}
	if ttlSeconds > lease.MaxTTLSeconds {
		return 0, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	command := apply.EncodeGrantLeaseCommand(id, ttlSeconds)
	// Apply decides whether the caller is a tenant, because this member may be behind.
	if tenantName := tenant.GetCallerName(ctx); tenantName != "" {
		command = apply.EncodeGrantTenantLeaseCommand(id, ttlSeconds, tenantName)
	}
	result, err := proposeCommand[apply.CommandResult](ctx, e.node, command)
	return result.Revision, err
}

// RemoveLeases removes those of grants that still exist, each with its keys in a
// revision of its own. It fails with lease.ErrStaleTerm unless its commands are
// appended to the log in term.
func (e *Executor) RemoveLeases(ctx context.Context, term uint64, grants []lease.Grant) (revision mvcc.Revision, removedCount int, err error) {
	for len(grants) > 0 && (err == nil || errors.Is(err, mvcc.ErrDeletionTooLarge)) {
		grantCount, commandError := e.admitRemovals(ctx, grants)
		affectedCount := 0
		if commandError == nil {
			revision, affectedCount, commandError = e.proposeRemovals(ctx, term, grants[:grantCount])
		}
		grants, removedCount, err = grants[grantCount:], removedCount+affectedCount, cmp.Or(commandError, err)
	}
	return revision, removedCount, err
}

func (e *Executor) proposeRemovals(ctx context.Context, term uint64, grants []lease.Grant) (revision mvcc.Revision, removedCount int, err error) {
	var result apply.CommandResult
	command := apply.EncodeRemoveLeasesCommand(term, grants)
	measureDeletion := func() (mvcc.DeletionSizes, error) { return e.measureLeaseDeletion(ctx, grants) }
	err = e.chargeAndPropose(ctx, capacity.Amounts{capacity.UnmeasuredDeletion: int64(len(command))}, measureDeletion, func(charge capacity.Amounts) (err error) {
		// clientv3 repeats a revoke after a timeout, and would report that the lease was not found.
		result, err = proposeWithOptions[apply.CommandResult](ctx, e.node, command, consensus.ProposalOptions{Charge: charge, AwaitsApply: true})
		return err
	})
	if errors.Is(err, mvcc.ErrDeletionTooLarge) && len(grants) > 1 {
		// A lease that does not fit must not keep the others from expiring.
		_, firstCount, firstError := e.proposeRemovals(ctx, term, grants[:len(grants)/2])
		revision, removedCount, err = e.proposeRemovals(ctx, term, grants[len(grants)/2:])
		return revision, firstCount + removedCount, cmp.Or(firstError, err)
	}
	return result.Revision, result.AffectedCount, err
}

// VisitUnappliedLeases calls visit for each lease that a committed and unapplied command
// may grant or remove. It fails unless this member is the leader of term, and at a cutover's fence, which affects every lease.
func (e *Executor) VisitUnappliedLeases(ctx context.Context, term uint64, visit func(mvcc.LeaseID)) error {
	var fenceErr error
	err := e.node.VisitUnappliedRequests(ctx, term, func(command []byte) {
		if apply.VisitAffectedLeases(command, visit); apply.RaisesCutoverFence(command) {
			fenceErr = apply.ErrFenced
		}
	})
	return cmp.Or(err, fenceErr)
}
