package history

import (
	"sync"

	"levee.example/levee/internal/mvcc"
)

// Priority orders the loads of catch-up. The lowest is served first.
type Priority int64

// Live is the Priority of a watcher that keeps up. Such loads have their own workers, and are not paced.
const Live Priority = 0

// positionWeight is the weight of a start revision in a Priority, relative to a revision that the loader has served.
const positionWeight = 8

// NewPriority returns the Priority of a catch-up that starts now at revision, and that it keeps.
//
// Of watchers that start together, the one that is furthest behind is served first, and the
// others share its loads once it reaches them. The revisions that were loaded before a watcher
// started count too, so later arrivals precede it only for a bounded time.
func (r *Reader) NewPriority(revision mvcc.Revision) Priority {
	return Priority(positionWeight*int64(revision) + r.catchUpLoader.loadedRevisionCount.Load())
}

// Load is a request to cache the first block in which its Query has an event.
type Load struct {
	// When the load is done, From has advanced over events that the query does not select.
	Query
	Priority Priority
	// OnDone is called once, unless CancelLoad succeeds. It must not block.
	// The block stays cached, and a worker stays occupied, until Release is called.
	OnDone func()
	// Err is mvcc.ErrCompacted, another error of the store, or nil.
	Err error
	// OmitsValues loads only what MeasureEvents needs.
	OmitsValues bool

	// loader.mutex protects isCanceled and queueIndex, which is the index in loader.loads, or -1.
	isCanceled bool
	queueIndex int32
	// ordinal orders the loads of one Priority by arrival.
	ordinal  uint64
	releases *sync.WaitGroup
}

// Release follows OnDone.
func (l *Load) Release() { l.releases.Done() }

func (r *Reader) getLoader(load *Load) *loader {
	if load.Priority == Live {
		return &r.liveLoader
	}
	return &r.catchUpLoader
}

// StartLoad takes over load until its OnDone is called. Its Query must not be empty.
func (r *Reader) StartLoad(load *Load) {
	l := r.getLoader(load)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.enqueueLocked(load)
}

// CancelLoad ends a load that waits. One that a worker has taken is done after the current block.
func (r *Reader) CancelLoad(load *Load) {
	l := r.getLoader(load)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if load.isCanceled = true; load.queueIndex >= 0 {
		l.dequeueLocked(load)
	}
}
