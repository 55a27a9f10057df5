package watch

import (
	"context"
	"errors"
	"sync"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

const (
	// A backlog is dense if a batch of it is full, or has denseEventCount events.
	denseEventCount = 16
	// One load covers at most maxLoadEventCount events, and maxLoadBytes of values.
	maxLoadEventCount = 512
	maxLoadBytes      = 1 << 20
)

// errValuesRequested means that the valueLoader will wake the watcher's stream.
var errValuesRequested = errors.New("values were requested")

// valueRequest asks for the values of a watcher's events from sequence through last.
type valueRequest struct {
	loadRequest
	last mvcc.Sequence
	// missing identifies a value that the watcher lacks. Any load that caches it answers the request.
	missing mvcc.Sequence
}

// valueLoader fills the valueCache ahead of the watchers that have a long, dense
// backlog. Like the loader of events, it prefers the lowest sequence: while the
// disk or the CPU limits it, watchers that are ahead wait, and those behind join
// them. It never decides what is delivered, because a sender reads any value that
// it still lacks afterwards.
type valueLoader struct {
	events *eventCache
	values *valueCache
	wakeup wait.Signal

	// mutex protects requests and requestCount. It precedes valueCache.mutex in the lock order.
	mutex        sync.Mutex
	requests     map[*watcher]valueRequest
	requestCount uint64

	// The loader's goroutine owns these buffers.
	loadEvents                  []mvcc.Event
	keys, buffer                []byte
	versions                    []mvcc.Version
	currentSlots, previousSlots []valueSlot
}

func newValueLoader(events *eventCache, values *valueCache, bufferBytes int64) *valueLoader {
	return &valueLoader{
		events: events, values: values, wakeup: wait.NewSignal(),
		requests: map[*watcher]valueRequest{}, buffer: make([]byte, bufferBytes),
	}
}

// requestMissingValues returns errValuesRequested if b, a batch of w, is a part of a
// dense backlog through last and lacks a value. No event is requested twice for one
// watcher, so a client that is too slow for the cache at most doubles its reads.
func (l *valueLoader) requestMissingValues(w *watcher, b *batch, last mvcc.Sequence) error {
	if isDense := b.isFull || len(b.events) >= denseEventCount; !b.isCatchUp || !isDense || b.next.Revision <= w.loadEndRevision {
		return nil
	}
	missing := l.findMissingValue(w, b.events)
	if missing == nil {
		return nil
	}
	w.loadEndRevision = b.next.Revision
	w.awaitsValues.Store(true)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestCount++
	l.requests[w] = valueRequest{loadRequest{sequence: b.events[0].Version.Sequence, ordinal: l.requestCount}, last, missing.Sequence}
	l.wakeup.Notify()
	return errValuesRequested
}

func (l *valueLoader) findMissingValue(w *watcher, events []mvcc.Event) *mvcc.Version {
	l.values.mutex.RLock()
	defer l.values.mutex.RUnlock()
	for i := range events {
		if event := &events[i]; event.Version.Sequence.Revision >= w.loadEndRevision {
			for _, version := range l.selectMissingLocked(w, event) {
				if version != nil {
					return version
				}
			}
		}
	}
	return nil
}

// selectMissingLocked returns the current and the previous version of event, or nil
// for one that is cached or that w does not need. The caller holds valueCache.mutex.
func (l *valueLoader) selectMissingLocked(w *watcher, event *mvcc.Event) (missing [2]*mvcc.Version) {
	if !event.IsDelete && l.values.findEntryLocked(event.Version.Sequence) == nil {
		missing[0] = &event.Version
	}
	if w.includesPrevious && hasPreviousValue(event) && l.values.findEntryLocked(event.Previous.Sequence) == nil {
		missing[1] = &event.Previous
	}
	return missing
}

// cancelRequest forgets the request of w, if it has one.
func (l *valueLoader) cancelRequest(w *watcher) {
	if w.awaitsValues.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.requests, w)
	}
}

// run serves requests until ctx ends.
func (l *valueLoader) run(ctx context.Context) {
	for loadCount := 0; ctx.Err() == nil; {
		if l.serveRequest(ctx, loadCount) {
			loadCount++
			continue
		}
		select {
		case <-l.wakeup:
		case <-ctx.Done():
		}
	}
}

// serveRequest reports whether any request needed a load.
func (l *valueLoader) serveRequest(ctx context.Context, loadCount int) bool {
	w, request := l.selectRequest(loadCount)
	if w == nil {
		return false
	}
	w.loadEndRevision = max(w.loadEndRevision, l.loadValues(ctx, w, request))
	answerValueRequest(w)
	return true
}

func answerValueRequest(w *watcher) {
	w.awaitsValues.Store(false)
	w.stream.wakeSender()
}

// selectRequest answers the requests whose value is cached, and removes and returns one of the others.
func (l *valueLoader) selectRequest(loadCount int) (chosenWatcher *watcher, chosen valueRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values.mutex.RLock()
	defer l.values.mutex.RUnlock()
	for w, request := range l.requests {
		if l.values.findEntryLocked(request.missing) != nil {
			delete(l.requests, w)
			answerValueRequest(w)
		} else if request.isPreferredTo(chosen.loadRequest, loadCount) {
			chosenWatcher, chosen = w, request
		}
	}
	delete(l.requests, chosenWatcher)
	return chosenWatcher, chosen
}

// loadValues returns the first revision that the load did not cover completely.
// It ignores errors: the sender's own read of the same events reports them.
func (l *valueLoader) loadValues(ctx context.Context, w *watcher, request valueRequest) mvcc.Revision {
	l.loadEvents, l.keys = l.loadEvents[:0], l.keys[:0]
	sizeBytes := 0
	result, _ := l.events.visitEvents(w, request.sequence, request.last, func(event *mvcc.Event) bool {
		if sizeBytes += w.getEncodedSizeBytes(event); sizeBytes > len(l.buffer) || len(l.loadEvents) == maxLoadEventCount {
			return false
		}
		l.loadEvents, l.keys = appendEvent(l.loadEvents, l.keys, event)
		return true
	})
	if result.next.Compare(request.last) <= 0 {
		l.events.requestReadAhead(result.next)
	}
	l.assignSlots(w)
	_ = l.values.pacer.Run(ctx, budget.WorkWatchCatchUp, func() error { return l.values.store.PrefetchValues(l.versions) })
	// Current values go first, because they are often the previous values of later events.
	if l.values.fillSlots(ctx, l.currentSlots, readHistorical) == nil {
		_ = l.values.fillSlots(ctx, l.previousSlots, readHistorical)
	}
	return result.next.Revision
}

// assignSlots gives each missing value of loadEvents a part of buffer.
func (l *valueLoader) assignSlots(w *watcher) {
	l.values.mutex.RLock()
	defer l.values.mutex.RUnlock()
	l.versions, l.currentSlots, l.previousSlots = l.versions[:0], l.currentSlots[:0], l.previousSlots[:0]
	buffer := l.buffer
	for i := range l.loadEvents {
		for kind, version := range l.selectMissingLocked(w, &l.loadEvents[i]) {
			if version == nil {
				continue
			}
			slots, sizeBytes := [...]*[]valueSlot{&l.currentSlots, &l.previousSlots}[kind], version.GetEncodedSizeBytes(0)
			*slots, buffer = append(*slots, valueSlot{version: version, destination: buffer[:sizeBytes]}), buffer[sizeBytes:]
			l.versions = append(l.versions, *version)
		}
	}
}
