package mvcc

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// An iterator or a compaction pins blocks of one table in each level and in each sublevel of level 0,
// whatever the size of the block cache. An iterator also keeps the memtables of its time. So the
// iterators whose number depends on the load are admitted by that memory. Those of the Writer and
// of background work are few, and never wait: delayFlush limits what each of them holds.

const (
	// maxObsoleteMemtableCount includes the memtable that Pebble keeps for reuse.
	maxObsoleteMemtableCount = 2
	flushPollInterval        = 10 * time.Millisecond
)

// iteratorCharge is the part of engine.iteratorMemory that one iterator holds, in bytes.
type iteratorCharge int64

func (e *engine) getIteratorCharge(kind tableKind) iteratorCharge {
	return iteratorCharge(min(max(e.tables.usage.Load().iteratorBytes[kind], 1), e.limits.iteratorBytes))
}

// admitIterator waits for the memory of an iterator over rows of kind. The caller must not hold another iteratorCharge.
func (e *engine) admitIterator(kind tableKind) iteratorCharge {
	charge := e.getIteratorCharge(kind)
	_ = e.iteratorMemory.Acquire(context.Background(), int64(charge)) // It fails only when its context ends.
	return charge
}

func (e *engine) tryAdmitIterator(kind tableKind) (_ iteratorCharge, isAdmitted bool) {
	charge := e.getIteratorCharge(kind)
	return charge, e.iteratorMemory.TryAcquire(int64(charge))
}

func (e *engine) releaseIterator(charge iteratorCharge) { e.iteratorMemory.Release(int64(charge)) }

// updateIteratorAdmission runs after each flush and compaction. If iterators keep too many
// memtables, it admits no further ones until the open ones have closed.
func (e *engine) updateIteratorAdmission(ctx context.Context) error {
	usage, err := e.measureTables()
	if err != nil || usage.obsoleteMemtableBytes <= maxObsoleteMemtableCount*e.limits.memtableBytes {
		return err
	}
	if err := e.iteratorMemory.Acquire(ctx, e.limits.iteratorBytes); err != nil {
		return err
	}
	e.iteratorMemory.Release(e.limits.iteratorBytes)
	return nil
}

// delayFlush is a write stall by memory; Pebble's own counts only files. Pebble calls it without
// a lock before it writes a table, and stalls writes once the memtables are full.
func (e *engine) delayFlush(table pebble.TableCreateInfo) {
	for table.Reason == "flushing" {
		// updateIteratorAdmission reports a persistent error.
		if usage, err := e.measureTables(); err != nil || !usage.shouldDelayFlush {
			return
		}
		time.Sleep(flushPollInterval)
	}
}
