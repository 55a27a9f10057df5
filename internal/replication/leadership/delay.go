package leadership

import "slices"

// unboundedTicks exceeds every measured duration. The sum of two does not overflow.
const unboundedTicks = 1 << 40

// Delay bounds the duration of an operation that may still be running. A leader is judged by
// MinTicks and a successor by MaxTicks, so only a completed measurement can justify a transfer.
type Delay struct{ MinTicks, MaxTicks int64 }

func newUnboundedDelay() Delay { return Delay{MinTicks: unboundedTicks, MaxTicks: unboundedTicks} }

func (d Delay) isBounded() bool { return d.MaxTicks < unboundedTicks }

// addDelays returns the delay of two consecutive operations.
func addDelays(a, b Delay) Delay {
	return Delay{MinTicks: min(a.MinTicks+b.MinTicks, unboundedTicks), MaxTicks: min(a.MaxTicks+b.MaxTicks, unboundedTicks)}
}

// getLongerDelay returns the delay of two concurrent operations.
func getLongerDelay(a, b Delay) Delay {
	return Delay{MinTicks: max(a.MinTicks, b.MinTicks), MaxTicks: max(a.MaxTicks, b.MaxTicks)}
}

// getQuorumDelay returns the delay until a majority of concurrent operations has completed. delays must not be empty.
func getQuorumDelay(delays []Delay) Delay {
	minTicks, maxTicks := make([]int64, len(delays)), make([]int64, len(delays))
	for i, delay := range delays {
		minTicks[i], maxTicks[i] = delay.MinTicks, delay.MaxTicks
	}
	slices.Sort(minTicks)
	slices.Sort(maxTicks)
	return Delay{MinTicks: minTicks[len(delays)/2], MaxTicks: maxTicks[len(delays)/2]}
}

// expiringMaximum is the largest value that has not expired, of the two that it keeps.
type expiringMaximum struct {
	// runnerUp is the largest value that was added after largest.
	largest, runnerUp expiringValue
}

type expiringValue struct{ ticks, expiresAt int64 }

func (v expiringValue) getTicks(now int64) int64 {
	if now >= v.expiresAt {
		return 0
	}
	return v.ticks
}

func (m *expiringMaximum) addValue(now, ticks, lifetimeTicks int64) {
	if now >= m.largest.expiresAt {
		*m = expiringMaximum{largest: m.runnerUp}
	}
	switch value := (expiringValue{ticks: ticks, expiresAt: now + lifetimeTicks}); {
	case ticks >= m.getTicks(now):
		*m = expiringMaximum{largest: value}
	case ticks >= m.runnerUp.getTicks(now):
		m.runnerUp = value
	}
}

func (m *expiringMaximum) getTicks(now int64) int64 {
	return max(m.largest.getTicks(now), m.runnerUp.getTicks(now))
}

// delayMeter measures a repeated operation, of which at most one runs at a time.
type delayMeter struct {
	isRunning                        bool
	startedAt, finishedAt, lastTicks int64
	recent                           expiringMaximum
}

func (m *delayMeter) startOperation(now int64) { m.isRunning, m.startedAt = true, now }

// finishOperation records a duration, which counts for at least lifetimeTicks.
func (m *delayMeter) finishOperation(now, durationTicks, lifetimeTicks int64) {
	m.isRunning, m.finishedAt, m.lastTicks = false, now, durationTicks
	m.recent.addValue(now, durationTicks, lifetimeTicks)
}

func (m *delayMeter) getRunningTicks(now int64) int64 {
	if !m.isRunning {
		return 0
	}
	return max(now-m.startedAt, 0)
}

// getDelay has no upper bound once the running operation has exceeded overdueTicks and twice the previous duration.
func (m *delayMeter) getDelay(now, overdueTicks int64) Delay {
	runningTicks := m.getRunningTicks(now)
	ticks := max(runningTicks, m.lastTicks, m.recent.getTicks(now))
	if runningTicks > max(overdueTicks, 2*m.lastTicks) {
		return Delay{MinTicks: ticks, MaxTicks: unboundedTicks}
	}
	return Delay{MinTicks: ticks, MaxTicks: ticks}
}
