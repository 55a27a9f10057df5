package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// recoverState loads the persistent state, and undoes the events that a crash left above the
// published revision. Replaying the log repeats them.
func (e *engine) recoverState() error {
	if err := verifyIndexFormat(e.index.DB); err != nil {
		return err
	}
	if err := e.refreshDurableState(); err != nil {
		return err
	}
	durable := e.durable.Load()
	clusterState, err := readRow(e.index, []byte(clusterRowKey))
	if err != nil {
		return err
	}
	copied, err := decodeCopyProgress(e.values.GetProgress())
	if err != nil {
		return err
	}
	if copied.through.Compare(durable.lastEvent) > 0 {
		return fmt.Errorf("%w: the value store has copied event %s, but the index ends at event %s", ErrCorrupt, copied.through, durable.lastEvent)
	}
	if firstIndex := e.options.Log.GetFirstIndex(); durable.appliedIndex+1 < firstIndex {
		return fmt.Errorf("%w: the index has applied entry %d, but the log starts at entry %d", ErrCorrupt, durable.appliedIndex, firstIndex)
	}
	if durable.revisionGaps, err = e.readRevisionGaps(); err != nil {
		return err
	}
	if err := e.deletions.loadDeletions(e); err != nil {
		return err
	}
	e.published.Store(&publishedState{indexState: durable.indexState, clusterState: clusterState})
	e.copied.Store(copied)
	e.reclamation = durable.reclamation
	e.floor.Store(int64(e.reclamation.floor))
	e.stateFloor.Store(int64(e.reclamation.stateFloor))
	e.firstNeededSegment = e.options.Log.GetSegmentID(0)
	e.refreshStatistics()
	if err := e.openKeyIndex(); err != nil {
		return err
	}
	if err := e.verifyLoggedValues(); err != nil || e.options.isReadOnly {
		return err
	}

	// Rows are undone newest first, each atomically, so a crash in between leaves a shorter suffix to undo.
	lowerBound := appendSequenceRowKey(nil, eventRowTag, Sequence{Revision: durable.revision + 1})
	for upperBound := getUpperBound(eventRowTag); upperBound != nil && err == nil; {
		upperBound, err = e.undoLastEventRows(lowerBound, upperBound, durable.revision)
	}
	if err != nil {
		return err
	}
	return e.recoverDataSize()
}

// undoLastEventRows undoes one batch of the event rows in [lowerBound, upperBound). It returns the
// upper bound of the remaining rows, or nil if there are none. All of them are above durableRevision.
func (e *engine) undoLastEventRows(lowerBound, upperBound []byte, durableRevision Revision) (remainingBound []byte, err error) {
	iterator, err := e.index.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	finder, err := e.newKeyFinder()
	if err != nil {
		return nil, err
	}
	defer finder.close(&err)
	batch := newIndexBatch(e)
	defer batch.close()
	var events []storedEvent
	var convertedKeys [][]byte
	layout, keyBytes := e.layout.Load(), 0
	for isValid := iterator.Last(); isValid && remainingBound == nil; {
		decoder := rowDecoder{data: iterator.Value()}
		for events = events[:0]; len(decoder.data) > 0; {
			events = append(events, storedEvent{})
			decoder.readEvent(&events[len(events)-1], e.generation)
		}
		if err := decoder.getError("event"); err != nil {
			return nil, err
		}
		for _, event := range slices.Backward(events) {
			if key := event.Version.Key; layout.isConverted(key) {
				convertedKeys, keyBytes = append(convertedKeys, slices.Clone(key)), keyBytes+len(key)+positionOverheadBytes
			} else {
				batch.deleteKeyRow(key, event.Version.Sequence)
			}
			undoEvent(batch, &event.Event)
			if err := restoreDurableAttachment(batch, finder, &event.Version, durableRevision); err != nil {
				return nil, err
			}
		}
		batch.deleteRow(iterator.Key())
		if batch.getSizeBytes()+keyBytes >= e.limits.batchBytes {
			remainingBound = slices.Clone(iterator.Key())
		}
		isValid = iterator.Prev()
	}
	if len(convertedKeys) == 0 {
		return remainingBound, batch.commitChanges()
	}
	slices.SortFunc(convertedKeys, bytes.Compare)
	return remainingBound, e.keys.RollBack(e.taskContext, AtRevision(durableRevision), slices.CompactFunc(convertedKeys, bytes.Equal), batch.batch, batch.commitChanges)
}

// undoEvent deletes the inline row of event, and restores the key's lease attachment to that of the
// preceding revision.
func undoEvent(batch *indexBatch, event *Event) {
	key := event.Version.Key
	if hasCreatedInlineRow(event) {
		batch.deleteSequenceRow(inlineRowTag, event.Version.getValueSequence())
	}
	if event.Version.Lease != NoLease {
		batch.detachKey(event.Version.Lease, key)
	}
	if event.Previous.Lease != NoLease {
		batch.attachKey(event.Previous.Lease, key)
	}
}

// restoreDurableAttachment follows the undo of undone, which deletes its lease row. The key's version at durableRevision
// can share that row although the event has no Previous: a pending deletion of the unfinished write hid it, and is not stored.
func restoreDurableAttachment(batch *indexBatch, finder *keyFinder, undone *Version, durableRevision Revision) error {
	if undone.Lease == NoLease {
		return nil
	}
	durable, err := finder.findKey(undone.Key, AtRevision(durableRevision))
	if err == nil && durable.isLive && durable.version.Lease == undone.Lease {
		batch.attachKey(undone.Lease, undone.Key)
	}
	return err
}
