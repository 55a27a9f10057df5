package history

import (
	"sync"

	"levee.example/levee/internal/storage/mvcc"
)

// Generation is a set of watchers that began to catch up at about the same time. Its lowest sequence is served
// first: while reading is the bottleneck, watchers that are ahead wait, those behind reach them, and from then
// on one pass serves them all. Generations take turns, so neither arrivals nor slow clients starve a watcher.
type Generation uint64

// Live is the Generation of watchers that keep up. Their loads have their own workers, in FIFO order, and are not paced.
const Live Generation = 0

// Density separates generations, so that a watcher with few events does not wait for a pass that reads many values.
type Density uint64

// A Generation's remainder modulo densityCount is its Density.
const (
	Sparse Density = iota
	Dense
	densityCount
)

// A generation accepts watchers until the loader has served as many revisions as passesPerGeneration passes over its backlog.
const passesPerGeneration = 2

// generationCounter assigns the generations of one Density.
type generationCounter struct {
	mutex           sync.Mutex
	generationCount uint64
	// The counts are of revisions: the longest backlog in the newest generation, and what was served since it began.
	backlogCount, servedCount mvcc.Revision
}

// JoinGeneration returns the Generation of a watcher that begins to catch up on backlogCount revisions.
func (r *Reader) JoinGeneration(density Density, backlogCount mvcc.Revision) Generation {
	c := &r.generationCounters[density]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.servedCount >= passesPerGeneration*c.backlogCount {
		c.generationCount++
		c.backlogCount, c.servedCount = 0, 0
	}
	c.backlogCount = max(c.backlogCount, backlogCount)
	return Generation(c.generationCount*uint64(densityCount) + uint64(density))
}

func (r *Reader) recordServedRevisions(generation Generation, count mvcc.Revision) {
	if generation != Live {
		c := &r.generationCounters[Density(generation)%densityCount]
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.servedCount += count
	}
}
