package watch

import "levee.example/levee/internal/mvcc"

// One prefetch covers at most maxPrefetchEventCount events, with maxPrefetchKeyBytes of keys and one more key.
const (
	maxPrefetchEventCount = 1024
	maxPrefetchKeyBytes   = 64 << 10
)

// prefetchPreviousValues starts the disk reads for b, a full batch of a live watcher, and for
// the events that follow it through last. Previous values are scattered on disk, and a watcher
// that waits for a busy disk once per batch falls behind the writes.
func (s *stream) prefetchPreviousValues(w *watcher, b *batch, last mvcc.Sequence) error {
	if !w.includesPrevious || !b.isFull || b.isCatchUp || b.next.Revision <= w.loadEndRevision ||
		s.hub.valueLoader.findMissingValue(w, b.events) == nil {
		return nil
	}
	if err := s.moveToReader(readPrevious); err != nil {
		return err
	}
	var versions []mvcc.Version
	var keys []byte
	// It is only advice, and the reads that follow report any error.
	result, _ := s.hub.events.visitEvents(w, b.events[0].Version.Sequence, last, func(event *mvcc.Event) bool {
		if len(versions) == maxPrefetchEventCount || len(keys) >= maxPrefetchKeyBytes {
			return false
		}
		if hasPreviousValue(event) && event.Version.Sequence.Revision >= w.loadEndRevision {
			previous := event.Previous
			keys = append(keys, previous.Key...)
			previous.Key = keys[len(keys)-len(previous.Key):]
			versions = append(versions, previous)
		}
		return true
	})
	w.loadEndRevision = max(w.loadEndRevision, result.next.Revision)
	_ = s.hub.options.Store.PrefetchValues(s.hub.values.dropCachedVersions(versions))
	return nil
}
