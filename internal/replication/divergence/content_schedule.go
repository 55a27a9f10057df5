package divergence

import "time"

// retriesPerInterval sets the delay of a periodic comparison after the start of the process, and after one without a result.
const retriesPerInterval = 6

// contentSchedule decides when the stored contents are compared again. It is immutable, and its zero value is never due.
// The time of the last confirmation is on disk, so neither restarts nor elections reset the interval.
type contentSchedule struct {
	interval  time.Duration
	isAllowed func() bool
	startTime time.Time
}

// isRoundDue reports whether a leader must start a round. lastRunningTime is when any member last reported a running hash.
// The delay after it exceeds contentIdleTimeout, at which the last round reports a mismatch.
func (s contentSchedule) isRoundDue(comparedTime, lastRunningTime, now time.Time) bool {
	retryDelay := s.interval / retriesPerInterval
	return s.interval > 0 && now.Sub(comparedTime).Abs() >= s.interval &&
		now.Sub(s.startTime) >= retryDelay && now.Sub(lastRunningTime) >= max(retryDelay, 2*contentIdleTimeout) && s.isAllowed()
}

// isLateHashDue reports whether a member must hash a range on which a majority has agreed without it.
// A member that has restarted since its confirmation in that round does not.
func (s contentSchedule) isLateHashDue(comparedTime, now time.Time) bool {
	return s.interval > 0 && now.Sub(comparedTime).Abs() >= s.interval/2 && now.Sub(s.startTime) >= s.interval/retriesPerInterval
}
