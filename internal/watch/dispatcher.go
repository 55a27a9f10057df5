package watch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/mvcc"
)

const (
	// Above busyRevisionsPerSecond, the dispatcher runs once per coalescingInterval,
	// so that one wakeup and one write of a stream carry several events.
	busyRevisionsPerSecond = 4000
	coalescingInterval     = 4 * time.Millisecond
	rateWindow             = 50 * time.Millisecond
	dispatchRetryInterval  = time.Second
)

// dispatcher is the state of the goroutine that tails the store.
type dispatcher struct {
	*Hub
	// The slices are empty between steps, and kept for their capacity.
	matchedGroups []*watcherGroup
	readyStreams  []*stream
}

func (h *Hub) runDispatcher() {
	d := dispatcher{Hub: h}
	windowTime, windowRevision, isBusy := time.Now(), h.getPublishedRevision(), false
	for {
		err := h.options.Store.WaitForRevision(h.ctx, h.getPublishedRevision()+1)
		startTime := time.Now()
		if err == nil {
			err = d.dispatchEvents()
		}
		if h.ctx.Err() != nil {
			return
		}
		if err != nil {
			h.options.Logger.Error("reading events for watchers failed", "published_revision", h.getPublishedRevision(), "error", err)
			h.failStreams(fmt.Errorf("%w: %w", ErrAborted, err))
			sleep(h.ctx, dispatchRetryInterval)
			continue
		}
		if elapsed := startTime.Sub(windowTime); elapsed >= rateWindow {
			isBusy = float64(h.getPublishedRevision()-windowRevision) > busyRevisionsPerSecond*elapsed.Seconds()
			windowTime, windowRevision = startTime, h.getPublishedRevision()
		}
		if isBusy {
			time.Sleep(coalescingInterval - time.Since(startTime))
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// dispatchEvents publishes the store's current revision, in steps of at most one block.
func (d *dispatcher) dispatchEvents() error {
	current, _ := d.options.Store.GetRevisions()
	for d.getPublishedRevision() < current && d.ctx.Err() == nil {
		if d.skipIfUnwatched(current) {
			return nil
		}
		events, err := d.events.extendRing(current)
		switch _, compacted := d.options.Store.GetRevisions(); {
		case err == nil:
			d.matchEvents(events)
		case errors.Is(err, mvcc.ErrCompacted) && compacted > d.events.getRingEnd().Revision:
			d.skipCompacted(compacted)
		default:
			return err
		}
		for _, s := range d.readyStreams {
			s.wakeup.notify()
		}
		clear(d.readyStreams)
		d.readyStreams = d.readyStreams[:0]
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
	d.events.restartRing(mvcc.Sequence{Revision: revision + 1})
	d.publishedRevision.Store(int64(revision))
	return true
}

// skipCompacted passes history that no longer exists, as after a snapshot
// installation. Any watcher may have missed an event, so every cursor gets the
// whole gap, and its sender reports the compaction.
func (d *dispatcher) skipCompacted(compacted mvcc.Revision) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	first := d.events.getRingEnd()
	d.index.visitAll(func(group *watcherGroup) { d.extendCursorsLocked(group, first, mvcc.AtRevision(compacted-1)) })
	d.events.restartRing(mvcc.Sequence{Revision: compacted})
	d.publishLocked()
}

// matchEvents extends the cursors of the watchers of events. The work per event
// follows the number of distinct matching ranges, not the number of watchers.
func (d *dispatcher) matchEvents(events []mvcc.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for i := range events {
		version := &events[i].Version
		d.index.visitMatches(version.Key, func(group *watcherGroup) {
			if group.matchCount == 0 {
				group.firstMatchIndex = uint16(i)
				d.matchedGroups = append(d.matchedGroups, group)
			}
			group.matchCount++
			group.lastMatchIndex = uint16(i)
		})
	}
	for _, group := range d.matchedGroups {
		group.matchCount = 0
		d.extendCursorsLocked(group, events[group.firstMatchIndex].Version.Sequence, events[group.lastMatchIndex].Version.Sequence)
	}
	clear(d.matchedGroups)
	d.matchedGroups = d.matchedGroups[:0]
	d.publishLocked()
}

func (d *dispatcher) extendCursorsLocked(group *watcherGroup, first, last mvcc.Sequence) {
	for _, w := range group.watchers {
		if w.extendCursor(first, last) {
			d.readyStreams = append(d.readyStreams, w.stream)
		}
	}
}

// publishLocked publishes the last revision that is completely in the ring.
func (d *dispatcher) publishLocked() {
	revision := d.events.getRingEnd().Revision - 1
	if revision == d.getPublishedRevision() {
		return
	}
	d.publishedRevision.Store(int64(revision))
	for s := range d.subscribers {
		d.readyStreams = append(d.readyStreams, s)
		delete(d.subscribers, s)
	}
}
