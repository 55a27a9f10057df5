package apply

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/mvcc"
)

// isSerializable reports whether request may read stale state: it has
// operations, and all of them are serializable Ranges.
func isSerializable(request *pb.TxnRequest) bool {
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			if !operation.GetRequestRange().GetSerializable() {
				return false
			}
		}
	}
	return len(request.GetSuccess())+len(request.GetFailure()) != 0
}

// executeReadOnlyTxn evaluates a command without writes at the store's current revision.
func (e *Executor) executeReadOnlyTxn(ctx context.Context, command []byte, isSerializable bool) (*TxnResult, error) {
	_, fields, err := openCommand(command)
	if err != nil {
		return nil, err
	}
	var t transaction
	fields.readTxnCommand(&t)
	if !isSerializable {
		if err := e.node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	for {
		// ErrCompacted means that a compaction overtook the attempt, which is then repeated at a later revision.
		result, err := evaluateAtCurrentRevision(ctx, e.store, &t)
		if !errors.Is(err, mvcc.ErrCompacted) {
			return result, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

func evaluateAtCurrentRevision(ctx context.Context, store *mvcc.Store, t *transaction) (*TxnResult, error) {
	state := &revisionView{ctx: ctx, store: store}
	state.current, state.compacted = store.GetRevisions()
	e := evaluator{state: state}
	if err := e.plan(t); err != nil {
		return nil, err
	}
	if e.rejection != nil {
		return nil, e.rejection
	}
	result := &TxnResult{Revision: state.current}
	err := e.execute(t, result)
	if err == nil && e.hasReads {
		result.pin, err = store.Pin(e.oldestReadRevision)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// revisionView is the store at one published revision. It lives for one evaluation, which ctx cancels.
type revisionView struct {
	ctx                context.Context
	store              *mvcc.Store
	current, compacted mvcc.Revision
}

func (v *revisionView) GetRevisions() (current, compacted mvcc.Revision) {
	return v.current, v.compacted
}

func (v *revisionView) GetSequence() mvcc.Sequence { return mvcc.AtRevision(v.current) }

func (v *revisionView) GetVersion(key []byte) (mvcc.Version, bool, error) {
	return v.store.GetVersion(key, v.GetSequence())
}

func (v *revisionView) VisitVersions(keyRange mvcc.KeyRange, visit func(*mvcc.Version) bool) error {
	if err := v.ctx.Err(); err != nil {
		return err
	}
	return v.store.VisitVersions(keyRange, v.GetSequence(), visit)
}

func (v *revisionView) ReadValue(version *mvcc.Version) (value []byte, err error) {
	err = v.store.ReadValues([]mvcc.Version{*version}, func(_ int, read []byte) { value = bytes.Clone(read) })
	return value, err
}
