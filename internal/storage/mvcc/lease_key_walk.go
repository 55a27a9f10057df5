package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// eventsPerLookup stored events take as long to read as one key takes to look up.
const eventsPerLookup = 32

// leaseKeyWalk visits the keys of a lease while pending deletions have yet to delete some of its lease rows.
//
// Only a later Put can attach a key in the range of a pending deletion. So after a series of obsolete rows, the walk takes the
// candidates from the later events instead. It spends as long on those as on the series, so it costs a multiple of the cheaper method.
type leaseKeyWalk struct {
	engine *engine
	lease  LeaseID
	visit  func(key []byte) bool
	// finder has at least the published events of snapshot.
	snapshot *pebble.Snapshot
	finder   *keyFinder
	// maxObsoleteCount is the number of obsolete rows after which the walk turns to the events.
	maxObsoleteCount int
}

func (w *leaseKeyWalk) isAttached(key []byte) (bool, error) {
	state, err := w.finder.findKey(key, afterAllEvents)
	return err == nil && state.version.Lease == w.lease, err
}

// walkRows returns the key of the last of maxObsoleteCount obsolete rows, or nil if the walk has ended.
func (w *leaseKeyWalk) walkRows(fromKey []byte) (obsoleteKey []byte, _ error) {
	var lookupError error
	obsoleteCount := 0
	err := w.engine.visitLeaseRows(w.snapshot, w.lease, fromKey, func(key []byte) bool {
		isAttached := true
		if w.finder.pending.coversKey(key, w.lease) {
			isAttached, lookupError = w.isAttached(key)
		}
		if isAttached {
			return w.visit(key)
		}
		if obsoleteCount++; obsoleteCount == w.maxObsoleteCount {
			obsoleteKey = bytes.Clone(key)
		}
		return lookupError == nil && obsoleteKey == nil
	})
	return obsoleteKey, cmp.Or(err, lookupError)
}

// walkLaterPuts continues after obsoleteKey. It returns the key at which walkRows must continue, or nil if the walk has ended.
func (w *leaseKeyWalk) walkLaterPuts(obsoleteKey []byte) (nextKey []byte, _ error) {
	// The newest deletion of the key has the fewest later events.
	index := len(w.finder.pending) - 1
	for !w.finder.pending[index].coversKey(obsoleteKey, w.lease) {
		index--
	}
	newest := w.finder.pending[index]
	remaining := KeyRange{Start: GetSuccessorKey(obsoleteKey), End: newest.keyRange.End}
	keys, isComplete, err := w.findLaterPuts(newest, &remaining)
	if !isComplete {
		w.maxObsoleteCount *= 2
		return remaining.Start, err
	}
	for _, key := range keys {
		if isAttached, err := w.isAttached(key); err != nil || isAttached && !w.visit(key) {
			return nil, err
		}
	}
	return remaining.End, nil
}

// findLaterPuts returns the ascending keys in r that an event after d has attached to the lease. It lowers r.End to limit their memory.
func (w *leaseKeyWalk) findLaterPuts(d *pendingDeletion, r *KeyRange) (keys [][]byte, isComplete bool, err error) {
	e, remainingCount, sizeBytes := w.engine, eventsPerLookup*w.maxObsoleteCount, 0
	sortKeys := func() {
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
	}
	// d may have been expanded and compacted since the snapshot.
	checkFloor := func() error { return checkRetained(AtRevision(d.start.Revision-1), e.getFloor()) }
	err = e.walkStoredEvents(d.getExpandedPosition().sequence, afterAllEvents, checkFloor, func(event *storedEvent) bool {
		if put := &event.Version; put.Lease == w.lease && r.Contains(put.Key) {
			keys, sizeBytes = append(keys, bytes.Clone(put.Key)), sizeBytes+len(put.Key)+positionOverheadBytes
		}
		if sizeBytes > e.limits.deletionChunkBytes {
			sortKeys()
			retainedCount := 0
			for sizeBytes = 0; retainedCount < len(keys) && sizeBytes <= e.limits.deletionChunkBytes/2; retainedCount++ {
				sizeBytes += len(keys[retainedCount]) + positionOverheadBytes
			}
			if retainedCount < len(keys) {
				r.End = keys[retainedCount]
				keys = slices.Delete(keys, retainedCount, len(keys))
			}
		}
		remainingCount--
		return remainingCount > 0
	})
	if errors.Is(err, ErrCompacted) {
		return nil, false, nil
	}
	sortKeys()
	return keys, remainingCount > 0 && err == nil, err
}
