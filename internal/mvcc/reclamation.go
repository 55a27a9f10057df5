package mvcc

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/mvcc/valuestore"
)

const (
	// reclamationEventsPerBatch keeps a batch short, because the Writer's next batch waits for it.
	reclamationEventsPerBatch = 256
	reclamationBatchesPerStep = 16
	// reclamationIdleRatio spreads the background work of a large compaction over time. A quarter
	// of a core still deletes versions several times faster than they can be written.
	reclamationIdleRatio = 3
	// pinPollInterval is how often WaitForReclamation checks for released pins.
	pinPollInterval = 10 * time.Millisecond
)

// reclaimVersions runs physical compaction as far as the compaction revision, the pins and the
// copier permit, and returns the revision that it completed. The events of the compaction revision
// itself stay, with their previous versions. After each step it idles idleRatio times as long.
func (e *engine) reclaimVersions(ctx context.Context, idleRatio time.Duration) (Revision, error) {
	published := e.published.Load()
	target := min(published.compactedRevision-1, e.copied.Load().getCompletedRevision(&published.indexState))
	floor := e.store.pins.raiseFloor(e, target, time.Now())
	runStep := e.newStepRunner(ctx)
	for {
		var isDone bool
		var workTime time.Duration
		err := runStep(func() (err error) {
			startTime := time.Now()
			isDone, err = e.reclaimNextEvents(floor)
			workTime = time.Since(startTime)
			return err
		})
		if err != nil || isDone {
			return floor, err
		}
		if err := sleepContext(ctx, idleRatio*workTime); err != nil {
			return floor, err
		}
	}
}

// reclaimNextEvents deletes what the next events up to floor superseded, and the events themselves.
// It works in event order, so a tombstone never disappears before the version that it hides.
func (e *engine) reclaimNextEvents(floor Revision) (isDone bool, err error) {
	e.reclamationMutex.Lock()
	defer e.reclamationMutex.Unlock()
	state, through := e.reclamation, AtRevision(floor)
	if state.processed.Compare(through) >= 0 {
		return true, nil
	}
	state.floor = max(state.floor, floor)
	batch := newIndexBatch(e.index)
	defer batch.close()
	batchCount, eventCount := 0, 0
	commitBatch := func() error {
		batch.setRow([]byte(reclamationRowKey), state.appendRowValue(nil))
		e.store.metrics.reclaimedEvents.Add(float64(eventCount))
		e.reclamation, batchCount, eventCount = state, batchCount+1, 0
		return batch.commit()
	}
	reclaimEvent := func(event *storedEvent) bool {
		if event.superseded.Revision != 0 {
			batch.deleteVersion(event.Version.Key, event.superseded, event.hasSupersededInlineValue)
		}
		if event.IsDelete {
			batch.deleteVersion(event.Version.Key, event.Version.Sequence, false)
		}
		state.processed = event.Version.Sequence
		eventCount++
		return true
	}

	var event storedEvent
	from := state.processed.GetSuccessor()
	err = e.walkEventRows(from, nil, func(rowKey, rowValue []byte) (bool, error) {
		if isRowComplete, err := e.visitRowEvents(rowValue, from, through, &event, reclaimEvent); !isRowComplete {
			return false, err
		}
		batch.deleteLargeRow(rowKey, len(rowValue))
		if eventCount < reclamationEventsPerBatch && batch.getSizeBytes() < e.limits.batchBytes {
			return true, nil
		}
		err := commitBatch()
		return batchCount < reclamationBatchesPerStep, err
	})
	if err != nil || batchCount == reclamationBatchesPerStep {
		return false, err
	}
	state.processed = through
	return true, commitBatch()
}

// WaitForReclamation returns once physical compaction for the compaction revision revision is
// complete and durable. It runs the work without the usual delays, but waits for pins.
func (s *Store) WaitForReclamation(ctx context.Context, revision Revision) error {
	return s.runTask(ctx, func(ctx context.Context, e *engine) error {
		for {
			if e.copied.Load().getCompletedRevision(&e.published.Load().indexState) < revision-1 {
				if err := e.copyValues(ctx, true); err != nil {
					return err
				}
			}
			completed, err := e.reclaimVersions(ctx, 0)
			if err != nil {
				return err
			}
			if completed >= revision-1 {
				return e.flushIndex(ctx)
			}
			if err := sleepContext(ctx, pinPollInterval); err != nil {
				return err
			}
		}
	})
}

// livenessChecker considers a value live while the flushed index has its key row.
type livenessChecker struct {
	index         *pebble.DB
	iterator      *pebble.Iterator
	rowKey, limit []byte
}

func (c *livenessChecker) IsLive(key *valuestore.RecordKey) (bool, error) {
	if c.iterator == nil {
		iterator, err := c.index.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
		if err != nil {
			return false, err
		}
		c.iterator = iterator
	}
	// The limit stops the seek from stepping over all the Pebble tombstones that follow a deleted row.
	sequence := decodeSequence(key.ID[:])
	c.rowKey = appendKeyRowKey(c.rowKey[:0], key.Key, sequence)
	c.limit = appendKeyRowKey(c.limit[:0], key.Key, sequence.GetPredecessor())
	if c.iterator.SeekGEWithLimit(c.rowKey, c.limit) != pebble.IterValid {
		return false, c.iterator.Error()
	}
	return bytes.Equal(c.iterator.Key(), c.rowKey), nil
}

func (c *livenessChecker) Reset() (err error) {
	if c.iterator != nil {
		closeIterator(c.iterator, &err)
		c.iterator = nil
	}
	return err
}
