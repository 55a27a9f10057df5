package index

import (
	"context"
)

// An iterator or a compaction pins blocks of one table in each level and in each sublevel of level 0,
// whatever the size of the block cache. An iterator also keeps the memtables of its time. So the
// iterators whose number depends on the load are admitted by that memory. Those of the writer and
// of background work are few, and never wait: CommitBatch limits what each of them holds.

// maxObsoleteMemtableCount includes the memtable that Pebble keeps for reuse.
const maxObsoleteMemtableCount = 2

// IteratorCharge is the part of Index.iteratorMemory that one iterator holds, in bytes.
type IteratorCharge int64

func (x *Index) getIteratorCharge(span Span) IteratorCharge {
	return IteratorCharge(min(max(x.tables.usage.Load().iteratorBytes[span], 1), x.limits.iteratorBytes))
}

// AdmitIterator waits for the memory of an iterator over rows of span. The caller must not hold another IteratorCharge.
func (x *Index) AdmitIterator(span Span) IteratorCharge {
	charge := x.getIteratorCharge(span)
	_ = x.iteratorMemory.Acquire(context.Background(), int64(charge)) // It fails only when its context ends.
	return charge
}

// TryAdmitIterator is AdmitIterator that does not wait.
func (x *Index) TryAdmitIterator(span Span) (_ IteratorCharge, isAdmitted bool) {
	charge := x.getIteratorCharge(span)
	return charge, x.iteratorMemory.TryAcquire(int64(charge))
}

// ReleaseIterator returns charge after its iterator has closed.
func (x *Index) ReleaseIterator(charge IteratorCharge) { x.iteratorMemory.Release(int64(charge)) }

// UpdateIteratorAdmission must run after each signal of GetTableChanges. If iterators keep too many
// memtables, it admits no further ones until the open ones have closed.
func (x *Index) UpdateIteratorAdmission(ctx context.Context) error {
	usage, err := x.updateTableUsage()
	if err != nil || usage.obsoleteMemtableBytes <= maxObsoleteMemtableCount*x.limits.memtableBytes {
		return err
	}
	if err := x.iteratorMemory.Acquire(ctx, x.limits.iteratorBytes); err != nil {
		return err
	}
	x.iteratorMemory.Release(x.limits.iteratorBytes)
	return nil
}
