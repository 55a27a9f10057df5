package mvcc

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/wait"
)

const (
	// minSparseStepCount steps over reclaimed rows add about 8 ms to a walk.
	minSparseStepCount = 64 << 10
	// A step over a longer key counts once for each keyBytesPerStep.
	keyBytesPerStep = 256
	// maxStepsPerCall is what a call of an iterator takes internally without reclaimed rows.
	maxStepsPerCall = 4
)

// sparseRange is an interval of row keys that consists mostly of reclaimed rows. An iterator steps
// over those within one call, which nothing can pace or cancel, until Pebble compacts them. Pebble
// does that only after many further writes.
type sparseRange struct{ start, end []byte }

// countExcessSteps estimates the steps that iterator has made over reclaimed rows.
func countExcessSteps(iterator *pebble.Iterator) int {
	stats := iterator.Stats()
	countSteps := func(kind pebble.IteratorStatsKind) int {
		return stats.ForwardStepCount[kind] + stats.ReverseStepCount[kind]
	}
	return countSteps(pebble.InternalIterCall) - maxStepsPerCall*countSteps(pebble.InterfaceCall)
}

// reportIfSparse requests a compaction of the rows that iterator has walked, if they were sparse. It
// replaces an earlier request, which the next walk of that range repeats.
func (e *engine) reportIfSparse(iterator *pebble.Iterator, lowerBound, upperBound []byte) {
	rows := iterator.Stats().InternalStats
	stepWeight := max(1, int(rows.KeyBytes/max(rows.PointCount, 1)/keyBytesPerStep))
	if countExcessSteps(iterator)*stepWeight < minSparseStepCount {
		return
	}
	if isDescending := iterator.Stats().ReverseSeekCount[pebble.InterfaceCall] > 0; iterator.Valid() && isDescending {
		lowerBound = bytes.Clone(iterator.Key())
	} else if iterator.Valid() {
		upperBound = bytes.Clone(iterator.Key())
	}
	e.sparseRange.Store(&sparseRange{start: lowerBound, end: upperBound})
}

// compactSparseRange serves the latest request. It then pauses for CopyDelay, because a compaction
// flushes the memtable, and running physical compaction can make a range sparse again at once.
func (e *engine) compactSparseRange(ctx context.Context) error {
	requested := e.sparseRange.Load()
	if requested == nil {
		return nil
	}
	if err := e.index.CompactRange(ctx, requested.start, requested.end); err != nil {
		return err
	}
	e.sparseRange.Store(nil)
	return wait.SleepFor(ctx, e.options.CopyDelay)
}
