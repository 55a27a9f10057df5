package storm

import (
	"context"
)

// backgroundTask is a function that runs in its own goroutine.
type backgroundTask struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func startTask(ctx context.Context, function func(context.Context) error) *backgroundTask {
	ctx, cancel := context.WithCancel(ctx)
	task := &backgroundTask{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(task.done)
		task.err = function(ctx)
	}()
	return task
}

func (t *backgroundTask) isDone() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// stopTask cancels the task if it still runs, and returns its result.
func (t *backgroundTask) stopTask() error {
	t.cancel()
	<-t.done
	return t.err
}
