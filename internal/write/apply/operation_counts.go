package apply

import "sync/atomic"

// OperationCounts counts what this process has applied, including the log that it replayed at its start.
type OperationCounts struct {
	Puts, Deletes, LeaseGrants, LeaseRemovals atomic.Int64
	// PutBytes is the size of the keys and uncompressed values of Puts.
	PutBytes atomic.Int64
}

// GetOperationCounts returns counters that any goroutine may read.
func (a *Applier) GetOperationCounts() *OperationCounts { return &a.evaluator.counts }
