package history

import (
	"context"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

// ValueSelection tells which values of its events a Load reads.
type ValueSelection uint8

const (
	// AllValues are what ReadEvents needs.
	AllValues ValueSelection = iota
	// CacheableValues are what ReadRevisions needs: all but those of an oversized block.
	CacheableValues
	// NoValues suffices for MeasureEvents.
	NoValues
)

// Requester is a stream. The reads that its load causes wait in the scheduler as those of its client, and of the tenant in its context.
type Requester interface {
	Context() context.Context
	GetClientID() budget.ClientID
}

// Load is a request to cache the first block in which its Query has an event.
type Load struct {
	// When the load is done, From has advanced over events that the query does not select.
	Query
	Cohort Cohort
	// Requester may be nil.
	Requester Requester
	// OnDone is called once, unless the load is canceled. It must not block.
	// The block stays cached, and a worker stays occupied, until Release is called.
	OnDone func()
	// Err is mvcc.ErrCompacted, another error of the store, or nil.
	Err    error
	Values ValueSelection

	isCanceled atomic.Bool
	releases   *sync.WaitGroup
}

// Release follows OnDone.
func (l *Load) Release() { l.releases.Done() }

func (l *Load) identifyRequester() (fairqueue.Tenant, budget.ClientID) {
	if l.Requester == nil {
		return fairqueue.Tenant{}, admission.NoClient
	}
	return fairqueue.GetTenant(l.Requester.Context()), l.Requester.GetClientID()
}

// StartLoad takes over load until its OnDone is called. Its Query must not be empty.
func (r *Reader) StartLoad(load *Load) {
	entry := queueEntry{load, load.From, load.Last.Revision, load.Cohort, computeRangeHash(load.Keys)}
	if load.Cohort == Live {
		r.liveLoader.queue.addEntries(entry)
	} else {
		r.getCatchUpLoaders(load).addEntries(r, entry)
	}
}

// CancelLoad lets the loader drop load. Its OnDone may still be called.
func (r *Reader) CancelLoad(load *Load) {
	if load.isCanceled.Store(true); load.Cohort == Live {
		r.liveLoader.queue.recordCancellation()
	} else {
		// The queue of ranges is short, and drops a canceled load when it selects one.
		r.getCatchUpLoaders(load).pass.queue.recordCancellation()
	}
}

// VisitBatches calls visit with every event of query, in the batches of ReadEvents. It waits for the loads that they need.
func (r *Reader) VisitBatches(ctx context.Context, query Query, limitBytes int, visit func(*Batch) error) (err error) {
	var batch Batch
	for needsLoad := false; !query.IsEmpty() && err == nil; batch.Release() {
		var load *Load
		if err = ctx.Err(); err == nil && needsLoad {
			done := make(chan struct{})
			load = &Load{Query: query, Cohort: Live, Values: AllValues, OnDone: func() { close(done) }}
			r.StartLoad(load)
			<-done
			query.From, err = load.From, load.Err
		}
		if err == nil {
			r.ReadEvents(&batch, query, limitBytes)
			query.From, needsLoad = batch.Next, batch.Stop == StopAtMiss
		}
		if batch.Stop == StopAtCompacted {
			err = mvcc.ErrCompacted
		} else if batch.EventCount > 0 {
			err = visit(&batch)
		}
		if load != nil {
			batch.Release() // The next oversized block must be able to replace this one.
			load.Release()
		}
	}
	return err
}
