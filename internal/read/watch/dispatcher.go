package watch

import (
	"errors"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	dispatchRetryInterval = time.Second
	// The dispatcher encodes the events of whole revisions while it is at most this many revisions behind.
	maxEncodedBacklogCount = 16 << 10
)

// dispatcher is the state of the goroutine that tails the store.
type dispatcher struct {
	*Hub
	coalescer
	matcher matcher
	// matchDuration is how long the last match held Hub.mutex.
	matchDuration time.Duration
}

func (h *Hub) runDispatcher() {
	d := dispatcher{Hub: h}
	for {
		var err error
		published := h.getPublishedRevision()
		if len(d.readyStreams) == 0 {
			err = h.options.Store.WaitForRevision(h.ctx, published+1)
		}
		startTime := time.Now()
		d.updateLoad(startTime, h.options.Scheduler.IsLimiting)
		if err == nil {
			err = d.dispatchEvents()
		}
		if h.ctx.Err() != nil {
			return
		}
		if err != nil {
			h.options.Logger.Error("reading events for watchers failed", "published_revision", h.getPublishedRevision(), "error", err)
			h.abortStreamsIf(err, func(*Stream) bool { return true })
			_ = wait.SleepFor(h.ctx, dispatchRetryInterval) // The next iteration checks ctx.
			continue
		}
		d.revisionCount += int(h.getPublishedRevision() - published)
		stepInterval := d.wakeDueStreams(startTime, (*Stream).wakeSender)
		d.yieldMutex()
		time.Sleep(stepInterval - time.Since(startTime))
	}
}

// dispatchEvents publishes the store's current revision, in steps of at most one block.
func (d *dispatcher) dispatchEvents() error {
	current, _ := d.options.Store.GetRevisions()
	for d.getPublishedRevision() < current && d.ctx.Err() == nil {
		if d.skipIfUnwatched(current) {
			return nil
		}
		if d.skipLargeDeletion() {
			continue
		}
		events, err := d.history.ExtendTail(current)
		switch _, compacted := d.options.Store.GetRevisions(); {
		case err == nil:
			d.matchEvents(events)
			// The log has the newest values in memory, so reading them here costs less than waking a loader.
			if end := d.history.GetTailEnd(); end.SubRevision == 0 && current-end.Revision < maxEncodedBacklogCount {
				d.history.EncodeTailEvents(d.matcher.matched.getIndexes(), d.matcher.previousMatched.getIndexes())
			}
			d.mutex.Lock()
			d.publishLocked()
			d.mutex.Unlock()
		case errors.Is(err, mvcc.ErrCompacted) && compacted > d.history.GetTailEnd().Revision:
			d.skipCompacted(compacted)
		default:
			return err
		}
		// Streams must read a long backlog while it is still in the cache.
		if d.getPublishedRevision() < current {
			d.wakeDueStreams(time.Now(), (*Stream).wakeSender)
		}
	}
	return nil
}

// skipIfUnwatched publishes revision without reading its events, if there is no watcher.
func (d *dispatcher) skipIfUnwatched(revision mvcc.Revision) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.index.isEmpty() {
		return false
	}
	d.history.RestartTail(mvcc.Sequence{Revision: revision + 1})
	d.publishedRevision.Store(int64(revision))
	return true
}

// skipCompacted passes history that no longer exists, as after a snapshot
// installation. Any watcher may have missed an event, so every cursor gets the
// whole gap, and its sender reports the compaction.
func (d *dispatcher) skipCompacted(compacted mvcc.Revision) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	first := d.history.GetTailEnd()
	d.index.visitAll(func(group *watcherGroup) { d.extendCursorsLocked(group, first, mvcc.AtRevision(compacted-1)) })
	d.history.RestartTail(mvcc.Sequence{Revision: compacted})
	d.publishLocked()
}

// matchEvents extends the cursors of the watchers of events.
func (d *dispatcher) matchEvents(events []mvcc.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	startTime := time.Now()
	d.matcher.matchGroups(&d.index, events, func(group *watcherGroup, span eventSpan) {
		d.deliveryCount += int(span.eventCount) * len(group.watchers)
		d.extendCursorsLocked(group, events[span.firstIndex].Version.Sequence, events[span.lastIndex].Version.Sequence)
	})
	d.matchDuration = time.Since(startTime)
}

// yieldMutex pauses after a long match. Creating or canceling a watch would otherwise get Hub.mutex once for each step.
func (d *dispatcher) yieldMutex() {
	if d.matchDuration > maxStepInterval {
		time.Sleep(min(d.matchDuration, maxWakeupInterval))
	}
	d.matchDuration = 0
}

func (d *dispatcher) extendCursorsLocked(group *watcherGroup, first, last mvcc.Sequence) {
	group.isPreviousBehind = true
	for _, w := range group.watchers {
		if w.extendCursor(first, last) {
			d.addReadyStream(w.stream)
		}
		if w.filter.IncludesPrevious && group.isPreviousBehind {
			group.isPreviousBehind = w.isInFirstCatchUp()
		}
	}
}

// publishLocked publishes the last revision that is completely in the cache.
func (d *dispatcher) publishLocked() {
	revision := d.history.GetTailEnd().Revision - 1
	if revision == d.getPublishedRevision() {
		return
	}
	d.publishedRevision.Store(int64(revision))
	for s := range d.subscribers {
		s.wakeSender()
		delete(d.subscribers, s)
	}
}
