package apply

import "levee.example/levee/internal/storage/mvcc"

// TxnResult is the outcome of a Txn. It holds no keys or values: the caller
// reads Range results and previous key-values from the store at each
// operation's ReadPoint, and then calls Release.
//
// The read points stay readable even if a later Compact passes them, so the
// caller must not check them against the compaction revision again. If a read
// still fails with mvcc.ErrCompacted, the protection has expired.
type TxnResult struct {
	// Revision is the store's revision after the Txn. It is 0 in a nested Txn.
	Revision  mvcc.Revision
	Succeeded bool
	// Operations is parallel to the request's Success list if Succeeded, else to its Failure list.
	Operations []OperationResult

	// pin is nil in a nested Txn, and if the caller has nothing to read.
	pin *mvcc.Pin
}

// OperationResult is the outcome of one operation of a Txn.
type OperationResult struct {
	// Revision is the revision in the operation's response header.
	Revision mvcc.Revision
	// ReadPoint is where to read a Range, with the request's explicit revision
	// already resolved. For Put and DeleteRange it is the point just before the
	// operation, where prev_kv is read.
	ReadPoint mvcc.Sequence
	// Deleted can be incomplete for the last write of a Txn, so that apply does not wait for the count.
	Deleted mvcc.DeletedCount
	// Txn is the result of a nested Txn.
	Txn *TxnResult
}

// Renew restarts the timeout after which the read points lose their protection.
func (r *TxnResult) Renew() { r.pin.Renew() }

// Release ends the protection of the read points.
func (r *TxnResult) Release() { r.pin.Release() }
