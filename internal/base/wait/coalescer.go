package wait

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Coalescer runs an idempotent task once for all callers that are waiting when it starts.
// Unlike with singleflight, a caller never shares a run that started before its call.
type Coalescer struct {
	startedCount atomic.Uint64
	// slot admits one run, and protects lastSuccessNumber, which is the startedCount of the last successful run.
	slot              *semaphore.Weighted
	lastSuccessNumber uint64
}

// NewCoalescer returns an idle Coalescer.
func NewCoalescer() *Coalescer { return &Coalescer{slot: semaphore.NewWeighted(1)} }

// RunTask returns nil once a run that started after the call has succeeded. An error
// goes only to the caller that ran task, and the next caller runs its own.
func (c *Coalescer) RunTask(ctx context.Context, task func() error) error {
	earlierRunCount := c.startedCount.Load()
	if err := c.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.slot.Release(1)
	if c.lastSuccessNumber > earlierRunCount {
		return nil
	}
	runNumber := c.startedCount.Add(1)
	err := task()
	if err == nil {
		c.lastSuccessNumber = runNumber
	}
	return err
}
