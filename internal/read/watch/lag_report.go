package watch

import (
	"maps"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

// VisitLags visits each stream that has a backlog, with the range of its watcher that is furthest
// behind, and the number of published revisions that this watcher has not passed.
func (h *Hub) VisitLags(visit func(transport Transport, keys mvcc.KeyRange, lagRevisions int64)) {
	h.mutex.Lock()
	streams := slices.Collect(maps.Keys(h.streams))
	h.mutex.Unlock()
	for _, s := range streams {
		if w, revision := s.findOldestWatcher(0); w != nil {
			visit(s.transport, w.group.keyRange, int64(max(0, h.getPublishedRevision()+1-revision)))
		}
	}
}
