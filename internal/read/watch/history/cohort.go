package history

import (
	"sync"

	"levee.example/levee/internal/storage/mvcc"
)

// Cohort is a set of watchers that began to catch up at about the same time. Its lowest sequence is served
// first: while reading is the bottleneck, watchers that are ahead wait, those behind reach them, and from then
// on one pass serves them all. Cohorts take turns, so neither arrivals nor slow clients starve a watcher.
type Cohort uint64

// Live is the Cohort of watchers that keep up. Their loads have their own workers, in FIFO order, and are not paced.
const Live Cohort = 0

// Density separates cohorts, so that a watcher with few events does not wait for a pass that reads many values.
type Density uint64

// A Cohort's remainder modulo densityCount is its Density.
const (
	Sparse Density = iota
	Dense
	densityCount
)

// A cohort accepts watchers until the loader has served as many revisions as passesPerCohort passes over its backlog.
const passesPerCohort = 2

// cohortCounter assigns the cohorts of one Density.
type cohortCounter struct {
	mutex       sync.Mutex
	cohortCount uint64
	// The counts are of revisions: the longest backlog in the newest cohort, and what was served since it began.
	backlogCount, servedCount mvcc.Revision
}

// JoinCohort returns the Cohort of a watcher that begins to catch up on backlogCount revisions.
func (r *Reader) JoinCohort(density Density, backlogCount mvcc.Revision) Cohort {
	c := &r.cohortCounters[density]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.servedCount >= passesPerCohort*c.backlogCount {
		c.cohortCount++
		c.backlogCount, c.servedCount = 0, 0
	}
	c.backlogCount = max(c.backlogCount, backlogCount)
	return Cohort(c.cohortCount*uint64(densityCount) + uint64(density))
}

func (r *Reader) recordServedRevisions(cohort Cohort, count mvcc.Revision) {
	if cohort != Live {
		c := &r.cohortCounters[Density(cohort)%densityCount]
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.servedCount += count
	}
}
