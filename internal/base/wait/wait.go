// Package wait has the ways in which goroutines wait for time or for each other.
package wait

import (
	"context"
	"time"
)

// SleepFor returns after duration, or when ctx ends. The result is ctx's error.
func SleepFor(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Signal is a level-triggered wakeup for the one goroutine that receives from it.
type Signal chan struct{}

// NewSignal returns a Signal without a pending wakeup.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks. Calls before the next receive cause one wakeup.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
