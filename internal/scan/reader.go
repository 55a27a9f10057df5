package scan

import (
	"context"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// unpacedRowCount is the number of index rows that a response reads before it becomes bulk work.
	unpacedRowCount = 4096
	// stepRowCount is the number of index rows in one step of bulk work.
	stepRowCount = 16384
)

// A reader reads the index for one response, in steps that hold nothing in between.
type reader struct {
	scanner *Scanner
	ctx     context.Context
	// renewPin is nil unless the read points are protected from compaction.
	renewPin func()
	// rowCount is the number of events and keys read so far, including keys that were not live.
	rowCount int
}

// runSteps calls step until it reports the end. step stops when rowCount reaches rowLimit.
func (r *reader) runSteps(step func(rowLimit int) (isDone bool, err error)) (err error) {
	isDone := false
	if r.rowCount < unpacedRowCount {
		isDone, err = step(unpacedRowCount)
	}
	for !isDone && err == nil {
		err = r.runPaced(func() (err error) {
			isDone, err = step(r.rowCount + stepRowCount)
			return err
		})
	}
	return err
}

func (r *reader) runPaced(step func() error) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.reportProgress()
	return r.scanner.pacer.Run(r.ctx, budget.WorkList, step)
}

func (r *reader) reportProgress() {
	if r.renewPin != nil {
		r.renewPin()
	}
}

// walkRange calls visit for the versions of keyRange at point, in key order, until it returns false.
func (r *reader) walkRange(keyRange mvcc.KeyRange, point mvcc.Sequence, visit func(*mvcc.Version) bool) error {
	if keyRange.IsEmpty() {
		return nil
	}
	if keyRange.IsSingleKey() {
		version, isFound, err := r.scanner.store.GetVersion(keyRange.Start, point)
		if isFound && err == nil {
			visit(&version)
		}
		return err
	}
	return r.runSteps(func(rowLimit int) (bool, error) {
		keyCount, nextKey, err := r.scanner.store.VisitVersionsInStep(keyRange, point, rowLimit-r.rowCount, visit)
		r.rowCount += keyCount
		keyRange.Start = nextKey
		return nextKey == nil, err
	})
}

// walkCachedKeys is like walkRange for as much of the start of keyRange as the
// block cache holds, at a fraction of the cost. It returns the rest of keyRange,
// and whether visit stopped the walk.
func (r *reader) walkCachedKeys(keyRange mvcc.KeyRange, point mvcc.Sequence, visit func(key []byte, pairSizeBytes int) bool) (remaining mvcc.KeyRange, isStopped bool) {
	for !keyRange.IsEmpty() {
		cached := r.scanner.cache.getCachedBlock(keyRange.Start, point)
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

// walkEvents calls visit for every event of the revisions in [first, last].
func (r *reader) walkEvents(first, last mvcc.Revision, visit func(*mvcc.Event)) error {
	next := mvcc.Sequence{Revision: first}
	return r.runSteps(func(rowLimit int) (bool, error) {
		isDone := true
		err := r.scanner.store.VisitEvents(next, last, func(event *mvcc.Event) bool {
			if r.rowCount == rowLimit {
				next, isDone = event.Version.Sequence, false
				return false
			}
			r.rowCount++
			visit(event)
			return true
		})
		return isDone, err
	})
}
