package watch

import (
	"sync/atomic"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// watcherOverheadBytes is the memory of a watcher without its range's keys: the
// watcher, its reservation, a watcherGroup, a load, and entries in maps and slices.
const watcherOverheadBytes = 640

// watcher is one watch of a stream. The stream's sender owns the fields that
// have no other comment.
type watcher struct {
	stream      *Stream
	reservation *budget.Reservation
	id          int64
	// startRevision is the requested one; 0 means after the revision at creation.
	startRevision mvcc.Revision
	// deliveredRevision is the last revision that an event or progress response
	// of this watcher gave to the transport, or the one before its start.
	deliveredRevision mvcc.Revision
	// broadcastCount is stream.broadcastCount at creation.
	broadcastCount uint64
	filter         history.Filter
	// load is not nil while the watcher waits for one.
	load *watcherLoad
	// catchUpCohort is valid while catchUpLoadCount is positive.
	catchUpCohort history.Cohort

	// The cursor, protected by stream.mutex. Every undelivered matching event up
	// to the published revision is in [next, last], and no event of next.Revision
	// was delivered. If next > last, the watcher is at the published revision.
	next, last mvcc.Sequence

	// group is set once. groupIndex is the index in group.watchers, protected by Hub.mutex.
	group      *watcherGroup
	groupIndex int32
	// skippedRevisionCount is the result of startResumption, or one of the resumption constants. 64 bits would exceed watcherOverheadBytes.
	skippedRevisionCount atomic.Int32
	// isCancellationDelayed is cleared by the timer of delayCancellation.
	isCancellationDelayed atomic.Bool
	// catchUpLoadCount counts the first loads of the current catch-up.
	catchUpLoadCount uint8
	// isQueued reports membership in stream.queue or stream.loadingWatchers, and is protected by stream.mutex.
	isQueued bool
	// wasCurrent means that the watcher has had no backlog at some time. It changes under stream.mutex or Hub.mutex.
	wasCurrent bool
	// isCompacted means that the watcher's next response is its cancellation, unless its keys are unchanged.
	isCompacted bool
	// hasForeignRevision is the result of Stream.isForeignRevision for startRevision.
	hasForeignRevision bool
	// hasSmallBatches means that the last batch was below minSharedBatchBytes.
	hasSmallBatches bool
	// isProxy is the result of isProxyRequest.
	isProxy bool
	// isDenied means that the watcher is created only to be canceled. Stream.watcherLimit does not count it.
	isDenied bool

	acceptsFragments, notifiesProgress    bool
	hasEventsSinceProgressTick, isRemoved bool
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

// getQuery returns the part of the cursor up to revision.
func (w *watcher) getQuery(revision mvcc.Revision) history.Query {
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	query := history.Query{Keys: &w.group.keyRange, Filter: w.filter, From: w.next, Last: w.last}
	if w.last.Revision > revision {
		query.Last = mvcc.AtRevision(revision)
	}
	return query
}

func (w *watcher) isCaughtUp(revision mvcc.Revision) bool {
	query := w.getQuery(revision)
	return query.IsEmpty()
}

// advanceCursor moves the cursor to next, and out of a revision that was delivered.
// The compaction of that revision would otherwise cancel a watcher that no longer needs it.
func (w *watcher) advanceCursor(next mvcc.Sequence) {
	if next.Revision <= w.deliveredRevision {
		next = mvcc.Sequence{Revision: w.deliveredRevision + 1}
	}
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	if invariants.Enabled {
		invariants.Assert(next.Compare(w.next) >= 0, "the cursor of watcher %d moves back from %s to %s", w.id, w.next, next)
	}
	w.next = next
}

// isLiveAt reports whether w, at revision, is nearly current, or was current and is briefly
// delayed. Its loads do not wait for those of catch-up, where it would be served last.
func (w *watcher) isLiveAt(revision mvcc.Revision) bool {
	hub := w.stream.hub
	return int64(revision) >= hub.recentRevision.Load() || w.wasCurrent && int64(revision) >= hub.liveRevision.Load() || w.isBackup()
}

// isInFirstCatchUp reports whether w has never been current, and is not nearly current. The dispatcher may call it.
func (w *watcher) isInFirstCatchUp() bool {
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	return !w.wasCurrent && int64(w.next.Revision) < w.stream.hub.recentRevision.Load()
}

// isCatchUpAt reports whether sending the events of revision to w is bulk work.
func (w *watcher) isCatchUpAt(revision mvcc.Revision) bool {
	return (!w.wasCurrent || int64(revision) < w.stream.hub.recentRevision.Load()) && !w.isBackup()
}

// getDeliveredRevision returns the revision after which the client resumes.
func (w *watcher) getDeliveredRevision() mvcc.Revision {
	if w.stream.broadcastCount > w.broadcastCount {
		return max(w.deliveredRevision, w.stream.broadcastRevision)
	}
	return w.deliveredRevision
}
