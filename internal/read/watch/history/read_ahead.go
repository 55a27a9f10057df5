package history

import (
	"slices"
	"sync"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/fairqueue"
)

const (
	// The values of up to maxReadAheadCount blocks are read in parallel. One pass reads at most 1/readAheadShareDivisor of the cache ahead.
	maxReadAheadCount     = 4
	readAheadShareDivisor = 6
	// maxUpcomingLoadCount bounds the searches of a block that is read ahead.
	maxUpcomingLoadCount = 1024
)

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// copyUpcomingLoads returns the queries of w.entries, which stay valid after their loads are done.
func (w *worker) copyUpcomingLoads() []*Load {
	if w.class != admission.WatchCatchUp {
		return nil
	}
	copies, loads := make([]Load, min(len(w.entries), maxUpcomingLoadCount)), make([]*Load, 0, min(len(w.entries), maxUpcomingLoadCount))
	for index := range copies {
		copies[index].Query, copies[index].Values = w.entries[index].load.Query, w.entries[index].load.Values
		loads = append(loads, &copies[index])
	}
	return loads
}

// readAhead caches the blocks after b for loads, while their watchers send b. The worker reads the metadata, on which
// the start of each further block depends, and other goroutines read the values. It leaves any error to the next loads.
func (w *worker) readAhead(b *block, loads []*Load) {
	_, first := b.getExtent()
	for range min(max(w.reader.cache.getLimitBytes()/int64(readAheadShareDivisor*max(w.reader.blockLimitBytes, 1)), 1), maxReadAheadCount) {
		if !slices.ContainsFunc(loads, func(load *Load) bool { return load.Last.Compare(first) >= 0 }) {
			return
		}
		next, err := w.pinOrReadBlock(first)
		if err != nil {
			return
		}
		_, first = next.getExtent()
		if w.reader.isOversized(next) || next.readAheadCohort.Swap(uint64(w.cohort)) == uint64(w.cohort) {
			next.unpin()
		} else {
			w.startEncoding(next, loads)
		}
	}
}

// startEncoding waits for a slot, and starts a goroutine that encodes the parts of loads and unpins b.
func (w *worker) startEncoding(b *block, loads []*Load) {
	r, ctx, client := w.reader, fairqueue.AttachTenant(w.ctx, w.tenant), w.client
	w.readAheadSlots <- struct{}{}
	r.workers.Go(func() {
		_ = w.scheduler.RunStep(ctx, w.class, client, func() error {
			e := encoderPool.Get().(*encoder)
			defer encoderPool.Put(e)
			e.previousValues = w.previousValues
			defer func() { e.previousValues = nil }()
			return r.encodeParts(e, b, loads)
		})
		b.unpin()
		<-w.readAheadSlots
	})
}
