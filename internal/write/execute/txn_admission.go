package execute

import (
	"context"
	"errors"
	"slices"
	"time"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply"
)

// The costs are in the unit of apply.EstimateCostBytes.
const (
	// maxSmallReadCostBytes is about 25 keys. The latency of a Txn that reads no more shows how long small writes take.
	maxSmallReadCostBytes = 4 << 10
	// largeTxnCostBytes replaces an estimate that has reached its limit, and so is only a lower bound.
	largeTxnCostBytes = 4096 * operationCostBytes
	// commandBytesPerCostByte bytes of a command, which every member stores, cost one unit.
	commandBytesPerCostByte = 4
)

// CheckWriteBacklog refuses a write before it is read, if the waiting writes of its client would outlast
// timeout, which is zero without a deadline. It does not block.
func (e *Executor) CheckWriteBacklog(client budget.ClientID, timeout time.Duration) error {
	return e.writeGate.CheckBacklog(client, timeout)
}

// IsLagging reports whether this member is too far behind a majority for a write or a linearizable read with the deadline of ctx.
func (e *Executor) IsLagging(ctx context.Context) bool {
	lag := e.backlog.getLag()
	// A member that falls further behind needs longer than it last did.
	return lag >= abandonmentDelay/2 && lag >= admission.GetTimeout(ctx)*3/4
}

type exemptionKey struct{}

// ExemptFromQueue returns a context whose Txn is proposed before the waiting ones. It is for cheap writes that free resources.
func ExemptFromQueue(ctx context.Context) context.Context {
	return context.WithValue(ctx, exemptionKey{}, true)
}

// proposeTxn limits the work that this member queues for apply. Consensus limits only the
// bytes of unapplied commands, and a short command can take seconds to apply.
func (e *Executor) proposeTxn(ctx context.Context, client budget.ClientID, command []byte, summary *apply.TxnSummary) (result *apply.TxnResult, err error) {
	if summary.HasPut {
		command = apply.AddQuotaCheck(command, tenant.GetQuotaCheck(ctx))
	}
	readCostBytes, err := e.estimateCostBytes(ctx, client, summary.UnboundedReads)
	if err != nil {
		return nil, err
	}
	startTime, proposalContext := time.Now(), ctx
	if readCostBytes == apply.MaxEstimatedCostBytes {
		call := admission.NewCall(ctx, client, 1)
		if err := e.largeTxnGate.Wait(ctx, call); err != nil {
			return nil, err
		}
		defer func() { e.largeTxnGate.Finish(call, admission.GetOutcome(err)) }()
		if err := e.waitForLargeTxns(ctx, summary); err != nil {
			return nil, err
		}
		// Cancellation does not remove a command from the log, so it must not admit the next large Txn.
		readCostBytes, proposalContext = largeTxnCostBytes, context.WithoutCancel(ctx)
	}
	costBytes := readCostBytes + int64(summary.OperationCount*operationCostBytes+len(command)/commandBytesPerCostByte)
	measureDeletion := func() (mvcc.DeletionSizes, error) { return e.measureRangeDeletion(ctx, client, summary.DeletedRanges) }
	err = e.chargeAndPropose(ctx, getTxnCharge(command, summary), measureDeletion, func(charge capacity.Amounts) (err error) {
		if ctx.Value(exemptionKey{}) == nil {
			call := admission.NewCall(ctx, client, costBytes)
			call.SizeBytes = int64(len(command))
			if err := e.writeGate.Wait(ctx, call); err != nil {
				return err
			}
			defer func() { e.finishWrite(call, err) }()
		}
		result, err = proposeWithOptions[*apply.TxnResult](proposalContext, e.node, command, consensus.ProposalOptions{Charge: charge})
		return err
	})
	if err == nil && readCostBytes <= maxSmallReadCostBytes {
		e.scheduler.ObserveWriteLatency(time.Since(startTime))
	}
	return result, err
}

func (e *Executor) waitForLargeTxns(ctx context.Context, summary *apply.TxnSummary) error {
	if summary.HasDelete {
		if err := e.waitForDeletionBacklog(ctx); err != nil {
			return err
		}
	}
	// The preceding large Txn can have timed out while it was being applied.
	return e.node.WaitLinearizable(ctx)
}

// finishWrite follows a proposal that has returned err.
func (e *Executor) finishWrite(call *admission.Call, err error) {
	switch {
	case err == nil:
		finishAppliedWrite(e.writeGate, call, e.backlog.getBacklog())
	case errors.Is(err, consensus.ErrTimeout):
		e.abandonedWrites.addCall(call)
	default:
		e.writeGate.Finish(call, admission.Unserved)
	}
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
