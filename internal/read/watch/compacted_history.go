package watch

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// summaryTimeout limits the scan of the events of one compaction, for which their reclamation waits.
	summaryTimeout = 5 * time.Second
	// summaryStepEventCount is the number of events in one step of that scan.
	summaryStepEventCount = 4096
	// firstWrittenRevision follows the revision of an empty store. Tools watch from the one before it to learn the compaction revision.
	firstWrittenRevision = 2
)

// compactedHistory remembers which keys have changed in the revisions that this member has compacted.
type compactedHistory struct {
	options *Options
	// lock protects the fields below. It is held during a scan.
	lock *semaphore.Weighted
	// changes has every event from firstRevision up to next, which is the start of a revision except during a scan.
	changes       changedKeys
	firstRevision mvcc.Revision
	next          mvcc.Sequence
	// storedRevision is next.Revision at the last writeSummary. A restart continues the scan there.
	storedRevision mvcc.Revision
	// pin keeps the events from storedRevision on, or else from next on, or is nil.
	pin *mvcc.Pin
}

func newCompactedHistory(options *Options) *compactedHistory {
	c := &compactedHistory{options: options, lock: semaphore.NewWeighted(1)}
	_, compacted := options.Store.GetRevisions()
	c.restartAt(max(compacted+1, firstWrittenRevision))
	if err := c.loadSummary(); err != nil {
		options.Logger.Warn("cannot read the keys of compacted revisions; idle watches of ranges can end as compacted", "error", err)
	}
	c.storedRevision = c.next.Revision
	c.movePin()
	if c.firstRevision == c.next.Revision {
		// After a crash in the next compaction, only this empty summary shows where to scan. The store's earlier events can be incomplete, as after a restore.
		c.writeSummary(c.newStoredSummary())
	}
	return c
}

func (c *compactedHistory) restartAt(revision mvcc.Revision) {
	c.changes, c.firstRevision, c.next = changedKeys{}, revision, mvcc.Sequence{Revision: revision}
}

// movePin replaces the pin, which may have expired, and for which a snapshot installation waits.
func (c *compactedHistory) movePin() {
	defer c.pin.Release()
	var err error
	if c.pin, err = c.options.Store.AcquirePin(c.storedRevision); err != nil {
		c.pin, _ = c.options.Store.AcquirePin(c.next.Revision) // After an error, the next scan fails too.
	}
}

// followCompactions runs until ctx ends, and then once more, so that a stop loses no compaction.
func (c *compactedHistory) followCompactions(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.SleepFor(ctx, c.options.MonitorInterval) == nil
		c.recordCompactions(context.WithoutCancel(ctx))
	}
}

// recordCompactions requires a ctx that never ends. It does not hold lock while it writes, so no watch waits for the disk.
func (c *compactedHistory) recordCompactions(ctx context.Context) {
	_ = c.lock.Acquire(ctx, 1)
	defer c.lock.Release(1)
	if c.addCompactedEvents(ctx); c.storedRevision != c.next.Revision {
		summary := c.newStoredSummary()
		c.lock.Release(1)
		c.writeSummary(summary)
		_ = c.lock.Acquire(ctx, 1)
		c.storedRevision = summary.NextRevision
	}
	c.movePin()
}

// addCompactedEvents advances next past the compaction revision. If it cannot read an event, it forgets all earlier ones.
func (c *compactedHistory) addCompactedEvents(ctx context.Context) {
	_, compacted := c.options.Store.GetRevisions()
	if c.next.Revision > compacted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	for c.next.Revision <= compacted {
		if c.options.GetSpareDiskBytes() == 0 {
			c.pin.Release() // Writes may be waiting for the reclamation.
		}
		err := c.options.Scheduler.RunStep(ctx, admission.Maintenance, admission.NoClient, func() error { return c.addNextEvents(compacted) })
		if err != nil || ctx.Err() != nil {
			c.restartAt(compacted + 1)
		}
		c.movePin()
	}
}

// addNextEvents restarts after each revision without an event. A recovery has skipped it, and a client may have seen a lost change there.
func (c *compactedHistory) addNextEvents(through mvcc.Revision) error {
	// expectedRevision is the lowest one of which no event was added.
	eventCount, expectedRevision := 0, c.next.GetPredecessor().Revision+1
	err := c.options.Store.VisitEvents(c.next, through, func(event *mvcc.Event) bool {
		sequence := event.Version.Sequence
		if sequence.Revision > expectedRevision {
			c.restartAt(sequence.Revision)
		}
		c.changes.addChange(event.Version.Key, sequence.Revision)
		c.next, expectedRevision = sequence.GetSuccessor(), sequence.Revision+1
		eventCount++
		return eventCount < summaryStepEventCount
	})
	switch {
	case err != nil || eventCount == summaryStepEventCount:
	case expectedRevision <= through:
		c.restartAt(through + 1)
	default:
		c.next = mvcc.Sequence{Revision: through + 1}
	}
	return err
}

// skipUnchangedRevisions returns the revision after the compaction revision if no compacted
// revision from startRevision on has an event in keys. If that is not certain, it returns startRevision.
func (c *compactedHistory) skipUnchangedRevisions(ctx context.Context, keys mvcc.KeyRange, startRevision mvcc.Revision) (mvcc.Revision, error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer c.lock.Release(1)
	// The end of this caller must not discard the summary.
	c.addCompactedEvents(context.WithoutCancel(ctx))
	if startRevision < c.firstRevision || startRevision <= c.options.GetImportedRevision() || c.changes.mayHaveChanged(keys, startRevision) {
		return startRevision, nil
	}
	return c.next.Revision, nil
}

// releasePin must follow the last call of every other method.
func (c *compactedHistory) releasePin() { c.pin.Release() }
