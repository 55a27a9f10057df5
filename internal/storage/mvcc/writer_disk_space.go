package mvcc

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
)

// Deletions may take this fraction of the working space before they wait for a compaction.
const pendingDeletionDivisor = 4

// blockedReclamationTimeout limits the time for which the Writer waits for readers.
const blockedReclamationTimeout = time.Second

// stallMemtableCount full memtables make Pebble block its writers.
const stallMemtableCount = 3

var (
	errReclamationBlocked  = errors.New("a pin or a checkpoint blocks physical compaction")
	errStoppedWithoutSpace = fmt.Errorf("the member has stopped while the Writer waited for disk space: %w", syscall.ENOSPC)
)

// spaceCheck tracks how far the deletions of the Writer, or of the deletionExpander, are ahead of physical compaction.
type spaceCheck struct {
	// deletedBytes is the sum of GetDeletionSizeBytes since the Writer saw purgedRevision.
	deletedBytes   int64
	purgedRevision Revision
	// The disk is measured again after checkedRevision, or once deletedBytes reaches nextCheckBytes.
	checkedRevision Revision
	nextCheckBytes  int64
	// attemptedRevision is the last compaction revision that the Writer has waited for.
	attemptedRevision Revision
	// attachedBytes is the sum of GetDeletionSizeBytes over the keys that the open write has attached to leases.
	attachedBytes int64
	// uncheckedRowBytes is the size of the batches since limitUnflushedRows has measured the disk.
	uncheckedRowBytes int64
}

func (w *Writer) reserveTombstones() {
	if check := &w.spaceCheck; check.attachedBytes > 0 {
		w.engine.options.Reserve.ReserveTombstones(check.attachedBytes)
		check.attachedBytes = 0
	}
}

// limitUnflushedRows keeps its caller out of Pebble's write stall, which nothing can cancel while no flush fits on the disk.
func (c *spaceCheck) limitUnflushedRows(ctx context.Context, e *engine, batchBytes int64) error {
	if c.uncheckedRowBytes += batchBytes; c.uncheckedRowBytes < e.limits.memtableBytes/2 {
		return nil
	}
	c.uncheckedRowBytes = 0
	if disk := e.options.Disk; !disk.IsUsingReserve() || disk.GetWorkingSpaceBytes() > stallMemtableCount*e.limits.memtableBytes {
		return nil
	}
	return wait.RunWhile(ctx, pinPollInterval, e.checkRunning, e.flushIndex)
}

func (e *engine) checkRunning() error {
	if e.options.Reserve.IsStopping() {
		return errStoppedWithoutSpace
	}
	return nil
}

// freeCompactedSpace completes the published compaction if deletions have taken much of the disk's reserve. A member
// that is behind applies, without a pause, deletions that the others admitted only after freeing their predecessors.
// It first calls closeIterators, because an open iterator would keep the replaced tables.
func (c *spaceCheck) freeCompactedSpace(ctx context.Context, e *engine, closeIterators func()) error {
	disk, compacted := e.options.Disk, e.published.Load().compactedRevision
	compacted = e.deletions.getPending().limitCompaction(compacted)
	if compacted <= c.attemptedRevision || compacted == c.checkedRevision && c.deletedBytes < c.nextCheckBytes {
		return nil
	}
	c.checkedRevision = compacted
	if disk.IsUsingReserve() && c.deletedBytes > disk.GetWorkingSpaceBytes()/pendingDeletionDivisor {
		c.attemptedRevision = compacted
		closeIterators()
		e.options.Reserve.AbortBackups()
		if err := e.runTask(ctx, func(ctx context.Context) error { return e.reclaimUnlessBlocked(ctx, compacted) }); err != nil && !diskio.IsDiskFull(err) {
			return err
		}
	}
	if purged := e.durable.Load().reclamation.purgedRevision; purged != c.purgedRevision || !disk.IsNearlyFull() {
		c.deletedBytes, c.purgedRevision = 0, purged
	}
	c.nextCheckBytes = c.deletedBytes + disk.GetMaxStepBytes()
	return nil
}

// freeCompactedSpace requires that the caller has no open iterator.
func (w *Writer) freeCompactedSpace() error {
	if w.err != nil {
		return w.err
	}
	return w.recordError(w.spaceCheck.freeCompactedSpace(context.Background(), w.engine, w.closeFinder))
}

// reclaimUnlessBlocked is reclaimAndFree, but gives up without an error if a pin or a checkpoint keeps the space in use.
// Their readers, such as the receiver of a snapshot, can take any time.
func (e *engine) reclaimUnlessBlocked(ctx context.Context, revision Revision) error {
	unblockedTime := time.Now()
	checkUnblocked := func() error {
		if !e.store.pins.hasPinBelow(revision) && !e.values.AreMergesPaused(e.getMergeConditions()) {
			unblockedTime = time.Now()
		} else if time.Since(unblockedTime) >= blockedReclamationTimeout {
			return errReclamationBlocked
		}
		return e.checkRunning()
	}
	err := wait.RunWhile(ctx, pinPollInterval, checkUnblocked, func(ctx context.Context) error { return e.reclaimAndFree(ctx, revision) })
	if errors.Is(err, errReclamationBlocked) {
		return nil
	}
	return err
}
