package history

import (
	"context"

	"levee.example/levee/internal/read/watch/history/sealed"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// Up to maxRangeWorkerCount workers of each priority build range blocks.
	maxRangeWorkerCount = 8
	// A segment has the size of the smallest cache divided by segmentSizeDivisor, within these bounds: about 1/128 of the budget.
	segmentSizeDivisor               = 2.5
	minSegmentBytes, maxSegmentBytes = 8 << 10, 16 << 20
	// A segment is read once for each selection, and the store once for all. From maxRangeLoadCount waiting loads on, the store costs less.
	maxRangeLoadCount = 1024
)

// completeSealedOptions returns options.Sealed with the fields that follow from the others.
func completeSealedOptions(options Options) sealed.Options {
	completed := options.Sealed
	completed.Store, completed.Registerer, completed.MaxOmittedPreviousBytes = options.Store, options.Registerer, maxRetainedValueBytes
	completed.SegmentBytes = min(max(int(float64(options.Cache.GetFloorBytes())/segmentSizeDivisor), minSegmentBytes), maxSegmentBytes)
	completed.RunStep = func(ctx context.Context, step func() error) error {
		return options.Scheduler.RunStep(ctx, admission.WatchCatchUp, admission.NoClient, step)
	}
	return completed
}

// catchUpLoaders serve the catch-up of one priority. A load moves between them, as the segments cover its position or not.
type catchUpLoaders struct {
	// pass reads the store, once for all its loads. ranges reads the sealed segments.
	pass, ranges loader
}

func (r *Reader) getCatchUpLoaders(load *Load) *catchUpLoaders {
	tenant, _ := load.identifyRequester()
	return &r.catchUpLoaders[tenant.Priority-fairqueue.Low]
}

// addEntries gives each of entries to the loader that suits its position.
func (c *catchUpLoaders) addEntries(r *Reader, entries ...queueEntry) {
	waitingCount := len(entries) + c.pass.queue.getLength() + c.ranges.queue.getLength()
	if r.sealed == nil || waitingCount > maxRangeLoadCount {
		c.pass.queue.addEntries(entries...)
		return
	}
	passCount := 0
	for index, entry := range entries {
		// A pass reads the log, so it finds the previous values that the table has lost in the page cache.
		allowsDense := waitingCount == 1 && (!entry.load.IncludesPrevious || !r.previousValues.catchUp.hasOverflowed.Load())
		// A revision that needs several blocks is read from the store.
		if s, _ := r.findExtent(&entry.load.Query, entry.from.Revision, allowsDense); s == nil || entry.load.Values != CacheableValues {
			entries[index], entries[passCount] = entries[passCount], entries[index]
			passCount++
		}
	}
	c.pass.queue.addEntries(entries[:passCount]...)
	c.ranges.queue.addEntries(entries[passCount:]...)
}

// runRangeWorker serves the loads of one selection at a time, until ctx ends. The order of the
// queue keeps concurrent catch-ups near each other, so that they find the segments in the page cache.
func (l *loader) runRangeWorker() {
	w := worker{loader: l, encoder: encoder{previousValues: l.previousValues}}
	for {
		selected, err := w.waitForEntries(func(selected, other *queueEntry) bool {
			return other.load.Keys == selected.load.Keys && other.load.getRangeSelection() == selected.load.getRangeSelection()
		})
		if err != nil {
			return
		}
		w.serveRange(selected)
		clear(w.entries)
		w.entries = w.entries[:0]
	}
}

// serveRange builds the range block at the position of selected, for all of w.entries that wait in it.
func (w *worker) serveRange(selected queueEntry) {
	r, query := w.reader, selected.load.Query
	query.From = selected.from
	var b *block
	err := w.runStep(func() (err error) {
		b, err = r.pinOrReadRangeBlock(&w.encoder, &query)
		return err
	})
	first, end := selected.from, selected.from.GetSuccessor()
	if b != nil {
		first, end = b.first, b.end
	}
	w.entries = w.queue.returnEntries(w.entries, first, end)
	if b == nil || err != nil {
		// The pass reports an error if it meets it too.
		w.siblings.pass.queue.addEntries(w.entries...)
		return
	}
	r.recordServedRevisions(selected.cohort, (end.Revision-selected.from.Revision)/mvcc.Revision(1+w.queue.getLength()))
	doneCount := advanceEntries(b, w.entries)
	w.finishLoads(getLoads(w.entries[:doneCount]), nil)
	w.siblings.addEntries(r, w.entries[doneCount:]...)
	// The next block is read while the watchers send one that takes several responses.
	if query.From = end; b.fullSizeBytes > 2*rangeTargetBytes && !query.IsEmpty() && w.queue.getLength() == 0 {
		_ = w.runStep(func() error {
			next, err := r.pinOrReadRangeBlock(&w.encoder, &query)
			next.releaseRangeBlock()
			return err // The next load meets it again.
		})
	}
	w.releases.Wait()
	b.releaseRangeBlock()
}

// releaseRangeBlock takes a result of pinOrReadRangeBlock. A block without an event is not in the cache.
func (b *block) releaseRangeBlock() {
	switch {
	case b == nil:
	case len(b.events) == 0:
		b.recycle()
	default:
		b.unpin()
	}
}

// RecordWatchers is called periodically while there is a watcher. Only then is new history sealed.
func (r *Reader) RecordWatchers() {
	if r.sealed != nil {
		r.sealed.RecordWatchers()
	}
}

// RequestSegments seals the history from revision on, in the background.
func (r *Reader) RequestSegments(revision mvcc.Revision) {
	if r.sealed != nil {
		r.sealed.RequestSegments(revision)
	}
}

// CountWatcher follows the addition or the removal of a watcher, for which delta is 1 or -1.
func (r *Reader) CountWatcher(keys mvcc.KeyRange, filter Filter, delta int) {
	if r.sealed != nil && filter.IncludesPrevious && !filter.OmitsPuts {
		r.sealed.CountPreviousWatcher(keys, delta)
	}
}
