package watch

import "levee.example/levee/internal/storage/mvcc"

// skipLargeDeletion publishes the next revision without reading its events, if the store knows the ranges of their keys.
// The watchers of those ranges load the events, and the others need not wait for them.
func (d *dispatcher) skipLargeDeletion() bool {
	first := d.history.GetTailEnd()
	deleted, isKnown := d.options.Store.FindDeletedRange(first.Revision)
	if !isKnown {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.index.visitAll(func(group *watcherGroup) {
		if deleted.Overlaps(group.keyRange) {
			d.extendCursorsLocked(group, first, mvcc.AtRevision(first.Revision))
		}
	})
	d.history.RestartTail(mvcc.Sequence{Revision: first.Revision + 1})
	d.publishLocked()
	return true
}

// isUnrelatedDeletion reports whether revision is known to have no event in keyRange.
func (h *Hub) isUnrelatedDeletion(revision mvcc.Revision, keyRange mvcc.KeyRange) bool {
	deleted, isKnown := h.options.Store.FindDeletedRange(revision)
	return isKnown && !deleted.Overlaps(keyRange)
}
