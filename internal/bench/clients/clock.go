package clients

import (
	"context"
	"time"

	"levee.example/levee/internal/base/wait"
)

// Clock measures time from a run's epoch with this process's monotonic clock.
type Clock struct {
	start       time.Time
	startOffset time.Duration
}

// NewClock returns a clock that agrees with those of the run's other processes.
func NewClock(epoch time.Time) Clock {
	start := time.Now()
	return Clock{start: start, startOffset: start.Round(0).Sub(epoch)}
}

// GetTime returns the time since the epoch.
func (c Clock) GetTime() time.Duration { return c.startOffset + time.Since(c.start) }

// SleepUntil returns ctx's error if ctx ends before wakeTime.
func (c Clock) SleepUntil(ctx context.Context, wakeTime time.Duration) error {
	return wait.SleepFor(ctx, wakeTime-c.GetTime())
}
