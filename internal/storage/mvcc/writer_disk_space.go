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

// spaceCheck tracks how far the Writer's deletions are ahead of physical compaction.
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

// limitUnflushedRows keeps the Writer out of Pebble's write stall, which nothing can cancel while no flush fits on the disk.
func (w *Writer) limitUnflushedRows(batchBytes int) error {
	e, check := w.engine, &w.spaceCheck
	if check.uncheckedRowBytes += int64(batchBytes); check.uncheckedRowBytes < e.limits.memtableBytes/2 {
		return nil
	}
	check.uncheckedRowBytes = 0
	if disk := e.options.Disk; !disk.IsUsingReserve() || disk.GetWorkingSpaceBytes() > stallMemtableCount*e.limits.memtableBytes {
		return nil
	}
	return wait.RunWhile(context.Background(), pinPollInterval, e.checkRunning, e.flushIndex)
}

func (e *engine) checkRunning() error {
	if e.options.Reserve.IsStopping() {
		return errStoppedWithoutSpace
	}
	return nil
}

// freeCompactedSpace completes the published compaction if deletions have taken much of the disk's reserve. A member
// that is behind applies, without a pause, deletions that the others admitted only after freeing their predecessors.
// The caller must not have an open iterator, which would keep the replaced tables.
func (w *Writer) freeCompactedSpace() error {
	if w.err != nil {
		return w.err
	}
	e, check := w.engine, &w.spaceCheck
	disk, compacted := e.options.Disk, e.published.Load().compactedRevision
	if compacted <= check.attemptedRevision || compacted == check.checkedRevision && check.deletedBytes < check.nextCheckBytes {
		return nil
	}
	check.checkedRevision = compacted
	if disk.IsUsingReserve() && check.deletedBytes > disk.GetWorkingSpaceBytes()/pendingDeletionDivisor {
		check.attemptedRevision = compacted
		w.closeFinder()
		e.options.Reserve.AbortBackups()
		if err := e.runTask(context.Background(), func(ctx context.Context) error { return e.reclaimUnlessBlocked(ctx, compacted) }); !diskio.IsDiskFull(err) {
			_ = w.recordError(err)
		}
	}
	if purged := e.durable.Load().reclamation.purgedRevision; purged != check.purgedRevision || !disk.IsNearlyFull() {
		check.deletedBytes, check.purgedRevision = 0, purged
	}
	check.nextCheckBytes = check.deletedBytes + disk.GetMaxStepBytes()
	return w.err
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
