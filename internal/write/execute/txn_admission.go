package execute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
)

// The costs are in the unit of apply.EstimateCostBytes.
const (
	// maxExemptCostBytes is about 25 keys. Such a Txn costs as much as a few Puts, and takes none of maxUnappliedCostBytes.
	maxExemptCostBytes = 4 << 10
	// maxUnappliedCostBytes limits the total cost of this member's unapplied Txns, without the one large Txn.
	maxUnappliedCostBytes = 64 * apply.MaxEstimatedCostBytes
	// txnQueueTimeout is how long a Txn waits for earlier ones before it is refused.
	txnQueueTimeout = 5 * time.Second
)

var errTxnQueueTimeout = fmt.Errorf("%w: waited %s for other Txns that compare or delete ranges", budget.ErrExhausted, txnQueueTimeout)

// proposeTxn limits the work that this member queues for apply. Consensus limits only the
// bytes of unapplied commands, and a short command can take seconds to apply.
func (e *Executor) proposeTxn(ctx context.Context, client budget.ClientID, command []byte, summary *apply.TxnSummary) (*apply.TxnResult, error) {
	if summary.HasPut {
		command = apply.AddQuotaCheck(command, tenant.GetQuotaCheck(ctx))
	}
	costBytes, err := e.estimateCostBytes(ctx, client, summary.UnboundedReads)
	if err != nil {
		return nil, err
	}
	admitAndPropose := func(proposalContext context.Context) (*apply.TxnResult, error) {
		if costBytes < apply.MaxEstimatedCostBytes/2 && slices.ContainsFunc(summary.UnboundedReads, apply.UnboundedRead.IsRange) {
			release, err := e.rangeTxns.admitTxn(ctx, client)
			if err != nil {
				return nil, err
			}
			defer release()
			proposalContext = context.WithoutCancel(proposalContext)
		}
		var result *apply.TxnResult
		measureDeletion := func() (mvcc.DeletionSizes, error) { return e.measureRangeDeletion(ctx, client, summary.DeletedRanges) }
		err := e.chargeAndPropose(ctx, getTxnCharge(command, summary), measureDeletion, func(charge capacity.Amounts) (err error) {
			result, err = proposeWithOptions[*apply.TxnResult](proposalContext, e.node, command, consensus.ProposalOptions{Charge: charge})
			return err
		})
		return result, err
	}
	if costBytes <= maxExemptCostBytes {
		startTime := time.Now()
		result, err := admitAndPropose(ctx)
		if err == nil {
			e.scheduler.ObserveWriteLatency(time.Since(startTime))
		}
		return result, err
	}
	// The estimate of a large Txn is only a lower bound.
	capacity, isLarge := e.unappliedCost, costBytes == apply.MaxEstimatedCostBytes
	if isLarge {
		capacity = e.largeTxnSlot
	}
	if err := acquireApplyCapacity(ctx, capacity, fairqueue.Request{Client: client, Cost: costBytes}); err != nil {
		return nil, err
	}
	defer capacity.Release(costBytes)
	if isLarge && summary.HasDelete {
		if err := e.waitForDeletionBacklog(ctx); err != nil {
			return nil, err
		}
	}
	if isLarge {
		// The preceding large Txn can have timed out while it was being applied.
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	// Cancellation does not remove a command from the log, so it must not release the capacity.
	return admitAndPropose(context.WithoutCancel(ctx))
}

func getTxnCharge(command []byte, summary *apply.TxnSummary) (charge capacity.Amounts) {
	if summary.HasPut {
		charge[capacity.Put] = int64(len(command)) + summary.PutIndexBytes
	}
	if summary.HasDelete {
		charge[capacity.UnmeasuredDeletion] = int64(len(command))
	}
	return charge
}

func (e *Executor) estimateCostBytes(ctx context.Context, client budget.ClientID, reads []apply.UnboundedRead) (int64, error) {
	if len(reads) == 0 {
		return 0, nil
	}
	var costBytes int64
	err := e.scheduler.RunStep(ctx, admission.GetShortReadClass(slices.ContainsFunc(reads, apply.UnboundedRead.IsRange)), client, func() (err error) {
		costBytes, err = apply.EstimateCostBytes(e.store, reads)
		return err
	})
	if errors.Is(err, mvcc.ErrCompacted) {
		// A compaction overtook the estimate, so the cost is unknown.
		return apply.MaxEstimatedCostBytes, nil
	}
	return costBytes, err
}

func acquireApplyCapacity(ctx context.Context, capacity *fairqueue.Semaphore, request fairqueue.Request) error {
	queueContext, cancel := context.WithTimeout(ctx, txnQueueTimeout)
	defer cancel()
	if err := capacity.Acquire(queueContext, request); err == nil || ctx.Err() != nil {
		return err
	}
	return errTxnQueueTimeout
}
