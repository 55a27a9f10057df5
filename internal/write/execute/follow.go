package execute

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// authDumpExpansionFactor bounds the ratio of the JSON of users and roles to their memory.
const authDumpExpansionFactor = 2

// GetFollowStatus returns the cluster's relation to its source, as this member has applied it.
func (e *Executor) GetFollowStatus() changes.Status { return e.applier.GetFollowStatus() }

// CheckPrimary is apply.Applier.CheckPrimary.
func (e *Executor) CheckPrimary() error { return e.applier.CheckPrimary() }

// GetFinishedLoadCount is apply.Applier.GetFinishedLoadCount.
func (e *Executor) GetFinishedLoadCount() uint64 { return e.applier.GetFinishedLoadCount() }

// HasLoadedSince is apply.Applier.HasLoadedSince.
func (e *Executor) HasLoadedSince(finishedLoadCount uint64) bool {
	return e.applier.HasLoadedSince(finishedLoadCount)
}

// ExecuteFollowRequest returns the status after request.
func (e *Executor) ExecuteFollowRequest(ctx context.Context, request changes.Request) (changes.Status, error) {
	if request.Action == changes.GetStatus || request.Action.NeedsFormat5() {
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return changes.Status{}, err
		}
	}
	if request.Action == changes.GetStatus || request.Action == changes.CheckRelease {
		return e.GetFollowStatus(), nil
	}
	compressed, summary, err := request.Batch.Compress()
	if err == nil && summary.TakesStagedAuth {
		summary.AuthSizeBytes, err = e.measureStagedAuth(ctx, compressed)
	}
	if err == nil {
		err = e.admitBatch(ctx, summary, len(compressed))
	}
	if err == nil && summary.HasDelete {
		err = e.admitTombstones(ctx, compressed)
	}
	if err != nil {
		return changes.Status{}, err
	}
	request.Batch, request.ClockRevision = compressed, mvcc.Revision(time.Now().UnixMicro())
	return e.proposeFollowRequest(ctx, request, summary)
}

// measureStagedAuth returns zero if the parts are no dump. Apply then rejects batch, or ignores it as a repetition.
func (e *Executor) measureStagedAuth(ctx context.Context, batch changes.Batch) (authSizeBytes int64, _ error) {
	if err := e.node.WaitLinearizable(ctx); err != nil {
		return 0, err
	}
	batch, rejection, err := apply.ResolveStagedAuth(e.store, batch)
	if rejection != nil || err != nil {
		return 0, err
	}
	_, summary, err := batch.Compress()
	return summary.AuthSizeBytes, err
}

func (e *Executor) proposeFollowRequest(ctx context.Context, request changes.Request, summary changes.Summary) (result changes.Status, err error) {
	command := apply.EncodeFollowCommand(request)
	charge := getTxnCharge(command, &apply.TxnSummary{HasPut: summary.PutIndexBytes > 0, PutIndexBytes: summary.PutIndexBytes, HasDelete: summary.HasDelete})
	measureDeletion := func() (mvcc.DeletionSizes, error) {
		// A member that is behind would miss staged keys.
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return mvcc.DeletionSizes{}, err
		}
		return apply.MeasureBatchDeletion(e.store, request.Batch)
	}
	err = e.chargeAndPropose(ctx, charge, measureDeletion, func(charge capacity.Amounts) (err error) {
		result, err = proposeWithOptions[changes.Status](ctx, e.node, command, consensus.ProposalOptions{Charge: charge})
		return err
	})
	return result, err
}

func (e *Executor) getBatchBudgetBytes() int64 {
	if e.getSmallestBudgetBytes == nil {
		return budget.MinimumBytes
	}
	return e.getSmallestBudgetBytes()
}

// GetMaxCopiedLeaseCount returns the result of changes.ReadLeaseLimit.
func (e *Executor) GetMaxCopiedLeaseCount() int64 {
	return budget.GetMaxLeaseBytes(e.getBatchBudgetBytes()) / lease.TimerSizeBytes
}

// GetMaxCopiedKeyBytes returns the result of changes.ReadKeyLimit.
func (e *Executor) GetMaxCopiedKeyBytes() int64 {
	return e.getBatchBudgetBytes() / budget.BytesPerKeyByte
}

func (e *Executor) admitBatch(ctx context.Context, summary changes.Summary, sizeBytes int) error {
	addedLeaseCount := 0
	for id, exists := range summary.LeaseExistence {
		if existed := e.applier.HasLease(id); exists && !existed {
			addedLeaseCount++
		} else if existed && !exists {
			addedLeaseCount--
		}
	}
	leaseCount, maxLeaseCount := e.applier.GetLeaseCount()+addedLeaseCount, e.GetMaxCopiedLeaseCount()
	if addedLeaseCount > 0 && int64(leaseCount) > maxLeaseCount {
		return fmt.Errorf("%w: the smallest --memory-budget of a member allows %d, and the source needs up to %d", lease.ErrTooManyLeases, maxLeaseCount, leaseCount)
	}
	if maxBytes, neededBytes := budget.GetAuthStateBytes(e.getBatchBudgetBytes()), max(summary.AuthSizeBytes, summary.StagedAuthBytes/authDumpExpansionFactor); neededBytes > maxBytes {
		return status.Errorf(codes.ResourceExhausted, "levee: the source's users and roles need %d bytes, and the smallest --memory-budget of a member allows %d", neededBytes, maxBytes)
	}
	if summary.LargestPutKeyBytes == 0 {
		return nil
	}
	return e.admitStoredPuts(ctx, summary.LargestPutKeyBytes, sizeBytes)
}
