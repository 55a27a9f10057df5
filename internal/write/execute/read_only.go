package execute

import (
	"bytes"
	"context"
	"errors"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

const (
	// largeCompareSlotCount limits the read-only Txns of one priority that compare a range or a large value at one
	// time. Each keeps a step's versions while it waits for a worker.
	largeCompareSlotCount = 2
	// maxSmallValueBytes is the size up to which reading a value is a point read.
	maxSmallValueBytes = 4 << 10
	// compareStepKeyCount limits the keys, live or not, that one step of a worker examines.
	compareStepKeyCount = 16 << 10
	// compareStepSizeBytes limits the total size of the live keys of such a step.
	compareStepSizeBytes = 1 << 20
)

// executeReadOnlyTxn evaluates a command without writes at the store's current revision.
func (e *Executor) executeReadOnlyTxn(ctx context.Context, client budget.ClientID, command []byte, isSerializable bool) (*apply.TxnResult, error) {
	if err := e.store.WaitWhileDraining(ctx); err != nil {
		return nil, err
	}
	if !isSerializable {
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	for {
		// ErrCompacted means that a compaction overtook the attempt, which is then repeated at a later revision.
		result, err := e.evaluateAtCurrentRevision(ctx, client, command)
		if !errors.Is(err, mvcc.ErrCompacted) {
			return result, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

func (e *Executor) evaluateAtCurrentRevision(ctx context.Context, client budget.ClientID, command []byte) (*apply.TxnResult, error) {
	state := &revisionView{ctx: ctx, client: client, scheduler: e.scheduler, store: e.store, slots: e.largeCompareSlots[fairqueue.GetTenant(ctx).Priority]}
	defer state.releaseSlot()
	state.current, state.compacted = e.store.GetRevisions()
	if err := e.applier.CheckPrimary(); err != nil {
		return nil, err
	}
	return apply.EvaluateReadOnlyTxn(command, state, e.store.AcquirePin)
}

// revisionView is the store at one published revision. It lives for one evaluation, which ctx cancels.
// It accesses the store only on a worker.
type revisionView struct {
	ctx                context.Context
	client             budget.ClientID
	scheduler          *admission.Scheduler
	store              *mvcc.Store
	current, compacted mvcc.Revision
	// A view takes one of slots at its first large compare, and keeps it until releaseSlot.
	slots   *fairqueue.Semaphore
	hasSlot bool
}

// acquireSlot also returns the error of an ended ctx if v already has a slot.
func (v *revisionView) acquireSlot() error {
	if v.hasSlot {
		return v.ctx.Err()
	}
	err := v.slots.Acquire(v.ctx, fairqueue.Request{Client: v.client, Cost: 1})
	v.hasSlot = err == nil
	return err
}

func (v *revisionView) releaseSlot() {
	if v.hasSlot {
		v.slots.Release(1)
	}
}

func (v *revisionView) GetRevisions() (current, compacted mvcc.Revision) {
	return v.current, v.compacted
}

func (v *revisionView) GetRevisionGaps() mvcc.RevisionGaps { return v.store.GetRevisionGaps() }

func (v *revisionView) GetSequence() mvcc.Sequence { return mvcc.AtRevision(v.current) }

func (v *revisionView) runStep(class admission.Class, step func() error) error {
	if class == admission.List {
		if err := v.acquireSlot(); err != nil {
			return err
		}
	}
	return v.scheduler.RunStep(v.ctx, class, v.client, step)
}

func (v *revisionView) GetVersion(key []byte) (version mvcc.Version, isLive bool, err error) {
	err = v.runStep(admission.PointRead, func() (err error) {
		version, isLive, err = v.store.GetVersion(key, v.GetSequence())
		return err
	})
	return version, isLive, err
}

func (v *revisionView) VisitVersions(keyRange mvcc.KeyRange, visit func(*mvcc.Version) bool) error {
	for {
		if err := v.runStep(admission.List, func() (err error) {
			var firstUnvisitedKey []byte
			visitedBytes := 0
			_, keyRange.Start, err = v.store.VisitVersionsInStep(keyRange, v.GetSequence(), compareStepKeyCount, func(version *mvcc.Version) bool {
				if visitedBytes >= compareStepSizeBytes {
					firstUnvisitedKey = bytes.Clone(version.Key)
					return false
				}
				visitedBytes += len(version.Key)
				return visit(version)
			})
			if firstUnvisitedKey != nil {
				keyRange.Start = firstUnvisitedKey
			}
			return err
		}); err != nil || keyRange.Start == nil {
			return err
		}
	}
}

func (v *revisionView) ReadValue(version *mvcc.Version) (value []byte, err error) {
	class := admission.PointRead
	if version.ValueSizeBytes > maxSmallValueBytes {
		class = admission.List
	}
	err = v.runStep(class, func() (err error) {
		value, err = v.store.ReadValue(version)
		return err
	})
	return value, err
}
