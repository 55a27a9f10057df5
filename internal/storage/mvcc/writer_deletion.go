package mvcc

import (
	"bytes"
	"context"
	"math"
	"slices"

	"levee.example/levee/internal/base/version"
)

const (
	// minEmptyRangeKeyCount is the number of examined keys from which a DeleteRange replaces Writer.emptyRange.
	minEmptyRangeKeyCount = 1024
	// From version.Format4, the rest of a deletion becomes pending once its keys, with deletedKeyOverheadBytes
	// each, reach immediateDeletionBytes. Both values are part of the format, because the StateHash depends on them.
	immediateDeletionBytes, deletedKeyOverheadBytes = 512 << 10, 128
	// assumedPendingKeyCount ranks a pending deletion among the empty ranges.
	assumedPendingKeyCount = 64 << 10
	// maxPendingDeletionCount limits the memory of the pending deletions, and their cost for each key that is read.
	maxPendingDeletionCount = 32
)

func (w *Writer) deleteVersion(key []byte, latest *keyState) error {
	event := storedEvent{Event: Event{Version: Version{Key: key, Sequence: w.getNextSequence()}, IsDelete: true}}
	w.spaceCheck.deletedBytes += GetDeletionSizeBytes(key, latest.version.Lease)
	if err := w.addEvent(&event, latest); err != nil {
		return err
	}
	return w.flushFullBatch()
}

// immediateDeletion is the part of a deletion whose rows the Writer writes itself.
type immediateDeletion struct {
	keyCount, sizeBytes int64
	// nextKey starts the pending part, or is nil.
	firstKey, nextKey []byte
}

// deleteNextKey reports whether the Writer should continue with another key.
func (w *Writer) deleteNextKey(deletion *immediateDeletion, key []byte, latest *keyState) bool {
	if deletion.keyCount++; deletion.keyCount == 1 {
		deletion.firstKey = bytes.Clone(key)
	}
	deletion.sizeBytes += int64(len(key)) + deletedKeyOverheadBytes
	if deletion.sizeBytes >= w.engine.options.immediateDeletionBytes && w.state.format >= version.Format4 {
		deletion.nextKey = GetSuccessorKey(key)
	}
	return w.deleteVersion(key, latest) == nil && deletion.nextKey == nil
}

// DeleteRange deletes the live keys in r, in key order. If the count is incomplete, CompleteCount
// must precede any further event of the open revision.
func (w *Writer) DeleteRange(r KeyRange) (DeletedCount, error) {
	if err := w.freeCompactedSpace(); err != nil {
		return DeletedCount{}, err
	}
	if r.IsSingleKey() {
		latest, err := w.getLatest(r.Start)
		if err != nil || !latest.isLive {
			return DeletedCount{}, err
		}
		return DeletedCount{KeyCount: 1}, w.deleteVersion(r.Start, latest)
	}
	// The keys are not added to the latestTable, where they would only evict others.
	var latest keyState
	var deletion immediateDeletion
	earlierSparseRange := w.engine.sparseRange.Load()
	keyCount, err := w.walkRange(r, func(version *Version) bool {
		latest = keyState{version: *version, isLive: true}
		return w.deleteNextKey(&deletion, version.Key, &latest)
	})
	if err != nil {
		return DeletedCount{}, err
	}
	// A client repeats a DeleteRange that timed out. Walking the deleted keys or the reclaimed rows could time out again, indefinitely.
	if keyCount += w.engine.emptyRanges.countKeysWithin(r); deletion.nextKey != nil {
		keyCount += assumedPendingKeyCount
	}
	if keyCount >= minEmptyRangeKeyCount || w.engine.sparseRange.Load() != earlierSparseRange {
		w.emptyRange = new(r.Clone())
	}
	if err := w.flushBatch(); err != nil {
		return DeletedCount{}, err
	}
	w.engine.emptyRanges.addRange(r, w.state.revision+1, w.state.revision, keyCount)
	return w.deferRemainingKeys(deletion, r.End, NoLease)
}

