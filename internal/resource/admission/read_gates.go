package admission

import (
	"cmp"
	"fmt"
	"runtime"

	"levee.example/levee/internal/resource/fairqueue"
)

// readLevel selects one of the gates for reads. The size of a read is unknown when it arrives. So a read
// of ranges passes one gate for each order of magnitude that its work reaches, and waits only for reads of its own size.
type readLevel int

const (
	pointLevel readLevel = iota
	shortRangeLevel
	lastRangeLevel = shortRangeLevel + 4
	// A response in several pieces is sent in sendLevel, unless it needs a slot for lists.
	sendLevel      = lastRangeLevel + 1
	shortListLevel = sendLevel + 1
	longListLevel  = shortListLevel + 1
	// valueCompareLevel is narrow, because each of its reads keeps versions while it waits for a worker.
	valueCompareLevel = longListLevel + 1
	readLevelCount    = valueCompareLevel + 1
)

const (
	// ShortReadRowCount is the work after which a read continues as bulk work. A row is the cost of visiting a short key.
	ShortReadRowCount = 4096
	// levelFactor is the ratio between the work of consecutive levels.
	levelFactor = 8
	// Several responses for each worker keep the threads busy while they wait for their clients. Long lists also share their blocks.
	sendsPerWorker     = 4
	longListsPerWorker = 16
	minReadWindow      = 2
	// maxTimeoutUse is the part of their timeouts above which started reads are too many.
	maxTimeoutUse = 0.125
)

func (l readLevel) String() string {
	if l >= shortRangeLevel && l <= lastRangeLevel {
		return fmt.Sprint("range_read_", int(l))
	}
	return map[readLevel]string{
		pointLevel: "point_read", sendLevel: "send", shortListLevel: "short_list", longListLevel: "long_list", valueCompareLevel: "value_compare",
	}[l]
}

// getBulkLevel returns the level of a read that has exceeded ShortReadRowCount.
func getBulkLevel(rowCount int) readLevel {
	level := shortRangeLevel + 1
	for limit := ShortReadRowCount * levelFactor; rowCount >= limit && level < lastRangeLevel; limit *= levelFactor {
		level++
	}
	return level
}

// readGates has gates for each priority, because a read keeps its part of a window while it works at its own priority.
type readGates map[fairqueue.Priority]*[readLevelCount]*Gate

func newReadGates(workerCount, pointReadWorkerCount, rangeReadWorkerCount int64) readGates {
	maxWindows := map[readLevel]int64{
		pointLevel: pointReadWorkerCount, shortRangeLevel: rangeReadWorkerCount, valueCompareLevel: minReadWindow,
		sendLevel: sendsPerWorker * workerCount, shortListLevel: sendsPerWorker * workerCount, longListLevel: longListsPerWorker * workerCount,
	}
	gates := readGates{}
	for priority := fairqueue.Low; priority <= fairqueue.High; priority++ {
		gates[priority] = &[readLevelCount]*Gate{}
		for level := range readLevelCount {
			maxWindow := max(cmp.Or(maxWindows[level], workerCount), minReadWindow)
			gates[priority][level] = NewGate(GateOptions{Window: maxWindow, ResizeWindow: func(window int64, round Round) (int64, bool) {
				return min(resizeReadWindow(window, round, level > shortRangeLevel), maxWindow), false
			}})
		}
	}
	return gates
}

// resizeReadWindow lets fewer reads advance together while their deadlines are near. Short reads keep
// their window until they are late, because they need it to overlap their disk reads.
func resizeReadWindow(window int64, round Round, isBulk bool) int64 {
	usedWindow := min(window, round.PeakCost)
	switch {
	case round.IsMostlyLate():
		return max(usedWindow/2, minReadWindow)
	case isBulk && round.MeanTimeoutUse > maxTimeoutUse:
		return min(window, max(int64(float64(usedWindow)*maxTimeoutUse/round.MeanTimeoutUse), int64(runtime.GOMAXPROCS(0))))
	}
	return window + 1 + window/8
}
