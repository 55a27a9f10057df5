package apply

import (
	"bytes"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/lease"
)

// View is the state that a transaction reads: an mvcc.Writer in the log, and the store at one revision outside it.
type View interface {
	GetRevisions() (current, compacted mvcc.Revision)
	GetRevisionGaps() mvcc.RevisionGaps
	GetSequence() mvcc.Sequence
	GetVersion(key []byte) (mvcc.Version, bool, error)
	VisitVersions(keyRange mvcc.KeyRange, visit func(*mvcc.Version) bool) error
	ReadValue(version *mvcc.Version) ([]byte, error)
}

// evaluator runs transactions with etcd's semantics, in two passes. plan
// evaluates every compare and state check on the state before the transaction,
// and changes nothing. execute then performs the chosen operations.
//
// A returned error is a storage failure. A refusal of the request is in rejection.
type evaluator struct {
	state View
	// writer is the same object as state, or nil for a transaction without writes.
	writer *mvcc.Writer
	// leases is set if writer is.
	leases *lease.Timers
	// growth receives the planned Puts. It is nil unless a prefix has a quota.
	growth *tenant.TxnGrowth
	// commandPosition is the log address of the command's first byte.
	commandPosition raftlog.Position
	counts          OperationCounts

	// The remaining fields are set by planRootTransaction.

	// rejection is the first failed state check.
	rejection error
	// choices has one element for each transaction on the chosen path, in execution order.
	choices         []branchChoice
	nextChoiceIndex int
	// remainingWriteCount is the number of planned Puts and DeleteRanges that have not started.
	remainingWriteCount int
	// hasReads is true if the response needs keys, at oldestReadRevision or later.
	hasReads           bool
	oldestReadRevision mvcc.Revision
	// deletedFromKey is the lowest start of an unbounded DeleteRange planned so far, or nil.
	deletedFromKey []byte
	// compareCostBytes is the work of the compares so far; see maxCompareCostBytes.
	compareCostBytes int64
}

type branchChoice struct {
	succeeded      bool
	operationCount int
}

func (e *evaluator) planRootTransaction(t *transaction) error {
	e.rejection, e.choices, e.nextChoiceIndex, e.hasReads = nil, e.choices[:0], 0, false
	e.remainingWriteCount = 0
	e.oldestReadRevision, _ = e.state.GetRevisions()
	err := e.planTransaction(t)
	e.deletedFromKey, e.compareCostBytes = nil, 0
	if errors.Is(err, ErrComparesTooExpensive) {
		e.rejection, err = err, nil
	}
	return err
}

