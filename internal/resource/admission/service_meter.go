package admission

import "time"

// Outcome is how a call that has passed a Gate ends.
type Outcome int

// The outcomes.
const (
	// Served means that the caller has received the result of the work.
	Served Outcome = iota
	// Late means that the work was done after its caller had left.
	Late
	// Unserved means that the work was not done, so its duration shows nothing.
	Unserved
)

// GetOutcome returns the outcome of a call that has ended with err.
func GetOutcome(err error) Outcome {
	if err != nil {
		return Unserved
	}
	return Served
}

// Round describes the calls that have ended in one passage of a Gate's window: until one ends that began after the previous round.
type Round struct {
	// PeakCost is the largest cost that was in progress.
	PeakCost int64
	// FinishedCost includes LateCost.
	FinishedCost, LateCost int64
	MeanLatency            time.Duration
	// MeanTimeoutUse is the mean of each call's latency, from its start, divided by its timeout.
	MeanTimeoutUse float64
}

// IsMostlyLate reports whether the callers' timeouts are shorter than the latency of a full window.
func (r Round) IsMostlyLate() bool { return 2*r.LateCost > r.FinishedCost }

const (
	// A rate is known after minRateDuration and minRateRoundCount. Older rounds lose half of their weight in each rateHalfLife.
	minRateDuration   = 100 * time.Millisecond
	minRateRoundCount = 2
	rateHalfLife      = 400 * time.Millisecond
)

// serviceMeter measures how long a started call takes, and how fast the queue of a Gate advances.
type serviceMeter struct {
	// latency follows the mean of each round. It at most doubles, because one stall says little about the next calls.
	latency time.Duration

	round           Round
	roundStartTime  time.Time
	callCount       int64
	totalLatency    time.Duration
	totalTimeoutUse float64
	// isBacklogged means that calls have waited since the start of the round.
	isBacklogged bool

	// The rate is backlogCost per backlogDuration. It counts only rounds in which the server was the limit.
	backlogCost       float64
	backlogDuration   time.Duration
	backlogRoundCount int
}

func (m *serviceMeter) recordStart(heldCost int64) {
	m.round.PeakCost = max(m.round.PeakCost, heldCost)
}

// recordEnd reports whether call ends the round. startRound must then follow.
func (m *serviceMeter) recordEnd(call *Call, outcome Outcome, now time.Time) (_ Round, isOver bool) {
	if outcome == Unserved {
		return Round{}, false
	}
	m.callCount++
	latency := now.Sub(call.startTime)
	m.totalLatency += latency
	m.totalTimeoutUse += float64(latency) / float64(max(call.timeout, latency, 1))
	if m.round.FinishedCost += call.Cost; outcome == Late {
		m.round.LateCost += call.Cost
	}
	if call.startTime.Before(m.roundStartTime) {
		return Round{}, false
	}
	m.round.MeanLatency, m.round.MeanTimeoutUse = m.totalLatency/time.Duration(m.callCount), m.totalTimeoutUse/float64(m.callCount)
	return m.round, true
}

func (m *serviceMeter) startRound(now time.Time, heldCost int64, isBacklogged, isRampingUp bool) {
	m.latency = min((m.latency+m.round.MeanLatency)/2, m.round.MeanLatency, 2*m.latency+time.Millisecond)
	switch {
	case isRampingUp:
		m.backlogCost *= 2
	case m.isBacklogged:
		if m.backlogDuration > 2*rateHalfLife {
			m.backlogCost, m.backlogDuration = m.backlogCost/2, m.backlogDuration/2
		}
		m.backlogCost += float64(m.round.FinishedCost)
		m.backlogDuration += now.Sub(m.roundStartTime)
		m.backlogRoundCount++
	}
	m.round, m.roundStartTime, m.isBacklogged = Round{PeakCost: heldCost}, now, isBacklogged
	m.callCount, m.totalLatency, m.totalTimeoutUse = 0, 0, 0
}

// forgetRate ends a backlog. The next one can have other calls, or another cause.
func (m *serviceMeter) forgetRate() {
	m.isBacklogged, m.backlogCost, m.backlogDuration, m.backlogRoundCount = false, 0, 0, 0
}

// estimateDuration returns the time in which the queue advances by cost, or zero while the rate is unknown.
func (m *serviceMeter) estimateDuration(cost int64) time.Duration {
	if m.backlogDuration < minRateDuration || m.backlogRoundCount < minRateRoundCount {
		return 0
	}
	return time.Duration(float64(cost) / m.backlogCost * float64(m.backlogDuration))
}
