package watch

import (
	"errors"
	"runtime"
	"sync"

	"levee.example/levee/internal/stack"
)

const (
	// senderWorkerCount workers run the rounds that find everything cached.
	senderWorkerCount = 4
	// readerWorkerCount workers run those that read new values, and as many those that read historical ones.
	readerWorkerCount = 32
	// A worker yields its processor after roundsPerYield rounds, to the transport's writers among others.
	roundsPerYield = 128
	// A round of more than maxWorkerWatcherCount watchers leaves its worker, so that it delays no other stream.
	maxWorkerWatcherCount = 64
)

// errRoundDeferred ends a round that must be repeated by stream.deferredTo.
var errRoundDeferred = errors.New("round was deferred")

// scheduler runs the rounds of senders on a limited number of workers, in FIFO order.
// When the CPUs or the disk are short, streams wait here without a stack or send memory,
// and collect events. One goroutine for each would outnumber those of the write path.
type scheduler struct {
	maxWorkerCount int

	// mutex protects the fields below and stream.nextScheduled. It is a leaf in the lock order.
	mutex sync.Mutex
	// first and last delimit the list of waiting streams, which is empty unless workerCount is maxWorkerCount.
	first, last *stream
	workerCount int
}

// schedulingState is the schedulers' part of a stream.
type schedulingState struct {
	nextScheduled *stream
	// scheduler is the one whose worker runs the current round, or nil if the round has its own goroutine.
	scheduler *scheduler
	// deferredTo accompanies errRoundDeferred.
	deferredTo *scheduler
}

// scheduleRound requires that s neither waits for a round nor runs one.
func (c *scheduler) scheduleRound(s *stream) {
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

// tryAddWorker reports whether the calling goroutine has become a worker.
func (c *scheduler) tryAddWorker() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.workerCount == c.maxWorkerCount {
		return false
	}
	c.workerCount++
	return true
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

// runWorker continues for another scheduler if a round moves there.
func (c *scheduler) runWorker(s *stream) {
	stack.GrowTo8KiB()
	for current, roundCount := c, 1; s != nil; roundCount++ {
		s.scheduler = current
		if current = s.runSender(); current == nil {
			return
		}
		if roundCount%roundsPerYield == 0 {
			runtime.Gosched()
		}
		s = current.takeStream()
	}
}

// leaveWorker precedes everything in a round that may block, except reads. The round
// continues on its goroutine, and a new worker serves the other streams.
func (s *stream) leaveWorker() {
	if c := s.scheduler; c != nil {
		s.scheduler = nil
		if next := c.takeStream(); next != nil {
			go c.runWorker(next)
		}
	}
}

// moveToReader precedes a read of values. It returns errRoundDeferred if every
// worker for class is occupied. A round moves only once, so the repeated one reads.
func (s *stream) moveToReader(class readClass) error {
	if s.scheduler != &s.hub.senders {
		return nil
	}
	readers := &s.hub.liveReaders
	if class == readHistorical {
		readers = &s.hub.historicalReaders
	}
	if !readers.tryAddWorker() {
		s.deferredTo = readers
		return errRoundDeferred
	}
	s.leaveWorker()
	s.scheduler = readers
	return nil
}
