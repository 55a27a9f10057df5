package watch

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

// One prefetch covers at most maxPrefetchEventCount events, with maxPrefetchKeyBytes of keys and one more key.
const (
	maxPrefetchEventCount = 256
	maxPrefetchKeyBytes   = 64 << 10
)

// prefetchPreviousValues starts the disk reads for b, a batch of w, and for the
// events that follow it through last. Previous values are scattered on disk, so a
// watcher that catches up would otherwise wait for the disk once per batch. A
// watcher that finds b's values cached follows another one, and does nothing.
func (s *stream) prefetchPreviousValues(w *watcher, b *batch, last mvcc.Sequence) {
	values, first := s.hub.values, b.events[0].Version.Sequence
	if !w.includesPrevious || !b.isHistorical || b.next.Compare(last) > 0 || first.Revision < w.prefetchEndRevision ||
		!slices.ContainsFunc(b.events, func(event mvcc.Event) bool { return values.lacksPreviousValue(&event) }) {
		return
	}
	prefetch := func() error {
		var events []mvcc.Event
		var keys []byte
		result, err := s.hub.events.visitEvents(w, first, last, func(event *mvcc.Event) bool {
			if len(events) == maxPrefetchEventCount || len(keys) >= maxPrefetchKeyBytes {
				return false
			}
			events, keys = appendEvent(events, keys, event)
			return true
		})
		if err != nil {
			return err
		}
		w.prefetchEndRevision = result.next.Revision
		var versions []mvcc.Version
		for i := range events {
			if values.lacksPreviousValue(&events[i]) {
				versions = append(versions, events[i].Previous)
			}
		}
		return values.store.PrefetchValues(versions)
	}
	// The deep calls must not grow the stack of the long-lived sender.
	var group errgroup.Group
	group.Go(func() error { return values.pacer.Run(s.ctx, budget.WorkWatchCatchUp, prefetch) })
	// It is only advice, and the read that follows reports any error.
	_ = group.Wait()
}

func (c *valueCache) lacksPreviousValue(event *mvcc.Event) bool {
	if !event.HasPrevious {
		return false
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.findEntryLocked(event.Previous.Sequence) == nil
}
