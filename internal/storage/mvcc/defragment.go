package mvcc

import (
	"context"
	"syscall"
	"time"

	"levee.example/levee/internal/base/wait"
)

// purgePinTimeout is how long Defragment waits for readers that are about to pass the compaction revision.
const purgePinTimeout = time.Second

// failedWritePollInterval is how often Defragment checks for writes that have failed on a full disk.
const failedWritePollInterval = 10 * time.Millisecond

// CollectGarbage returns the space of all compacted versions to the file system now, which background
// work would do only once about a third of a run is garbage. Reads and writes continue meanwhile.
func (s *Store) CollectGarbage(ctx context.Context) error { return s.collectGarbage(ctx, false) }

// Defragment is CollectGarbage that also removes what the events of the compaction revision
// superseded, unless a Pin protects it. Otherwise etcd's recovery from a full disk (delete, compact
// at the current revision, defragment) would free nothing. Those events stay, and ReadValues
// returns ErrCompacted for their Previous versions. Concurrent calls share a run. It fails on a full disk.
func (s *Store) Defragment(ctx context.Context) error {
	// Pebble repeats a flush that does not fit, so that error never reaches a caller.
	earlierFailureCount := s.options.Reserve.GetFailedWriteCount()
	checkWrites := func() error {
		if s.options.Reserve.GetFailedWriteCount() > earlierFailureCount {
			return syscall.ENOSPC
		}
		return nil
	}
	return wait.RunWhile(ctx, failedWritePollInterval, checkWrites, func(ctx context.Context) error {
		return s.defragmentations.RunTask(ctx, func() error { return s.collectGarbage(ctx, true) })
	})
}

func (s *Store) collectGarbage(ctx context.Context, shouldPurge bool) error {
	_, compacted := s.GetRevisions()
	if err := s.WaitForReclamation(ctx, compacted); err != nil {
		return err
	}
	return s.runTask(ctx, func(ctx context.Context, e *engine) error {
		defer e.refreshStatistics()
		if err := e.flushAndCopy(ctx); err != nil {
			return err
		}
		if shouldPurge {
			if err := e.purgeRevision(ctx, compacted); err != nil {
				return err
			}
		}
		if err := e.mergeAllRuns(ctx); err != nil {
			return err
		}
		return e.compactIndex(ctx)
	})
}

// freeDiskSpace turns everything that is compacted into garbage at once, including what Defragment adds.
func (e *engine) freeDiskSpace(ctx context.Context) error {
	return e.spaceRecoveries.RunTask(ctx, func() error { return e.freeCompactedRevisions(ctx) })
}

func (e *engine) freeCompactedRevisions(ctx context.Context) error {
	published, err := e.updateDataSize(ctx)
	if err != nil {
		return err
	}
	compacted := e.deletions.getPending().limitCompaction(published.compactedRevision)
	if e.freedRevision >= compacted {
		return nil
	}
	if err := e.completeReclamation(ctx, compacted); err != nil {
		return err
	}
	if err := e.purgeRevision(ctx, compacted); err != nil {
		return err
	}
	e.mergeSignal.Notify()
	// A pin can have prevented the purge, or a checkpoint can hold the tables. The next call then repeats the work.
	if e.durable.Load().reclamation.purgedRevision < compacted || e.values.AreMergesPaused(e.getMergeConditions()) {
		return nil
	}
	if err := e.compactIndex(ctx); err != nil {
		return err
	}
	e.freedRevision = compacted
	return nil
}

// purgeRevision durably deletes the versions that the events of revision superseded, but not the
// events. revision is compacted.
func (e *engine) purgeRevision(ctx context.Context, revision Revision) error {
	// A snapshot installation can have brought an index whose physical compaction is further behind.
	if reclamation := e.durable.Load().reclamation; revision <= reclamation.purgedRevision || reclamation.getCompletedRevision() != revision-1 {
		return nil
	}
	if err := e.copyThrough(ctx, revision); err != nil {
		return err
	}
	if err := e.keys.CheckpointThrough(ctx, AtRevision(revision)); err != nil {
		return err
	}
	for deadline := time.Now().Add(purgePinTimeout); !e.store.pins.raiseStateFloor(e, revision, time.Now()); {
		if err := wait.SleepFor(ctx, pinPollInterval); err != nil || time.Now().After(deadline) {
			return err
		}
	}
	runStep := e.newStepRunner(ctx)
	for from := (Sequence{Revision: revision}); from.Revision == revision; {
		err := runStep(func() (err error) {
			from, err = e.purgeNextEvents(from)
			return err
		})
		if err != nil {
			return err
		}
		if err := e.compactReclaimedRows(ctx); err != nil {
			return err
		}
	}
	return e.flushIndex(ctx)
}

// purgeNextEvents purges one batch, and returns where to continue.
func (e *engine) purgeNextEvents(from Sequence) (next Sequence, err error) {
	e.reclamationMutex.Lock()
	defer e.reclamationMutex.Unlock()
	batch := newIndexBatch(e)
	defer batch.close()
	layout, next := e.layout.Load(), Sequence{Revision: from.Revision + 1}
	err = e.walkEvents(from, AtRevision(from.Revision), nil, func(event *storedEvent) bool {
		if batch.getSizeBytes() >= e.limits.batchBytes {
			next = event.Version.Sequence
			return false
		}
		if rowKey, exists := layout.appendSupersededRowKey(nil, event); exists {
			batch.deleteRow(rowKey)
		}
		if event.superseded.Revision != 0 {
			e.reclamation.removedBytes += getVersionSizeBytes(&event.Previous)
		}
		// The row of a deletion has no older version left to hide.
		if layout.hasTombstoneRow(event) {
			batch.deleteKeyRow(event.Version.Key, event.Version.Sequence)
		}
		if event.releasedInlineRow.Revision != 0 {
			batch.deleteSequenceRow(inlineRowTag, event.releasedInlineRow)
		}
		return true
	})
	if err != nil {
		return next, err
	}
	e.reclamation.stateFloor = max(e.reclamation.stateFloor, from.Revision)
	if next.Revision > from.Revision {
		e.reclamation.purgedRevision = max(e.reclamation.purgedRevision, from.Revision)
	}
	e.reclaimedRowBytes.Add(int64(batch.getSizeBytes()))
	batch.setRow([]byte(reclamationRowKey), e.reclamation.appendRowValue(nil))
	return next, batch.commitChanges()
}
