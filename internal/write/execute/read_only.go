package execute

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

const (
	// maxSmallValueBytes is the size up to which reading a value is a point read.
	maxSmallValueBytes = 4 << 10
	// compareStepKeyCount limits the keys, live or not, that one step of a worker examines.
	compareStepKeyCount = 16 << 10
	// compareStepSizeBytes limits the total size of the live keys of such a step.
	compareStepSizeBytes = 1 << 20
	// Work is counted in the rows of admission.ReadTicket. A lookup or a value costs lookupRowCount, and bytesPerRow of a key or a value one more.
	lookupRowCount = 16
	bytesPerRow    = 256
)

// errLargeValueCompare ends an evaluation that keeps versions, so that it holds no memory while it waits.
var errLargeValueCompare = errors.New("a compare of values has exceeded the work of a short read")

// executeReadOnlyTxn evaluates a command without writes at the store's current revision.
func (e *Executor) executeReadOnlyTxn(ctx context.Context, client budget.ClientID, command []byte, reads []apply.UnboundedRead, isSerializable bool) (*apply.TxnResult, error) {
	if err := e.store.WaitWhileDraining(ctx); err != nil {
		return nil, err
	}
	if !isSerializable {
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	view := &revisionView{ctx: ctx, client: client, scheduler: e.scheduler, store: e.store, ticket: e.scheduler.NewReadTicket(ctx, client)}
	defer view.ticket.Release()
	for view.mustStayShort = slices.ContainsFunc(reads, apply.UnboundedRead.IsRangeOfValues); ; {
		result, err := e.evaluateAtCurrentRevision(view, command)
		switch {
		case errors.Is(err, errLargeValueCompare):
			view.mustStayShort, err = false, view.ticket.WaitForValueCompare()
		case errors.Is(err, mvcc.ErrCompacted):
			// A compaction has overtaken the attempt, which is repeated at a later revision.
			err = ctx.Err()
		default:
			return result, err
		}
		if err != nil {
			return nil, err
		}
	}
}

func (e *Executor) evaluateAtCurrentRevision(view *revisionView, command []byte) (*apply.TxnResult, error) {
	view.current, view.compacted = e.store.GetRevisions()
	if err := e.applier.CheckPrimary(); err != nil {
		return nil, err
	}
	return apply.EvaluateReadOnlyTxn(command, view, e.store.AcquirePin)
}

// revisionView is the store at one published revision, for one Txn, which ctx cancels. It accesses the store only on a worker.
type revisionView struct {
	ctx                context.Context
	client             budget.ClientID
	scheduler          *admission.Scheduler
	store              *mvcc.Store
	current, compacted mvcc.Revision
	ticket             admission.ReadTicket
	// rowCount is the work so far. If mustStayShort, the work of a short read ends with errLargeValueCompare.
	rowCount      int
	mustStayShort bool
}

func (v *revisionView) GetRevisions() (current, compacted mvcc.Revision) {
	return v.current, v.compacted
}

func (v *revisionView) GetRevisionGaps() mvcc.RevisionGaps { return v.store.GetRevisionGaps() }

func (v *revisionView) GetSequence() mvcc.Sequence { return mvcc.AtRevision(v.current) }

// runStep runs step in shortClass, or as bulk work once the Txn is no short read.
func (v *revisionView) runStep(shortClass admission.Class, step func() error) error {
	class := shortClass
	if v.rowCount >= admission.ShortReadRowCount {
		class = admission.List
	}
	if class == admission.List && v.mustStayShort {
		return errLargeValueCompare
	}
	if err := cmp.Or(v.ctx.Err(), v.ticket.WaitForStep(class, v.rowCount)); err != nil {
		return err
	}
	return v.scheduler.RunStep(v.ctx, class, v.client, step)
}

func (v *revisionView) GetVersion(key []byte) (version mvcc.Version, isLive bool, err error) {
	class := v.scheduler.GetPointReadClass(key)
	err = v.runStep(class, func() (err error) {
		version, isLive, err = v.store.GetVersion(key, v.GetSequence())
		return err
	})
	if v.rowCount += lookupRowCount; err == nil && class != admission.CachedRead {
		v.scheduler.RecordPointRead(key)
	}
	return version, isLive, err
}

func (v *revisionView) VisitVersions(keyRange mvcc.KeyRange, visit func(*mvcc.Version) bool) error {
	for {
		if err := v.runStep(admission.ShortRangeRead, func() (err error) {
			maxKeyCount := compareStepKeyCount
			if v.rowCount < admission.ShortReadRowCount {
				maxKeyCount = admission.ShortReadRowCount - v.rowCount
			}
			var firstUnvisitedKey []byte
			var keyCount, visitedBytes int
			keyCount, keyRange.Start, err = v.store.VisitVersionsInStep(keyRange, v.GetSequence(), maxKeyCount, func(version *mvcc.Version) bool {
				if visitedBytes >= compareStepSizeBytes {
					firstUnvisitedKey = bytes.Clone(version.Key)
					return false
				}
				visitedBytes += len(version.Key)
				return visit(version)
			})
			if v.rowCount += lookupRowCount + keyCount + visitedBytes/bytesPerRow; firstUnvisitedKey != nil {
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
	if v.rowCount += lookupRowCount + version.ValueSizeBytes/bytesPerRow; version.ValueSizeBytes > maxSmallValueBytes {
		class = admission.ShortRangeRead
	}
	err = v.runStep(class, func() (err error) {
		value, err = v.store.ReadValue(version)
		return err
	})
	return value, err
}
