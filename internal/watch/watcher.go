package watch

import (
	"sync/atomic"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

// watcherOverheadBytes is the memory of a watcher without its range's keys: the
// watcher, its reservation, a watcherGroup, and entries in maps and slices.
const watcherOverheadBytes = 400

// watcher is one watch of a stream. The stream's sender owns the fields that
// have no other comment.
type watcher struct {
	stream      *stream
	reservation *budget.Reservation
	id          int64
	// startRevision is the requested one; 0 means after the revision at creation.
	startRevision mvcc.Revision
	// deliveredRevision is the last revision that an event or progress response
	// of this watcher gave to the transport, or the one before its start.
	deliveredRevision mvcc.Revision
	// broadcastCount is stream.broadcastCount at creation.
	broadcastCount uint64
	// loadEndRevision is the first revision whose values may still be prefetched, or requested from
	// the valueLoader, which owns this field while awaitsValues is set.
	loadEndRevision mvcc.Revision

	// The cursor, protected by stream.mutex. Every undelivered matching event up
	// to the published revision is in [next, last], and no event of next.Revision
	// was delivered. If next > last, the watcher is at the published revision.
	next, last mvcc.Sequence

	// group is set once. groupIndex is the index in group.watchers, protected by Hub.mutex.
	group        *watcherGroup
	groupIndex   int32
	awaitsValues atomic.Bool
	// isQueued reports membership in stream.queue, and is protected by stream.mutex.
	isQueued bool
	// isSearching means that the last read found no event. The next one is then
	// located before any send memory is reserved, which makes sparse catch-up cheap.
	isSearching bool
	// wasCurrent means that the watcher has had no backlog at some time.
	wasCurrent bool
	// startsAtCompaction means that the watcher includes previous values, that startRevision
	// was the compaction revision at creation, and that checkStartRevision has not passed yet.
	startsAtCompaction bool

	omitsPuts, omitsDeletes                              bool
	includesPrevious, acceptsFragments, notifiesProgress bool
	hasEventsSinceProgressTick, isRemoved                bool
}

// extendCursor adds [first, last] to the cursor, and reports whether any of it
// is at or after the watcher's position.
func (w *watcher) extendCursor(first, last mvcc.Sequence) bool {
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	if last.Compare(w.next) < 0 {
		return false
	}
	if !w.hasBacklogLocked() && first.Compare(w.next) > 0 {
		w.next = first
	}
	if last.Compare(w.last) > 0 {
		w.last = last
	}
	if !w.isQueued {
		w.isQueued = true
		w.stream.queue = append(w.stream.queue, w)
	}
	return true
}

func (w *watcher) hasBacklogLocked() bool { return w.next.Compare(w.last) <= 0 }

// getBacklog returns the part of the cursor up to revision. It is empty if first > last.
func (w *watcher) getBacklog(revision mvcc.Revision) (first, last mvcc.Sequence) {
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	if w.last.Revision > revision {
		return w.next, mvcc.AtRevision(revision)
	}
	return w.next, w.last
}

func (w *watcher) isCaughtUp(revision mvcc.Revision) bool {
	first, last := w.getBacklog(revision)
	return first.Compare(last) > 0
}

// advanceCursor moves the cursor to next, and out of a revision that was delivered.
// The compaction of that revision would otherwise cancel a watcher that no longer needs it.
func (w *watcher) advanceCursor(next mvcc.Sequence) {
	if next.Revision <= w.deliveredRevision {
		next = mvcc.Sequence{Revision: w.deliveredRevision + 1}
	}
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	w.next = next
}

// isLiveAt reports whether w, at sequence, is a current watcher that was briefly delayed. Its
// reads precede those of catch-up, where the highest revision would be served last.
func (w *watcher) isLiveAt(sequence mvcc.Sequence) bool {
	return w.wasCurrent && int64(sequence.Revision) >= w.stream.hub.liveRevision.Load()
}

// getDeliveredRevision returns the revision after which the client resumes.
func (w *watcher) getDeliveredRevision() mvcc.Revision {
	if w.stream.broadcastCount > w.broadcastCount {
		return max(w.deliveredRevision, w.stream.broadcastRevision)
	}
	return w.deliveredRevision
}

// passesFilters reports whether the watcher receives event, given that its key is in range.
func (w *watcher) passesFilters(event *mvcc.Event) bool {
	if event.IsDelete {
		return !w.omitsDeletes
	}
	return !w.omitsPuts
}
