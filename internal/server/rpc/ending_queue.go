package rpc

import (
	"sync"

	"levee.example/levee/internal/base/stack"
)

// maxEndingWorkerCount bounds the stacks that no stream is charged for.
const maxEndingWorkerCount = 64

// endingQueue finishes the idle streams whose context has ended, in FIFO order. An end must not wait for memory,
// because it releases some, and a disconnect can end all streams at once.
//
// A stream's finish function waits neither for memory nor for a client, so the workers cannot deadlock. It can wait for the disk.
// The sweeper therefore gives a queued stream of an open connection its own goroutine as soon as it can charge the stack.
type endingQueue struct {
	// mutex protects the fields below. It follows connection.mutex in the lock order.
	mutex       sync.Mutex
	streams     []*Stream
	workerCount int
}

func (q *endingQueue) addStream(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.streams = append(q.streams, s); q.workerCount < maxEndingWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
}

// takeStream returns nil, and ends the calling worker, if no stream waits.
func (q *endingQueue) takeStream() (s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.streams) == 0 {
		q.streams = nil
		q.workerCount--
		return nil
	}
	s, q.streams[0], q.streams = q.streams[0], nil, q.streams[1:]
	return s
}

func (q *endingQueue) runWorker() {
	stack.GrowTo8KiB()
	for s := q.takeStream(); s != nil; s = q.takeStream() {
		s.connection.mutex.Lock()
		isQueued := s.state == streamEnding
		if isQueued {
			s.state = streamRunning
		}
		if s.connection.mutex.Unlock(); isQueued {
			s.handleRequests()
		}
	}
}
