package consensus

import (
	"sync"
	"time"
)

// delayLifetime is how long an idle member still reports its last delay.
const delayLifetime = 100 * time.Millisecond

// ApplyLoad describes the work of this member's StateMachine.
type ApplyLoad struct {
	// Delay is how long it has recently needed for all entries that were ready at one instant.
	Delay time.Duration
	// BusyTime is the total duration of its calls.
	BusyTime time.Duration
}

// applyMeter measures an ApplyLoad.
type applyMeter struct {
	mutex sync.Mutex
	// The running measurement of the delay began at delayStartTime, and ends with throughIndex. That is zero without one.
	throughIndex   uint64
	delayStartTime time.Time
	// callStartTime is zero between two calls. The last one has ended at callEndTime.
	callStartTime, callEndTime time.Time
	// finished lacks the running call and the running measurement.
	finished ApplyLoad
}

func (m *applyMeter) recordStart(throughIndex uint64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callStartTime = now; now.Sub(m.callEndTime) > delayLifetime {
		m.throughIndex, m.finished.Delay = 0, 0
	}
	if m.throughIndex == 0 {
		m.throughIndex, m.delayStartTime = throughIndex, now
	}
}

func (m *applyMeter) recordEnd(appliedIndex uint64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finished.BusyTime += now.Sub(m.callStartTime)
	if m.callStartTime, m.callEndTime = (time.Time{}), now; appliedIndex >= m.throughIndex {
		m.throughIndex, m.finished.Delay = 0, now.Sub(m.delayStartTime)
	}
}

func (m *applyMeter) getLoad(now time.Time) ApplyLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	load := m.finished
	if !m.callStartTime.IsZero() {
		load.BusyTime += now.Sub(m.callStartTime)
	} else if now.Sub(m.callEndTime) > delayLifetime {
		return ApplyLoad{BusyTime: load.BusyTime}
	}
	if m.throughIndex != 0 {
		load.Delay = max(load.Delay, now.Sub(m.delayStartTime))
	}
	return load
}

// GetApplyLoad does not wait for the Core.
func (n *Node) GetApplyLoad() ApplyLoad { return n.applyMeter.getLoad(time.Now()) }
