package wait

import (
	"context"
	"errors"
	"sync"
	"time"
)

// RunWhile runs task, and calls checkCondition once per interval meanwhile. The first error of checkCondition
// cancels the context of task, and replaces the context.Canceled that task then returns.
func RunWhile(ctx context.Context, interval time.Duration, checkCondition func() error, task func(context.Context) error) error {
	taskContext, cancel := context.WithCancel(ctx)
	var conditionError error
	var monitor sync.WaitGroup
	monitor.Go(func() {
		defer cancel()
		for conditionError == nil && SleepFor(taskContext, interval) == nil {
			conditionError = checkCondition()
		}
	})
	err := task(taskContext)
	cancel()
	monitor.Wait()
	if conditionError != nil && errors.Is(err, context.Canceled) {
		return conditionError
	}
	return err
}
