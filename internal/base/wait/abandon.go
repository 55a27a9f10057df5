package wait

import (
	"context"
	"fmt"
	"time"
)

// RunOrAbandon returns the result of task, or an error if task still runs timeout after ctx has ended.
// The task then keeps running, so the process must exit.
func RunOrAbandon(ctx context.Context, timeout time.Duration, task func() error) error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("%w; abandoning the work that has not stopped after %s", context.Cause(ctx), timeout)
	}
}
