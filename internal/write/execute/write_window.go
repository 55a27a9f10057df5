package execute

import (
	"math"
	"time"

	"levee.example/levee/internal/resource/admission"
)

// The window of the write gate is the cost of this member's unapplied writes, in the unit of apply.EstimateCostBytes.
const (
	// operationCostBytes is the cost of writing one small key.
	operationCostBytes = 1 << 10
	// initialWindow is what a burst may propose before anything is known about its apply time.
	initialWindow = 2048 * operationCostBytes
	// A delay that has another cause, such as a long command, leaves smallWindow. Only calls that end too late lower it further.
	smallWindow = 256 * operationCostBytes
	minWindow   = 16 * operationCostBytes
	maxWindow   = 1 << 18 * operationCostBytes
)

// A member that writes referenceRate lets apply be referenceApplyDelay behind. One that writes less accepts more, by the
// cube root. All members see about the same delay, so the one that writes most yields first, and their shares converge.
const (
	referenceRate       = 50_000 * operationCostBytes
	referenceApplyDelay = 20 * time.Millisecond
	maxApplyDelay       = 100 * time.Millisecond
	// A write's round trips also add 1/latencyDivisor of its latency, so that apply has work between two commits.
	latencyDivisor = 4
)

const (
	// While a majority has no backlog, the window grows until apply works for minBusyTarget of the time. That limits what a slow member costs.
	minBusyTarget = 0.7
	// One round changes the window by at most maxWindowFactor.
	maxWindowFactor = 2.0
	rampUpFactor    = 1.5
)

func newWriteGate(monitor *BacklogMonitor, maxProposedBytes int64) *admission.Gate {
	return admission.NewGate(admission.GateOptions{
		Window: initialWindow, MaxBytes: maxProposedBytes,
		ResizeWindow: func(window int64, round admission.Round) (int64, bool) {
			return resizeWriteWindow(window, round, monitor.getBacklog())
		},
	})
}

// finishAppliedWrite ends call when the slower members have applied it too. Otherwise even the
// smallest window would let a fast member write at its own speed.
func finishAppliedWrite(gate *admission.Gate, call *admission.Call, backlog applyBacklog) {
	delay := backlog.majorityDelay
	if backlog.busyFraction >= minBusyTarget {
		delay = max(delay, backlog.slowestDelay)
	}
	if excess := delay - backlog.ownDelay - referenceApplyDelay; excess > 0 {
		time.AfterFunc(min(excess, 2*maxApplyDelay), func() { gate.Finish(call, admission.Served) })
	} else {
		gate.Finish(call, admission.Served)
	}
}

// resizeWriteWindow keeps the time that the members need to apply the committed log near its target. Round trips
// and fsyncs are no part of that delay, so they never shrink the window.
func resizeWriteWindow(window int64, round admission.Round, backlog applyBacklog) (_ int64, isRampingUp bool) {
	usedWindow, isFull := float64(min(window, round.PeakCost)), round.PeakCost >= window
	if round.IsMostlyLate() {
		// The cause can also be the disk or the link.
		return max(int64(usedWindow/maxWindowFactor), minWindow), false
	}
	latency := max(round.MeanLatency, time.Microsecond)
	rate := usedWindow / latency.Seconds()
	targetDelay := time.Duration(min(float64(referenceApplyDelay)*math.Cbrt(referenceRate/rate), float64(maxApplyDelay))) + latency/latencyDivisor
	requiredDelay := max(backlog.ownDelay, backlog.majorityDelay)
	delay := max(requiredDelay, backlog.slowestDelay)
	// Another member's delay is up to one interval old, so faster rounds must not each correct all of it.
	factor := 1 + float64(targetDelay-delay)/float64(max(latency, delay, exchangeInterval))
	if requiredDelay < targetDelay {
		factor = max(factor, minBusyTarget/max(backlog.busyFraction, minBusyFraction))
	}
	factor = min(max(factor, 1/maxWindowFactor), maxWindowFactor)
	if factor < 1 {
		return max(int64(usedWindow*factor), min(window, smallWindow)), false
	}
	// A window that was not used shows nothing about a larger one.
	grownWindow := min(float64(window)*factor, max(usedWindow*maxWindowFactor, initialWindow), maxWindow)
	return int64(grownWindow), isFull && grownWindow >= rampUpFactor*float64(window)
}
