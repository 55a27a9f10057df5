package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
)

// deletionChunk holds the encoded events of a pendingDeletion between a position and next.
type deletionChunk struct {
	events []byte
	next   deletionPosition
}

// generateChunk fills chunk from position on. Its result means nothing if expansion has passed position meanwhile.
func (e *engine) generateChunk(d *pendingDeletion, position deletionPosition, chunk *deletionChunk) (err error) {
	*chunk = deletionChunk{events: chunk.events[:0], next: deletionPosition{sequence: position.sequence}}
	finder, err := e.newKeyFinder()
	if err != nil {
		return err
	}
	defer finder.close(&err)
	var lookupError error
	addEvent := func(version *Version, _ int) bool {
		event := storedEvent{Event: Event{Version: Version{Key: version.Key, Sequence: chunk.next.sequence}, IsDelete: true}}
		latest := keyState{version: *version, isLive: true}
		previous := latest
		if version.Sequence.Revision == d.start.Revision {
			previous, lookupError = finder.findKey(version.Key, AtRevision(d.start.Revision-1))
		}
		event.setPredecessors(&latest, &previous)
		chunk.events, chunk.next.sequence = appendEvent(chunk.events, &event), chunk.next.sequence.GetSuccessor()
		if len(chunk.events) >= e.limits.deletionChunkBytes {
			chunk.next.key = GetSuccessorKey(version.Key)
		}
		return lookupError == nil && chunk.next.key == nil
	}
	at, keyBudget := d.start.GetPredecessor(), e.limits.deletionChunkKeyCount
	if d.lease == NoLease {
		nextKey, err := e.walkVersions(KeyRange{Start: position.key, End: d.keyRange.End}, []Sequence{at}, &keyBudget, addEvent)
		if nextKey != nil {
			chunk.next.key = nextKey
		}
		return cmp.Or(err, lookupError)
	}
	neighbors, err := e.newKeyFinder()
	if err != nil {
		return err
	}
	defer neighbors.close(&err)
	err = e.visitRows(e.index, appendLeaseRowKey(nil, d.lease, position.key), leaseRowHeaderSizeBytes, func(key, _ []byte) bool {
		if keyBudget--; keyBudget < 0 {
			chunk.next.key = bytes.Clone(key)
			return false
		}
		var state keyState
		if state, lookupError = neighbors.findNextKey(key, at); lookupError != nil || state.version.Lease != d.lease {
			return lookupError == nil
		}
		state.version.Key = key
		return addEvent(&state.version, 0)
	})
	return cmp.Or(err, lookupError)
}

// readChunk is generateChunk for a reader. isValid is false if expansion has passed position, so that the caller must find a new one.
func (e *engine) readChunk(d *pendingDeletion, position deletionPosition, chunk *deletionChunk) (isValid bool, err error) {
	if err = e.generateChunk(d, position, chunk); d.hasExpanded(position) {
		return false, nil
	}
	if err == nil {
		d.addPosition(chunk.next, e.limits.deletionChunkBytes)
	}
	return err == nil, err
}

// walkEvents visits the events in [from, through], both stored and pending. checkFloor is as in walkEventRows.
// The copier passes nil, because physical compaction never overtakes it.
func (e *engine) walkEvents(from, through Sequence, checkFloor func() error, visit func(*storedEvent) bool) (err error) {
	for _, d := range e.deletions.getPending() {
		if d.start.Revision < from.Revision || d.start.Compare(through) > 0 {
			continue
		}
		shouldContinue := true
		from, err = e.walkThroughDeletion(d, from, through, checkFloor, &shouldContinue, visit)
		if err != nil || !shouldContinue || from.Compare(through) > 0 {
			return err
		}
	}
	return e.walkStoredEvents(from, through, checkFloor, visit)
}

// walkThroughDeletion is walkEvents up to the end of d. It stores each result of visit in *shouldContinue, and returns where to continue.
func (e *engine) walkThroughDeletion(d *pendingDeletion, from, through Sequence, checkFloor func() error, shouldContinue *bool, visit func(*storedEvent) bool) (_ Sequence, err error) {
	visitEvent := func(event *storedEvent) bool {
		*shouldContinue = visit(event)
		return *shouldContinue
	}
	var chunk deletionChunk
	var event storedEvent
	for position := d.findPosition(from); err == nil && *shouldContinue && from.Compare(through) <= 0; {
		if last := position.sequence.GetPredecessor(); from.Compare(last) <= 0 {
			if through.Compare(last) < 0 {
				last = through
			}
			from, err = position.sequence, e.walkStoredEvents(from, last, checkFloor, visitEvent)
			continue
		}
		if position.key == nil {
			break
		}
		var isValid bool
		if isValid, err = e.readChunk(d, position, &chunk); !isValid {
			position = d.findPosition(from)
		} else if position = chunk.next; from.Compare(position.sequence) < 0 {
			_, err = e.visitRowEvents(chunk.events, from, through, &event, visitEvent)
			from = position.sequence
		}
	}
	return from, err
}

// FindDeletedRange returns the keys of a published revision, if it has a deletion that is pending, or recently was. It takes no lock.
func (s *Store) FindDeletedRange(revision Revision) (_ *ChangedKeys, isKnown bool) {
	deletions := &s.engine.Load().deletions
	for _, list := range [...]pendingList{deletions.getPending(), deletions.getExpanded()} {
		for _, d := range list {
			if changed := d.changedKeys.Load(); d.start.Revision == revision && changed != nil {
				return changed, true
			}
		}
	}
	return nil, false
}

// DeletedCount is the number of keys that a deletion has removed, which may not be known yet.
type DeletedCount struct {
	// KeyCount omits the keys of pending.
	KeyCount int64
	pending  *pendingDeletion
}

// IsComplete reports whether c.KeyCount has all keys.
func (c DeletedCount) IsComplete() bool { return c.pending == nil }

// CountDeletedKeysInStep advances an incomplete count by one short step. It returns ErrCompacted after Replace.
func (s *Store) CountDeletedKeysInStep(count *DeletedCount) (err error) {
	d := count.pending
	position := d.findPosition(AtRevision(d.start.Revision))
	if position.key == nil {
		*count = DeletedCount{KeyCount: count.KeyCount + int64(position.sequence.SubRevision-d.start.SubRevision)}
		return nil
	}
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	if e.generation != d.generation {
		return fmt.Errorf("%w: a snapshot has replaced the deletion at %s", ErrCompacted, d.start)
	}
	defer e.index.ReleaseIterator(e.index.AdmitIterator(e.getKeyTables()))
	_, err = e.readChunk(d, position, &deletionChunk{events: make([]byte, 0, e.limits.deletionChunkBytes+eventRowSizeBytes)})
	return err
}
