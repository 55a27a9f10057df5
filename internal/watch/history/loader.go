package history

import (
	"context"
	"errors"
	"slices"
	"sync"

	"levee.example/levee/internal/admission"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

// loader serves the loads of one class. A worker reads the block of the first load in the order of
// compareLoadsLocked, and serves every load that waits for that block. A load without an event in it moves
// on to the next block, without waking its watcher.
type loader struct {
	ctx       context.Context
	reader    *Reader
	scheduler Scheduler
	class     admission.Class
	wakeup    wait.Signal
	// selectionMutex is held from the selection of a load until its block's extent
	// is known, so that two workers do not read the same events.
	selectionMutex sync.Mutex
	// servedGeneration is that of the last selected load. selectionMutex protects it.
	servedGeneration Generation

	// mutex protects the fields below.
	mutex sync.Mutex
	// loads wait for a worker, and have no order.
	loads         []*Load
	enqueuedCount uint64
}

func (l *loader) runStep(step func() error) error {
	return l.scheduler.RunStep(l.ctx, l.class, admission.NoClient, step)
}

func (l *loader) enqueueLocked(load *Load) {
	l.enqueuedCount++
	load.queueIndex, load.ordinal = int32(len(l.loads)), l.enqueuedCount
	l.loads = append(l.loads, load)
	l.wakeup.Notify()
}

func (l *loader) dequeueLocked(load *Load) {
	lastIndex := len(l.loads) - 1
	l.loads[load.queueIndex] = l.loads[lastIndex]
	l.loads[lastIndex].queueIndex = load.queueIndex
	l.loads, load.queueIndex = slices.Delete(l.loads, lastIndex, lastIndex+1), -1
}

// runWorker serves loads until ctx ends.
func (l *loader) runWorker() {
	var e encoder
	for l.ctx.Err() == nil {
		l.serveNextBlock(&e)
	}
}

func (l *loader) serveNextBlock(e *encoder) {
	var releases sync.WaitGroup
	b, loads := l.takeLoads()
	if b != nil {
		done, unmatched := l.serveLoads(e, b, loads)
		finishLoads(done, &releases)
		if l.class == admission.WatchCatchUp {
			l.readAhead(e, b, done)
		}
		// A worker that did not wait could replace the whole cache before the watchers have read.
		releases.Wait()
		b.unpin()
		// The watchers of done have usually started their next loads by now, so all continue together.
		loads = l.requeueLoads(unmatched)
	}
	finishLoads(loads, &releases)
}

func finishLoads(loads []*Load, releases *sync.WaitGroup) {
	releases.Add(len(loads))
	for _, load := range loads {
		load.releases = releases
		load.OnDone()
	}
}

// readAhead caches the block after b for the watchers of loads, while they send b. While reading
// is the bottleneck, the loader therefore stays with them. It leaves any error to their next loads.
func (l *loader) readAhead(e *encoder, b *block, loads []*Load) {
	b.mutex.RLock()
	first := b.end
	b.mutex.RUnlock()
	if !slices.ContainsFunc(loads, func(load *Load) bool { return load.Last.Compare(first) >= 0 }) {
		return
	}
	next, err := l.pinOrReadBlock(first)
	if err != nil {
		return
	}
	defer next.unpin()
	_ = l.encodeParts(e, next, func() {
		for _, load := range loads {
			selectMissingParts(e, next, load)
		}
	})
}

// takeLoads waits for a load. It returns the next block to serve, pinned, and removes the
// loads that wait for it. If the block cannot be read, it is nil, and the loads have the error.
func (l *loader) takeLoads() (*block, []*Load) {
	l.selectionMutex.Lock()
	defer l.selectionMutex.Unlock()
	sequence, exists := l.selectSequence()
	for ; !exists; sequence, exists = l.selectSequence() {
		select {
		case <-l.wakeup:
		case <-l.ctx.Done():
			return nil, nil
		}
	}
	b, err := l.pinOrReadBlock(sequence)
	if err != nil {
		loads := l.removeLoads(func(from mvcc.Sequence) bool {
			return from == sequence || from.Revision <= sequence.Revision && errors.Is(err, mvcc.ErrCompacted)
		})
		for _, load := range loads {
			load.Err = err
		}
		return nil, loads
	}
	b.mutex.RLock()
	extent := b.blockMetadata
	b.mutex.RUnlock()
	l.reader.recordServedRevisions(l.servedGeneration, extent.end.Revision-sequence.Revision)
	return b, l.removeLoads(extent.containsSequence)
}

func (l *loader) selectSequence() (_ mvcc.Sequence, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.loads) == 0 {
		l.loads = nil
		return mvcc.Sequence{}, false
	}
	selected := slices.MinFunc(l.loads, l.compareLoadsLocked)
	l.servedGeneration = selected.Generation
	return selected.From, true
}

func (l *loader) removeLoads(isSelected func(from mvcc.Sequence) bool) (removed []*Load) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, load := range slices.Backward(l.loads) {
		if isSelected(load.From) {
			l.dequeueLocked(load)
			removed = append(removed, load)
		}
	}
	return removed
}

func (l *loader) pinOrReadBlock(sequence mvcc.Sequence) (*block, error) {
	r := l.reader
	b, gapEnd := r.cache.pinBlock(sequence)
	if b != nil {
		return b, nil
	}
	err := l.runStep(func() error {
		empty := newBlock(sequence)
		metadata, err := empty.readEvents(r.store, gapEnd, r.blockLimitBytes)
		if err == nil {
			r.loadedEvents.Add(float64(len(metadata.events)))
			b = r.cache.insertBlock(empty, metadata)
		}
		return err
	})
	return b, err
}

// serveLoads advances each of loads to its first event in b, and encodes the events that
// they select. It separates those without one, which must continue in the next block.
func (l *loader) serveLoads(e *encoder, b *block, loads []*Load) (done, unmatched []*Load) {
	err := l.encodeParts(e, b, func() {
		loads = slices.DeleteFunc(loads, func(load *Load) bool {
			var isMatched bool
			b.mutex.RLock()
			load.From, isMatched = b.visitEventsLocked(&load.Query, func(int) bool { return false })
			b.mutex.RUnlock()
			if !isMatched && !load.IsEmpty() {
				unmatched = append(unmatched, load)
				return true
			}
			selectMissingParts(e, b, load)
			return false
		})
	})
	for _, load := range loads {
		load.Err = err
	}
	return loads, unmatched
}

// encodeParts encodes the parts of b that selectParts selects in e.
func (l *loader) encodeParts(e *encoder, b *block, selectParts func()) error {
	return l.runStep(func() error {
		b.loadMutex.Lock()
		defer b.loadMutex.Unlock()
		selectParts()
		return e.encodeSelectedParts(l.reader, b, true)
	})
}

func selectMissingParts(e *encoder, b *block, load *Load) {
	if load.OmitsValues {
		return
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	b.visitEventsLocked(&load.Query, func(index int) bool {
		for kind, p := range b.getEncodedEventLocked(index, &load.Filter).parts {
			if p.state == partUnallocated || p.state == partAllocated {
				e.selectPart(getPartIndex(index, kind))
			}
		}
		return true
	})
}

// requeueLoads makes loads wait again, and returns those that were canceled instead.
func (l *loader) requeueLoads(loads []*Load) (canceled []*Load) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, load := range loads {
		if load.isCanceled {
			canceled = append(canceled, load)
		} else {
			l.enqueueLocked(load)
		}
	}
	return canceled
}
