package mvcc

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/wait"
)

const (
	// minSparseStepCount steps over reclaimed rows add about 8 ms to a walk.
	minSparseStepCount = 64 << 10
	// minReportedStepCount steps cost about as much as the creation of a few iterators.
	minReportedStepCount = 256
	stepTime             = 100 * time.Nanosecond
	// minSparseCompactionInterval limits the flushes that these compactions cause.
	minSparseCompactionInterval = time.Second
	// A step over a longer key counts once for each keyBytesPerStep.
	keyBytesPerStep = 256
	// maxStepsPerCall is what a call of an iterator takes internally without reclaimed rows.
	maxStepsPerCall = 2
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

// reportIfSparse adds up the steps that walks have wasted, and requests a compaction of the rows of the walk with which they reach
// minSparseStepCount. So a range is chosen in proportion to its cost. The request replaces an earlier one, which later walks repeat.
func (e *engine) reportIfSparse(iterator *pebble.Iterator, lowerBound, upperBound []byte) {
	rows := iterator.Stats().InternalStats
	stepCount := countExcessSteps(iterator) * max(1, int(rows.KeyBytes/max(rows.PointCount, 1)/keyBytesPerStep))
	if stepCount < minReportedStepCount || e.wastedStepCount.Add(int64(stepCount)) < minSparseStepCount {
		return
	}
	e.wastedStepCount.Store(0)
	if isDescending := iterator.Stats().ReverseSeekCount[pebble.InterfaceCall] > 0; iterator.Valid() && isDescending {
		lowerBound = bytes.Clone(iterator.Key())
	} else if iterator.Valid() {
		upperBound = bytes.Clone(iterator.Key())
	}
	e.sparseRange.Store(&sparseRange{start: lowerBound, end: upperBound})
	e.sparseSignal.Notify()
}

// compactSparseRange serves the latest request. The next one needs as many wasted steps as this one took time, because
// further writes or physical compaction can make a range sparse again at once. So compactions at most double the cost of walks.
func (e *engine) compactSparseRange(ctx context.Context) error {
	requested, startTime := e.sparseRange.Load(), time.Now()
	if requested == nil {
		return nil
	}
	if err := e.index.CompactRange(ctx, requested.start, requested.end); err != nil {
		return err
	}
	duration := time.Since(startTime)
	e.wastedStepCount.Store(-int64(duration / stepTime))
	e.sparseRange.Store(nil)
	return wait.SleepFor(ctx, min(max(duration, minSparseCompactionInterval), e.options.CopyDelay))
}
