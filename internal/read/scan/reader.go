package scan

import (
	"bytes"
	"context"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// The work of a step is measured in rows: one is the cost of visiting a short key of the index.
const (
	// shortReadRowCount is the work after which a response continues as bulk work.
	shortReadRowCount = admission.ShortReadRowCount
	// stepRowCount is the work of one bulk step.
	stepRowCount = 16384
	// seekRowCount is the cost of positioning an iterator.
	seekRowCount = 16
	// bytesPerRow of a key or a value cost one more row.
	bytesPerRow = 256
)

func getRowCost(key []byte) int { return 1 + len(key)/bytesPerRow }

// A reader reads the store for one response. Every access happens in a step, which runs on a
// worker, so iterators, pinned index blocks and batches exist once per worker and not per request.
type reader struct {
	scanner *Scanner
	ctx     context.Context
	client  budget.ClientID
	// renewPin is nil unless the read points are protected from compaction.
	renewPin func()
	// listedRevision is zero for a pinned response. isRunning reports membership in activeLists.running.
	listedRevision mvcc.Revision
	isRunning      bool
	// hasRange is true once the response has a query of more than one key. isCached predicts that none needs the disk.
	hasRange, isCached bool
	// ticket admits the steps of a read that may be refused. totalRowCount is their work.
	ticket        admission.ReadTicket
	totalRowCount int
	// rowCount is the work so far, including keys that were not live. The current step ends at rowLimit.
	rowCount, rowLimit int
	state              stateAccount
	// batch belongs to the worker that the reader holds, and is nil between steps.
	batch *versionBatch
}

// runSteps calls step on a worker until it reports the end. step must not wait. batch is empty.
// Inside a step, it runs on that step's worker.
func (r *reader) runSteps(step func(batch *versionBatch) (isDone bool, err error)) (err error) {
	for isDone := false; !isDone && err == nil; {
		if r.batch != nil {
			isDone, err = step(r.batch)
			r.batch.clearVersions()
		} else {
			isDone, err = r.runStep(step)
		}
	}
	return err
}

func (r *reader) runStep(step func(*versionBatch) (bool, error)) (isDone bool, err error) {
	runWithBatch := func() (err error) {
		r.batch = r.scanner.batches.Get().(*versionBatch)
		isDone, err = step(r.batch)
		r.batch.clearVersions()
		r.scanner.batches.Put(r.batch)
		r.batch = nil
		return err
	}
	class, startRowCount := admission.GetShortReadClass(r.hasRange), r.rowCount
	switch r.rowLimit = shortReadRowCount; {
	case r.rowCount >= shortReadRowCount:
		if err := r.ctx.Err(); err != nil {
			return false, err
		}
		r.reportProgress()
		class, r.rowLimit = admission.List, r.rowCount+stepRowCount
	case r.isCached && !r.hasRange:
		class = admission.CachedRead
	}
	if err := r.ticket.WaitForStep(class, r.totalRowCount); err != nil {
		return false, err
	}
	err = r.scanner.scheduler.RunStep(r.ctx, class, r.client, runWithBatch)
	r.totalRowCount += r.rowCount - startRowCount
	return isDone, err
}

func (r *reader) reportProgress() {
	r.markRunning()
	if r.renewPin != nil {
		r.renewPin()
	}
}

// A walk is the part of a key range that is not yet visited.
type walk struct {
	remaining  mvcc.KeyRange
	point      mvcc.Sequence
	isReversed bool
	// minModRevision, if not zero, lets the walk omit the versions below it.
	minModRevision mvcc.Revision
}

// resumeAt removes the keys before key, in the order of the walk. It retains neither key nor a part of it.
func (w *walk) resumeAt(key []byte) {
	if w.isReversed {
		w.remaining.End = mvcc.GetSuccessorKey(key)
	} else {
		w.remaining.Start = bytes.Clone(key)
	}
}

// advanceWalk calls visit in order until the range or the current step ends, or visit returns false.
// It reports whether the walk is over.
func (r *reader) advanceWalk(w *walk, visit func(*mvcc.Version) bool) (isDone bool, err error) {
	if w.remaining.IsEmpty() {
		return true, nil
	}
	maxKeyCount := max(r.rowLimit-r.rowCount, 1)
	r.rowCount += seekRowCount
	if w.remaining.IsSingleKey() {
		version, isFound, err := r.scanner.store.GetVersion(w.remaining.Start, w.point)
		if isFound && err == nil {
			visit(&version)
		}
		return true, err
	}
	if table := r.scanner.changes.findTableForWalk(w); table != nil {
		return r.advanceInChangeTable(table, w, visit)
	}
	visitVersions, bound := r.scanner.store.VisitVersionsInStep, &w.remaining.Start
	if w.isReversed {
		visitVersions, bound = r.scanner.store.VisitVersionsDescendingInStep, &w.remaining.End
	}
	isDone, visitedCount := true, 0
	keyCount, nextBound, err := visitVersions(w.remaining, w.point, maxKeyCount, func(version *mvcc.Version) bool {
		if r.rowCount >= r.rowLimit && visitedCount > 0 {
			w.resumeAt(version.Key)
			isDone = false
			return false
		}
		visitedCount++
		r.rowCount += getRowCost(version.Key)
		return visit(version)
	})
	r.rowCount += keyCount - visitedCount
	if nextBound != nil {
		*bound, isDone = nextBound, false
	}
	if isDone || err != nil {
		return true, err
	}
	return false, r.state.reserveKey(len(*bound))
}

// walkRange calls visit for the versions of keyRange at point, in key order, until it returns false.
func (r *reader) walkRange(keyRange mvcc.KeyRange, point mvcc.Sequence, visit func(*mvcc.Version) bool) error {
	w := walk{remaining: keyRange, point: point}
	if keyRange.IsEmpty() {
		return nil
	}
	return r.runSteps(func(*versionBatch) (bool, error) { return r.advanceWalk(&w, visit) })
}

// walkCachedKeys is like walkRange for as much of the start of keyRange as the
// block cache holds, at a fraction of the cost. It returns the rest of keyRange,
// and whether visit stopped the walk.
func (r *reader) walkCachedKeys(keyRange mvcc.KeyRange, point mvcc.Sequence, visit func(key []byte, pairSizeBytes int) bool) (remaining mvcc.KeyRange, isStopped bool) {
	for !keyRange.IsEmpty() {
		cached := r.scanner.cache.findBlockOrPlan(keyRange.Start, point)
		if cached == nil {
			break
		}
		pointIndex, _ := cached.findPoint(point)
		for index, end := cached.findEntries(keyRange); index < end; index++ {
			if cached.entries[index].isLiveAt(pointIndex) && !visit(cached.getKey(index), cached.getOffset(index+1)-cached.getOffset(index)) {
				return keyRange, true
			}
		}
		if cached.keyRange.End == nil {
			return mvcc.KeyRange{Start: keyRange.Start, End: keyRange.Start}, false
		}
		keyRange.Start = cached.keyRange.End
	}
	return keyRange, false
}

// walkEvents visits the events of the revisions [first, last], until visit returns false. It may omit those outside keyRange.
func (r *reader) walkEvents(keyRange mvcc.KeyRange, first, last mvcc.Revision, visit func(*mvcc.Event) bool) error {
	next := mvcc.Sequence{Revision: first}
	return r.runSteps(func(*versionBatch) (bool, error) {
		isDone := true
		err := r.scanner.store.VisitEvents(next, last, func(event *mvcc.Event) bool {
			sequence := event.Version.Sequence
			if r.rowCount >= r.rowLimit {
				next, isDone = sequence, false
				return false
			}
			r.rowCount += getRowCost(event.Version.Key)
			// Most revisions have no second event.
			if sequence.SubRevision == 1 {
				if deleted, isKnown := r.scanner.store.FindDeletedRange(sequence.Revision); isKnown && !deleted.Overlaps(keyRange) {
					next, isDone = mvcc.Sequence{Revision: sequence.Revision + 1}, sequence.Revision == last
					return false
				}
			}
			return visit(event)
		})
		return isDone, err
	})
}