func (e *evaluator) planTransaction(t *transaction) error {
	succeeded := true
	var c compare
	for compares := t.compares; succeeded && compares.hasMore(); {
		compares.readCompare(&c, t.impliedKey)
		var err error
		if succeeded, err = e.evaluateCompare(&c); err != nil {
			return err
		}
	}
	choiceIndex := len(e.choices)
	e.choices = append(e.choices, branchChoice{succeeded: succeeded})
	var o operation
	for branch := t.getBranch(succeeded); e.rejection == nil && branch.hasMore(); {
		branch.readOperation(&o, t.impliedKey)
		e.choices[choiceIndex].operationCount++
		e.hasReads = e.hasReads || o.kind == operationRange || o.hasFlag(flagPreviousKeyValue)
		var err error
		switch o.kind {
		case operationRange:
			e.planRange(o.revision)
		case operationPut:
			e.remainingWriteCount++
			err = e.planPut(&o)
		case operationDeleteRange:
			e.remainingWriteCount++
			if string(o.rangeEnd) == "\x00" && !e.isPlannedForDeletion(o.key) {
				e.deletedFromKey = o.key
			}
		case operationTxn:
			err = e.planTransaction(&o.nested)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// planRange follows etcd: inside a Txn, a negative revision means the current
// one only while it is not below the compaction revision, which starts at -1.
func (e *evaluator) planRange(revision mvcc.Revision) {
	current, compacted := e.state.GetRevisions()
	_, isSkipped := e.state.GetRevisionGaps().Find(revision)
	switch {
	case revision == 0:
	case isSkipped:
		e.rejection = rpctypes.ErrGRPCCompacted
	case revision > current:
		e.rejection = rpctypes.ErrGRPCFutureRev
	case revision < compacted:
		e.rejection = rpctypes.ErrGRPCCompacted
	case revision > 0:
		e.oldestReadRevision = min(e.oldestReadRevision, revision)
	}
}

// isPlannedForDeletion reports whether an earlier operation deletes key. An
// unbounded DeleteRange is the only one that ValidateTxn allows before a Put of its keys.
func (e *evaluator) isPlannedForDeletion(key []byte) bool {
	return e.deletedFromKey != nil && bytes.Compare(key, e.deletedFromKey) >= 0
}

func (e *evaluator) planPut(o *operation) error {
	if o.lease != mvcc.NoLease {
		if _, exists := e.leases.FindRecord(o.lease); !exists {
			e.rejection = rpctypes.ErrGRPCLeaseNotFound
			return nil
		}
	}
	if o.hasFlag(flagIgnoreValue | flagIgnoreLease) {
		_, exists, err := e.state.GetVersion(o.key)
		if err != nil {
			return err
		}
		if !exists || e.isPlannedForDeletion(o.key) {
			e.rejection = rpctypes.ErrGRPCKeyNotFound
		}
	}
	if e.growth != nil {
		return e.growth.AddPut(e.writer, o.key, o.valueSizeBytes)
	}
	return nil
}

// executeTransaction performs the planned operations of t. result is nil if nobody needs it.
func (e *evaluator) executeTransaction(t *transaction, result *TxnResult) error {
	choice := e.choices[e.nextChoiceIndex]
	e.nextChoiceIndex++
	if result != nil {
		result.Succeeded = choice.succeeded
		result.Operations = make([]OperationResult, 0, choice.operationCount)
	}
	var o operation
	for branch := t.getBranch(choice.succeeded); branch.hasMore(); {
		branch.readOperation(&o, t.impliedKey)
		outcome := OperationResult{ReadPoint: e.state.GetSequence()}
		var err error
		switch o.kind {
		case operationRange:
			if o.revision > 0 {
				outcome.ReadPoint = mvcc.AtRevision(o.revision)
			}
		case operationPut:
			e.remainingWriteCount--
			e.counts.Puts.Add(1)
			e.counts.PutBytes.Add(int64(len(o.key) + o.valueSizeBytes))
			err = e.executePut(&o)
		case operationDeleteRange:
			e.counts.Deletes.Add(1)
			outcome.Deleted, err = e.writer.DeleteRange(mvcc.NewKeyRange(o.key, o.rangeEnd))
			if e.remainingWriteCount--; e.remainingWriteCount > 0 && err == nil {
				err = e.writer.CompleteCount(&outcome.Deleted)
			}
		case operationTxn:
			if result != nil {
				outcome.Txn = new(TxnResult)
			}
			err = e.executeTransaction(&o.nested, outcome.Txn)
		}
		if err != nil {
			return err
		}
		if result != nil {
			outcome.Revision = e.state.GetSequence().Revision
			result.Operations = append(result.Operations, outcome)
		}
	}
	return nil
}

func (e *evaluator) executePut(o *operation) error {
	leaseID := o.lease
	if o.hasFlag(flagIgnoreLease) {
		previous, _, err := e.writer.GetVersion(o.key)
		if err != nil {
			return err
		}
		leaseID = previous.Lease
	}
	if o.hasFlag(flagIgnoreValue) {
		_, err := e.writer.PutKeepingValue(o.key, leaseID)
		return err
	}
	_, _, err := e.writer.Put(o.key, mvcc.ValueReference{
		Position:         e.commandPosition.Add(o.valueOffset),
		EncodedSizeBytes: o.encodedValueSizeBytes,
		SizeBytes:        o.valueSizeBytes,
		Checksum:         o.valueChecksum,
	}, leaseID)
	return err
}
