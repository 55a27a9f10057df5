package rpc

import (
	"context"
	"runtime"
)

// yieldQueueWidth goroutines of a yieldQueue are runnable at one time.
const yieldQueueWidth = 4

// yieldQueue gives work a low priority, which Go's scheduler lacks. Its goroutines pass through the
// run queue a few at a time, and the others are parked. With idle threads that takes microseconds.
// Without, a flood cannot put thousands of goroutines ahead of Raft's heartbeats.
type yieldQueue chan struct{}

func newYieldQueue() yieldQueue { return make(yieldQueue, yieldQueueWidth) }

func (q yieldQueue) yieldProcessor(ctx context.Context) {
	select {
	case q <- struct{}{}:
		runtime.Gosched()
		<-q
	case <-ctx.Done():
	}
}
