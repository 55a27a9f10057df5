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
	// idleWriterFactor times as many may write while the CPUs have no queue.
	idleWriterFactor = 2
	// socketDelayTarget is the mean wait for a socket writer above which bulk work is slowed.
	// That keeps it waiting for tokens, where the classes have their order.
	socketDelayTarget = 3 * time.Millisecond
)

func (s *Scheduler) newSocketWriters() *fairqueue.Semaphore {
	return fairqueue.NewSemaphore(idleWriterFactor * max(int64(s.machine.getCoreCount()+threadsPerSocketWriter/2)/threadsPerSocketWriter, 1))
}

// RunSocketWrite calls write, which passes bulk data to a socket and does not block, as one of a few socket writers.
// Tokens limit only the mean rate: when many sockets become writable together, their writes would occupy every thread.
func (s *Scheduler) RunSocketWrite(tenant fairqueue.Tenant, client budget.ClientID, write func()) {
	startTime := time.Now()
	request := fairqueue.Request{Client: client, Cost: 1}
	if s.hasCPUQueue.Load() {
		request.Cost = idleWriterFactor
	}
	// Acquire fails only with its context.
	_ = s.getSocketWriters().Acquire(fairqueue.AttachTenant(context.Background(), tenant), request)
	defer s.getSocketWriters().Release(request.Cost)
	s.socketDelays.addLatency(time.Since(startTime))
	write()
}
