package history

import (
	"sync"
)

// Load is a request to cache the first block in which its Query has an event.
type Load struct {
	// When the load is done, From has advanced over events that the query does not select.
	Query
	Generation Generation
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
	// ordinal orders loads by arrival.
	ordinal  uint64
	releases *sync.WaitGroup
}

// Release follows OnDone.
func (l *Load) Release() { l.releases.Done() }

func (r *Reader) getLoader(load *Load) *loader {
	if load.Generation == Live {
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
