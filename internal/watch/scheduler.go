package watch

import (
	"runtime"
	"sync"

	"levee.example/levee/internal/stack"
)

const (
	senderWorkerCount = 4
	// A worker yields its processor after roundsPerYield rounds, to the transport's writers among others.
	roundsPerYield = 16
	// A round of more than maxWorkerWatcherCount watchers leaves its worker, so that it delays no other stream.
	maxWorkerWatcherCount = 64
)

// scheduler runs the rounds of all senders on a few workers, in FIFO order. When
// the CPUs are short, streams wait here without a stack or send memory, and collect
// events. One goroutine for each would outnumber those of the write path.
type scheduler struct {
	// mutex protects the fields below and stream.nextScheduled. It is a leaf in the lock order.
	mutex sync.Mutex
	// first and last delimit the list of waiting streams, which is empty unless workerCount is senderWorkerCount.
	first, last *stream
	workerCount int
}

// scheduleRound requires that s neither waits for a round nor runs one.
func (c *scheduler) scheduleRound(s *stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.workerCount < senderWorkerCount:
		c.workerCount++
		go c.runWorker(s)
	case c.first == nil:
		c.first, c.last = s, s
	default:
		c.last.nextScheduled, c.last = s, s
	}
}

// takeStream returns nil, and ends the calling worker, if no stream waits.
func (c *scheduler) takeStream() *stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.first
	if s == nil {
		c.last = nil
		c.workerCount--
		return nil
	}
	c.first, s.nextScheduled = s.nextScheduled, nil
	return s
}

func (c *scheduler) runWorker(s *stream) {
	stack.GrowTo8KiB()
	for roundCount := 1; s != nil; roundCount++ {
		s.isOnWorker = true
		if isOnWorker := s.runSender(); !isOnWorker {
			return
		}
		if roundCount%roundsPerYield == 0 {
			runtime.Gosched()
		}
		s = c.takeStream()
	}
}

// leaveWorker precedes everything in a round that may block. The round continues
// on its goroutine, and a new worker serves the other streams.
func (s *stream) leaveWorker() {
	if s.isOnWorker {
		s.isOnWorker = false
		if next := s.hub.scheduler.takeStream(); next != nil {
			go s.hub.scheduler.runWorker(next)
		}
	}
}
