package mvcc

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// The durations of this file are in ticks of the maintenance loops. journal/copy-lag.md has the measurements.
const (
	maxCopyLagTicks = 30
	// copyLagSampleCount also covers the events that await the copier's next pass.
	copyLagSampleCount = 2 * maxCopyLagTicks
	// Each tick of lag must spare the copier this fraction of the logged bytes.
	minSavedFractionPerTick = 1.0 / 60
	// overwriteDecayPerTick lets the lag follow a change of the workload within about one pass.
	overwriteDecayPerTick = 0.9
	// maxScannedLogValuesPerTick random reads of the log are a tenth of the operations of a slow disk.
	// Above that, the copier does not lag for maxCopyLagTicks.
	maxScannedLogValuesPerTick = 300
	// The values that wait may take this fraction of the disk's working space once they are copied.
	copyLagSpaceDivisor = 8
)

// copyPosition is a point in the history, with indexState.loggedBytes as of that point.
type copyPosition struct {
	lastEvent   Sequence
	loggedBytes int64
}

func (s *indexState) getCopyPosition() copyPosition { return copyPosition{s.lastEvent, s.loggedBytes} }

// overwriteHistogram holds the sizes of superseded values by their age in ticks, and the size of all values.
type overwriteHistogram struct {
	supersededBytes [maxCopyLagTicks + 1]float64
	loggedBytes     float64
}

// addEvent takes the age of the superseded version from samples, which has the position at each recent tick.
func (h *overwriteHistogram) addEvent(event *storedEvent, sizeBytes, supersededBytes int64, samples []copyPosition) {
	findTick := func(sequence Sequence) int {
		return sort.Search(len(samples), func(tick int) bool { return samples[tick].lastEvent.Compare(sequence) >= 0 })
	}
	if h.loggedBytes += float64(sizeBytes); supersededBytes > 0 {
		if tick := findTick(event.superseded); tick > 0 {
			if age := findTick(event.Version.Sequence) - tick; age <= maxCopyLagTicks {
				h.supersededBytes[age] += float64(supersededBytes)
			}
		}
	}
}

// addScaled replaces h with factor*h + other.
func (h *overwriteHistogram) addScaled(factor float64, other *overwriteHistogram) {
	h.loggedBytes = factor*h.loggedBytes + other.loggedBytes
	for age := range h.supersededBytes {
		h.supersededBytes[age] = factor*h.supersededBytes[age] + other.supersededBytes[age]
	}
}

// chooseLag returns the lag of at most maxTicks whose savings exceed its cost by the most.
func (h *overwriteHistogram) chooseLag(maxTicks int) (lagTicks int) {
	var gain, bestGain float64
	for age := 1; age <= maxTicks; age++ {
		if gain += h.supersededBytes[age] - minSavedFractionPerTick*h.loggedBytes; gain > bestGain {
			lagTicks, bestGain = age, gain
		}
	}
	return lagTicks
}

// copyLag keeps the copier behind the Writer for as long as many values are superseded meanwhile, as heartbeats are.
// Those are then never copied, merged or collected. Lists pay for that with random reads of the log, so they end the lag.
type copyLag struct {
	// limit is the position up to which values are due, or nil if all are.
	limit atomic.Pointer[copyPosition]
	// excusedBytes is the part of the copier's backlog that the lag has caused. Back-pressure ignores it.
	excusedBytes atomic.Int64
	// isPassDue asks for a pass of the copier before the next periodic one.
	isPassDue atomic.Bool
	// scannedLogValueCount counts the values that scans have read from the log since the last tick.
	scannedLogValueCount atomic.Int64

	// mutex protects the fields below. It is a leaf in the lock order.
	mutex sync.Mutex
	// samples is replaced at each tick, and never modified.
	samples        []copyPosition
	histogram      overwriteHistogram
	suspendedTicks int
}

func (l *copyLag) getSamples() []copyPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.samples
}

func (l *copyLag) addOverwrites(histogram *overwriteHistogram) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.histogram.addScaled(1, histogram)
}

// advanceTick chooses the lag, within which at most maxWaitingBytes are logged. copiedBytes is that of the copier's position.
func (l *copyLag) advanceTick(published *indexState, copiedBytes, maxWaitingBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(slices.Clone(l.samples[max(0, len(l.samples)-copyLagSampleCount):]), published.getCopyPosition())
	l.histogram.addScaled(overwriteDecayPerTick, &overwriteHistogram{})
	if l.suspendedTicks = max(l.suspendedTicks-1, 0); l.scannedLogValueCount.Swap(0) > maxScannedLogValuesPerTick {
		if l.suspendedTicks = maxCopyLagTicks; l.limit.Load() != nil {
			l.isPassDue.Store(true)
		}
	}
	getSample := func(age int) *copyPosition { return &l.samples[len(l.samples)-1-age] }
	maxTicks := 0
	for l.suspendedTicks == 0 && maxTicks < min(maxCopyLagTicks, len(l.samples)-1) && published.loggedBytes-getSample(maxTicks+1).loggedBytes < maxWaitingBytes {
		maxTicks++
	}
	lagTicks := l.histogram.chooseLag(maxTicks)
	// Physical compaction cannot pass the copier.
	for lagTicks > 0 && getSample(lagTicks).lastEvent.Revision < published.compactedRevision {
		lagTicks--
	}
	limit := getSample(lagTicks)
	l.excusedBytes.Store(max(published.loggedBytes-limit.loggedBytes, min(l.excusedBytes.Load(), published.loggedBytes-copiedBytes)))
	if lagTicks == 0 {
		limit = nil
	}
	l.limit.Store(limit)
}

func (e *engine) updateCopyLag() {
	var maxWaitingBytes int64
	if e.canLookAhead() {
		maxWaitingBytes = min(2*e.getPressureBacklogBytes(), e.options.Disk.GetWorkingSpaceBytes()/copyLagSpaceDivisor)
	}
	if e.lag.advanceTick(&e.published.Load().indexState, e.copied.Load().loggedBytes, maxWaitingBytes); e.lag.isPassDue.Load() || e.isCopyBatchFull() {
		e.copySignal.Notify()
	}
}

// getDuePosition returns the position of state, or the limit of the lag if that is earlier.
func (e *engine) getDuePosition(state *indexState) copyPosition {
	if limit := e.lag.limit.Load(); limit != nil && limit.lastEvent.Compare(state.lastEvent) < 0 {
		return *limit
	}
	return state.getCopyPosition()
}
