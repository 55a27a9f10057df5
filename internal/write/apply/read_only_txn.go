package apply

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// EvaluateReadOnlyTxn evaluates a Txn command without writes on state, outside the log. The caller must release the result.
func EvaluateReadOnlyTxn(command []byte, state View, acquirePin func(mvcc.Revision) (*mvcc.Pin, error)) (*TxnResult, error) {
	_, fields, err := openCommand(command)
	if err != nil {
		return nil, err
	}
	var t transaction
	fields.readTxnCommand(&t)
	evaluation := evaluator{state: state}
	if err := evaluation.planRootTransaction(&t); err != nil {
		return nil, err
	}
	if evaluation.rejection != nil {
		return nil, evaluation.rejection
	}
	result := new(TxnResult)
	result.Revision, _ = state.GetRevisions()
	err = evaluation.executeTransaction(&t, result)
	if err == nil && evaluation.hasReads {
		result.pin, err = acquirePin(evaluation.oldestReadRevision)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// IsSerializable reports whether request may read stale state: it has
// operations, and all of them are serializable Ranges.
func IsSerializable(request *pb.TxnRequest) bool {
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			if !operation.GetRequestRange().GetSerializable() {
				return false
			}
		}
	}
	return len(request.GetSuccess())+len(request.GetFailure()) != 0
}
