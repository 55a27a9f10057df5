package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

// loader serves the loads of one class. A worker reads the block of the load with the lowest
// Priority, and serves every load that waits for that block. A load without an event in it moves
// on to the next block, without waking its watcher.
type loader struct {
	reader *Reader
	// runStep runs each read of the store.
	runStep func(step func() error) error
	wakeup  wait.Signal
	// loadedRevisionCount is the sum of the revisions of the blocks that were served.
	loadedRevisionCount atomic.Int64
	// selectionMutex is held from the selection of a load until its block's extent
	// is known, so that two workers do not read the same events.
	selectionMutex sync.Mutex

	// mutex protects the fields below.
	mutex sync.Mutex
	// loads wait for a worker, and have no order.
	loads         []*Load
	enqueuedCount uint64
}

func (l *loader) initialize(reader *Reader, runStep func(step func() error) error) {
	l.reader, l.runStep, l.wakeup = reader, runStep, wait.NewSignal()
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
func (l *loader) runWorker(ctx context.Context) {
	var e encoder
	for ctx.Err() == nil {
		b, loads := l.takeLoads(ctx)
		if b == nil {
			finishLoads(loads)
			continue
		}
		done, unmatched := l.serveLoads(&e, b, loads)
		finishLoads(done)
		b.unpin()
		// The watchers of done have usually started their next loads by now, so all continue together.
		finishLoads(l.requeueLoads(unmatched))
	}
}

// finishLoads waits until loads are released. A worker could otherwise replace the whole cache before their watchers have read.
func finishLoads(loads []*Load) {
	var releases sync.WaitGroup
	releases.Add(len(loads))
	for _, load := range loads {
		load.releases = &releases
		load.OnDone()
	}
	releases.Wait()
}

// takeLoads waits for a load. It returns the next block to serve, pinned, and removes the
// loads that wait for it. If the block cannot be read, it is nil, and the loads have the error.
func (l *loader) takeLoads(ctx context.Context) (*block, []*Load) {
	l.selectionMutex.Lock()
	defer l.selectionMutex.Unlock()
	sequence, exists := l.selectSequence()
	for ; !exists; sequence, exists = l.selectSequence() {
		select {
		case <-l.wakeup:
		case <-ctx.Done():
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
	l.loadedRevisionCount.Add(int64(extent.end.Revision - sequence.Revision))
	return b, l.removeLoads(extent.containsSequence)
}

func (l *loader) selectSequence() (_ mvcc.Sequence, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.loads) == 0 {
		l.loads = nil
		return mvcc.Sequence{}, false
	}
	return slices.MinFunc(l.loads, func(a, b *Load) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.ordinal, b.ordinal))
	}).From, true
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

// serveLoads encodes the events of b that loads select, and separates the loads that must continue in the next block.
func (l *loader) serveLoads(e *encoder, b *block, loads []*Load) (done, unmatched []*Load) {
	err := l.runStep(func() error {
		b.loadMutex.Lock()
		defer b.loadMutex.Unlock()
		loads = slices.DeleteFunc(loads, func(load *Load) bool {
			isDone := selectMissingParts(e, b, load)
			if !isDone {
				unmatched = append(unmatched, load)
			}
			return !isDone
		})
		return e.encodeSelectedParts(l.reader, b, true)
	})
	for _, load := range loads {
		load.Err = err
	}
	return loads, unmatched
}

// selectMissingParts advances load to its first event in b, and selects the parts that it lacks.
// It returns false if the load must continue in the next block.
func selectMissingParts(e *encoder, b *block, load *Load) (isDone bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	load.From, isDone = b.visitEventsLocked(&load.Query, func(int) bool { return false })
	if isDone && !load.OmitsValues {
		b.visitEventsLocked(&load.Query, func(index int) bool {
			for kind, p := range b.getEncodedEventLocked(index, &load.Filter).parts {
				if p.state == partUnallocated || p.state == partAllocated {
					e.selectPart(getPartIndex(index, kind))
				}
			}
			return true
		})
	}
	return isDone || load.IsEmpty()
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
