package admission

import (
	"context"
	"time"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

const (
	// threadsPerSocketWriter leaves most threads to writes, reads and live watches. One writer sends about 2.5 GB/s.
	threadsPerSocketWriter = 4
	// socketDelayTarget is the mean wait for a socket writer above which bulk work is slowed.
	// That keeps it waiting for tokens, where classes and tenants have their order.
	socketDelayTarget = 3 * time.Millisecond
)

func (s *Scheduler) newSocketWriters() *fairqueue.Semaphore {
	return fairqueue.NewSemaphore(max(int64(s.machine.getCoreCount()+threadsPerSocketWriter/2)/threadsPerSocketWriter, 1))
}

// RunSocketWrite calls write, which passes bulk data to a socket and does not block, as one of a few socket writers.
// Tokens limit only the mean rate: when many sockets become writable together, their writes would occupy every thread.
func (s *Scheduler) RunSocketWrite(client budget.ClientID, write func()) {
	startTime := time.Now()
	// The wait is short, and fails only with its context.
	_ = runOnWorker(context.Background(), s.getSocketWriters(), client, func() error {
		s.socketDelays.addLatency(time.Since(startTime))
		write()
		return nil
	})
}
