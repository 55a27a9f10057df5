package history

import (
	"cmp"
	"sync"

	"levee.example/levee/internal/mvcc"
)

// Generation is a set of watchers that began to catch up at about the same time. Older generations are served
// first, so arrivals starve nobody. Within one, the lowest sequence is: while reading is the bottleneck,
// watchers that are ahead wait, those behind reach them, and from then on one pass serves them all.
type Generation uint64

// Live is the Generation of watchers that keep up. Their loads have their own workers, in FIFO order, and are not paced.
const Live Generation = 0

// A generation accepts watchers until the loader has served as many revisions as passesPerGeneration passes over its backlog.
const passesPerGeneration = 2

// generations assigns the Generation of each catch-up.
type generations struct {
	mutex  sync.Mutex
	newest Generation
	// The counts are of revisions: the longest backlog in the newest generation, and what was served since it began.
	backlogCount, servedCount mvcc.Revision
}

func (g *generations) recordServedRevisions(count mvcc.Revision) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.servedCount += count
}

// JoinGeneration returns the Generation of a watcher that begins to catch up on backlogCount revisions.
func (r *Reader) JoinGeneration(backlogCount mvcc.Revision) Generation {
	g := &r.catchUpLoader.generations
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.servedCount >= passesPerGeneration*g.backlogCount {
		g.newest++
		g.backlogCount, g.servedCount = 0, 0
	}
	g.backlogCount = max(g.backlogCount, backlogCount)
	return g.newest
}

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

func compareLoads(a, b *Load) int {
	if a.Generation == Live {
		return cmp.Compare(a.ordinal, b.ordinal)
	}
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), a.From.Compare(b.From))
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
