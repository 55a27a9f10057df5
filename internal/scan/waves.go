package scan

import (
	"context"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/scan/sharing"
	"levee.example/levee/internal/wait"
)

var waveMode = sharing.Knob("WAVES", 0)

const (
	waveSampleInterval = 10 * time.Millisecond
	// The next wave starts when this many more samples have found spare capacity than have not.
	waveIdleSampleCount = 20
)

// waves holds a long list back until it overlaps a running one, or is the oldest while capacity is idle.
type waves struct {
	mutex            sync.Mutex
	running, waiting []*mvcc.KeyRange
}

func (w *waves) joinWave(ctx context.Context, keyRange *mvcc.KeyRange, hasSpareCapacity func() bool) error {
	w.mutex.Lock()
	w.waiting = append(w.waiting, keyRange)
	w.mutex.Unlock()
	for idleCount := 0; ; {
		isStarted, isOldest := w.tryStart(keyRange, idleCount >= waveIdleSampleCount)
		if isStarted {
			return nil
		}
		if err := wait.SleepFor(ctx, waveSampleInterval); err != nil {
			return err
		}
		if isOldest && hasSpareCapacity() {
			idleCount++
		} else {
			idleCount = max(idleCount-1, 0)
		}
	}
}

func (w *waves) tryStart(keyRange *mvcc.KeyRange, isIdle bool) (isStarted, isOldest bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isOldest = w.waiting[0] == keyRange
	isStarted = isOldest && (isIdle || len(w.running) == 0) || slices.ContainsFunc(w.running, func(other *mvcc.KeyRange) bool {
		return other.Contains(keyRange.Start) || keyRange.Contains(other.Start)
	})
	if isStarted {
		w.running, w.waiting = append(w.running, keyRange), removeRange(w.waiting, keyRange)
	}
	return isStarted, isOldest
}

func (w *waves) leaveWave(keyRange *mvcc.KeyRange) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.running, w.waiting = removeRange(w.running, keyRange), removeRange(w.waiting, keyRange)
}

func removeRange(ranges []*mvcc.KeyRange, removed *mvcc.KeyRange) []*mvcc.KeyRange {
	return slices.DeleteFunc(ranges, func(other *mvcc.KeyRange) bool { return other == removed })
}
