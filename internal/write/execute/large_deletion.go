package execute

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/lease"
)

const (
	deletionBacklogPollInterval = 10 * time.Millisecond
	expansionWaitTimeout        = 5 * time.Second
	// maxRemovedKeyCount keys end a command that removes several leases, so that other commands wait only briefly for its apply.
	maxRemovedKeyCount = 2048
)

// waitForDeletionBacklog delays a large deletion while the store has yet to write the rows of many earlier ones.
func (e *Executor) waitForDeletionBacklog(ctx context.Context) error {
	return waitForExpansion(ctx, e.store.HasDeletionBacklog)
}

// hasPutWithReusedLease reports whether request attaches a key to a lease whose ID also has a pending revoke.
// Apply would write all rows of that revoke first, while every other write waits.
func (e *Executor) hasPutWithReusedLease(request *pb.TxnRequest) bool {
	usesReusedLease := func(operation *pb.RequestOp) bool {
		if nested := operation.GetRequestTxn(); nested != nil {
			return e.hasPutWithReusedLease(nested)
		}
		id := mvcc.LeaseID(operation.GetRequestPut().GetLease())
		return e.store.HasPendingRevoke(id) && e.applier.HasLease(id)
	}
	return slices.ContainsFunc(request.Success, usesReusedLease) || slices.ContainsFunc(request.Failure, usesReusedLease)
}

// waitForExpansion returns nil once isPending is false, or budget.ErrExhausted after expansionWaitTimeout.
func waitForExpansion(ctx context.Context, isPending func() bool) error {
	for waitedTime := time.Duration(0); isPending(); waitedTime += deletionBacklogPollInterval {
		if waitedTime >= expansionWaitTimeout {
			return fmt.Errorf("%w: waited %s for other large deletions", budget.ErrExhausted, expansionWaitTimeout)
		}
		if err := wait.SleepFor(ctx, deletionBacklogPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// countDeletedKeys completes the count that apply has left open in result. Its error never says that the Txn had no effect.
func (e *Executor) countDeletedKeys(ctx context.Context, client budget.ClientID, result *apply.TxnResult) error {
	for index := range result.Operations {
		operation := &result.Operations[index]
		if operation.Txn != nil {
			if err := e.countDeletedKeys(ctx, client, operation.Txn); err != nil {
				return err
			}
		}
		for !operation.Deleted.IsComplete() {
			result.Renew()
			err := e.scheduler.RunStep(ctx, admission.GetShortReadClass(true), client, func() error { return e.store.CountDeletedKeysInStep(&operation.Deleted) })
			if err != nil {
				e.logger.Debug("could not count the keys of an applied deletion", "revision", operation.Revision, "error", err)
				return consensus.ErrTimeout
			}
		}
	}
	return nil
}

// admitRemovals returns how many of grants, which are not empty, the next command may remove.
func (e *Executor) admitRemovals(ctx context.Context, grants []lease.Grant) (grantCount int, err error) {
	if len(grants) == 1 && !e.store.HasDeletionBacklog() {
		return 1, nil
	}
	keyCount := 0
	for ; grantCount < len(grants) && keyCount < maxRemovedKeyCount && err == nil; grantCount++ {
		err = e.store.VisitLeaseKeys(grants[grantCount].ID, nil, func([]byte) bool {
			keyCount++
			return keyCount < maxRemovedKeyCount
		})
	}
	if keyCount == maxRemovedKeyCount {
		err = e.waitForDeletionBacklog(ctx)
	}
	return grantCount, err
}
