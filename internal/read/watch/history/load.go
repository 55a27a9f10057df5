package history

import (
	"sync"
	"sync/atomic"
)

// Load is a request to cache the first block in which its Query has an event.
type Load struct {
	// When the load is done, From has advanced over events that the query does not select.
	Query
	Generation Generation
	// OnDone is called once, unless the load is canceled. It must not block.
	// The block stays cached, and a worker stays occupied, until Release is called.
	OnDone func()
	// Err is mvcc.ErrCompacted, another error of the store, or nil.
	Err error
	// OmitsValues loads only what MeasureEvents needs.
	OmitsValues bool

	isCanceled atomic.Bool
	releases   *sync.WaitGroup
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
	r.getLoader(load).queue.addEntries(queueEntry{load, load.From, load.Last.Revision, load.Generation, computeRangeHash(load.Keys)})
}

// CancelLoad lets the loader drop load. Its OnDone may still be called.
func (r *Reader) CancelLoad(load *Load) {
	load.isCanceled.Store(true)
	r.getLoader(load).queue.recordCancellation()
}
