package watch

import (
	"sync"

	"levee.example/levee/internal/base/stack"
	"levee.example/levee/internal/read/watch/history"
)

// senderWorkerCount workers run the senders of current streams, and as many those of streams that catch up.
const senderWorkerCount = 4

// scheduler runs the turns of senders on a limited number of workers, in FIFO order.
// When the CPUs are short, streams wait here without a stack or send memory, and
// collect events. One goroutine for each would outnumber those of the write path.
type scheduler struct {
	maxWorkerCount int
	// batches holds the working memory of the workers that have ended.
	batches sync.Pool

	// mutex protects the fields below and Stream.nextScheduled. It is a leaf in the lock order.
	mutex sync.Mutex
	// first and last delimit the list of waiting streams, which is empty unless workerCount is maxWorkerCount.
	first, last *Stream
	workerCount int
}

// scheduleTurn requires that s neither waits for a turn nor runs one.
func (c *scheduler) scheduleTurn(s *Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.workerCount < c.maxWorkerCount:
		c.workerCount++
		go c.runWorker(s)
	case c.first == nil:
		c.first, c.last = s, s
	default:
		c.last.nextScheduled, c.last = s, s
	}
}

// takeStream returns nil, and ends the calling worker, if no stream waits.
func (c *scheduler) takeStream() *Stream {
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

func (c *scheduler) runWorker(s *Stream) {
	stack.GrowTo8KiB()
	batch, _ := c.batches.Get().(*history.Batch)
	if batch == nil {
		batch = new(history.Batch)
	}
	defer c.batches.Put(batch)
	for ; s != nil; s = c.takeStream() {
		s.runTurn(batch)
	}
}