// DeleteLeaseKeys is DeleteRange for the keys that are attached to lease.
func (w *Writer) DeleteLeaseKeys(lease LeaseID) (DeletedCount, error) {
	var deletion immediateDeletion
	for fromKey := []byte{}; fromKey != nil && w.flushBatch() == nil && w.freeCompactedSpace() == nil; {
		startKey, rowCount := fromKey, 0
		fromKey = nil
		err := w.engine.walkLeaseKeys(lease, startKey, func(key []byte) bool {
			if rowCount++; rowCount > maxKeysPerIterator {
				fromKey = bytes.Clone(key)
				return false
			}
			latest, err := w.getLatest(key)
			if err != nil || !latest.isLive {
				return err == nil
			}
			return w.deleteNextKey(&deletion, key, latest)
		})
		_ = w.recordError(err)
	}
	return w.deferRemainingKeys(deletion, nil, lease)
}

// deferRemainingKeys adds a pendingDeletion for the keys from deletion.nextKey to end, unless nextKey is nil.
func (w *Writer) deferRemainingKeys(deletion immediateDeletion, end []byte, lease LeaseID) (DeletedCount, error) {
	if deletion.nextKey == nil || w.flushBatch() != nil {
		return DeletedCount{KeyCount: deletion.keyCount}, w.err
	}
	e, start := w.engine, w.getNextSequence()
	d := &pendingDeletion{
		start: start, keyRange: KeyRange{Start: deletion.nextKey, End: bytes.Clone(end)}, lease: lease,
		earlierIndex: w.state.appliedIndex, generation: e.generation, positions: []deletionPosition{{start, deletion.nextKey}},
	}
	w.hashChange(changePendingDeletion, end, uint64(lease))
	if lease != NoLease {
		var err error
		if d.keyRange.End, err = e.findLeaseEnd(lease, deletion.nextKey); err != nil {
			return DeletedCount{}, w.recordError(err)
		}
	}
	d.span = DeletionSpan{
		First: Sequence{Revision: start.Revision, SubRevision: start.SubRevision - uint32(deletion.keyCount)}, End: Sequence{Revision: start.Revision + 1},
		Keys: KeyRange{Start: deletion.firstKey, End: d.keyRange.End},
	}
	w.openDeletions = append(w.openDeletions, d)
	w.records[string(d.encodeRowKey())] = d.encodeRowValue(d.positions[0])
	// GetSequence must include all events of d, and addEvent must fail until their number is known.
	w.nextSubRevision = math.MaxUint32
	e.deletions.addDeletion(d)
	w.closeFinder()
	// No read point lies between the last immediate event and those of d.
	e.latest.removeAllStates(w.state.lastEvent)
	w.selected.isValid = false
	for pending := e.deletions.getPending(); w.err == nil && e.limits.isBacklogTooLarge(pending); pending = e.deletions.getPending() {
		_ = w.expandDeletion(pending[0])
	}
	return DeletedCount{KeyCount: deletion.keyCount, pending: d}, w.err
}

func (l *limits) isBacklogTooLarge(pending pendingList) bool {
	return len(pending) > maxPendingDeletionCount || pending.getSizeBytes(0) > l.memtableBytes
}

// CompleteCount counts the remaining keys of the last deletion, so that further events can follow in its revision.
func (w *Writer) CompleteCount(count *DeletedCount) error {
	for d := count.pending; !count.IsComplete() && w.err == nil; {
		w.store.writerStepCount.Add(1)
		if w.recordError(w.store.CountDeletedKeysInStep(count)) == nil && count.IsComplete() {
			d.span.End = d.findPosition(AtRevision(d.start.Revision)).sequence
			w.nextSubRevision = d.span.End.SubRevision
		}
	}
	return w.err
}

// expandDeletion writes all remaining rows of d.
func (w *Writer) expandDeletion(d *pendingDeletion) error {
	w.closeFinder()
	for w.err == nil && slices.Contains(w.engine.deletions.getPending(), d) {
		w.store.writerStepCount.Add(1)
		_ = w.recordError(w.engine.expander.expandChunk(context.Background(), d, func(step func() error) error { return step() }))
	}
	delete(w.records, string(d.encodeRowKey()))
	return w.err
}
