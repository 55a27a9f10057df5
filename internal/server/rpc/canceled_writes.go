package rpc

import "time"

// After Stream.DisableConnectionFlowControl, grpc-go's writer handles each cancellation only after the call's data, so timed-out writes
// would queue without limit before the renewals. While such a client cancels many writes, the member lowers its stream window. The extension
// of a window passes the same queue, so a write that is canceled before it sends no more. See journal/bugs/canceled-writes-delay-renewals.md.
const (
	canceledWriteWindowBytes = 1 << 10
	// Each reset adds resetScore and each new stream subtracts 1, so the score rises if over a quarter of the calls are canceled.
	resetScore = 4
	// The window is lowered from highCancellationScore until the score is zero.
	highCancellationScore = 64 * resetScore
	// maxCancellationScore outlasts the new streams that a client can send together.
	maxCancellationScore = 2 * streamHeadroomCount
	// The score becomes zero after cancellationTimeout without a reset.
	cancellationTimeout = 5 * time.Second
)

// cancellationDetector is a leaky bucket of a connection's reset streams.
type cancellationDetector struct {
	// resetTime is the running time of the latest reset.
	resetTime               time.Duration
	score                   int16
	isRateHigh, wasRateHigh bool
}

func (c *connection) expireCancellationsLocked() {
	if detector := &c.requestWindows.cancellations; detector.score > 0 && c.server.getRunningTime()-detector.resetTime > cancellationTimeout {
		c.addCancellationScoreLocked(-detector.score)
	}
}

func (c *connection) recordOpenedStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addCancellationScoreLocked(-1)
}

func (c *connection) addCancellationScoreLocked(addedScore int16) {
	if !c.requestWindows.isConnectionUnlimited {
		return
	}
	detector := &c.requestWindows.cancellations
	if addedScore > 0 {
		detector.resetTime = c.server.getRunningTime()
	}
	detector.score = min(max(detector.score+addedScore, 0), maxCancellationScore)
	if !detector.isRateHigh && detector.score >= highCancellationScore {
		detector.isRateHigh, detector.wasRateHigh = true, true
		c.lowerWindowsLocked(canceledWriteWindowBytes)
	} else if detector.isRateHigh && detector.score == 0 {
		detector.isRateHigh = false
		c.restoreWindowsAfterBurstLocked()
	}
}
