package rpc

import "time"

// maxIncompleteWriteCount limits the handlers that a connection starts before their requests begin to arrive.
// In a burst whose HEADERS frames come first, they would take the memory of the writes that can run.
const maxIncompleteWriteCount = 16

// writePhase is how writeQueue counts a write.
type writePhase uint8

const (
	writeUncounted writePhase = iota
	writeQueued
	// With a handler, writeIncomplete precedes the end of Receive, and writeComplete follows it.
	writeIncomplete
	writeComplete
	writePhaseCount
)

// writeQueue lets a connection's writes wait without a goroutine while RequestPools.Streams
// is full, because a refused write would be sent again at once. connection.mutex protects it.
type writeQueue struct {
	// ready holds the streams in streamQueued whose request has begun to arrive, oldest first.
	ready []*Stream
	// isRetryScheduled is true from the start of the timer of retryQueuedWrites until that has run.
	isRetryScheduled bool
	phaseCounts      [writePhaseCount]int
}

func (q *writeQueue) shouldQueueNext() bool {
	return len(q.ready) > 0 || q.phaseCounts[writeIncomplete] >= maxIncompleteWriteCount
}

func (q *writeQueue) removeFirst() {
	if q.ready[0], q.ready = nil, q.ready[1:]; len(q.ready) == 0 {
		q.ready = nil // An empty slice would keep its buffer alive.
	}
}

// isWrite reports whether calls of the method wait for memory, in their writeQueue and then in their socket.
func (m *Method) isWrite() bool { return m.Kind == Unary && m.Pools.PausedInput != nil }

func (s *Stream) setWritePhaseLocked(phase writePhase) {
	if counts := &s.connection.writes.phaseCounts; s.method.isWrite() && !s.memory.isReleased {
		counts[s.writePhase]--
		counts[phase]++
		s.writePhase = phase
	}
}

// tryQueueLocked charges a new write to RequestPools.PausedInput.
func (s *Stream) tryQueueLocked() bool {
	if !s.tryResizePausedInputLocked(s.memory.getQueuedBytes()) {
		return false
	}
	s.state = streamQueued
	s.setWritePhaseLocked(writeQueued)
	s.memory.tryResize(0) // A preemption may have provided a part of a handler's memory.
	s.startReceiveTimeoutLocked()
	return true
}

// scheduleQueuedWrite runs when the request of a queued write has begun to arrive, or the stream has ended.
func (s *Stream) scheduleQueuedWrite() {
	c := s.connection
	c.mutex.Lock()
	isCanceled := s.tryDequeueCanceledLocked()
	if s.state == streamQueued {
		s.input.waitStartTime, s.readyTime = 0, time.Now()
		if c.writes.ready = append(c.writes.ready, s); len(c.writes.ready) == 1 {
			c.startQueuedWritesLocked()
			c.scheduleRetryLocked()
		}
	}
	c.mutex.Unlock()
	if isCanceled {
		s.finishCall(s.Context().Err())
	}
}

// tryDequeueCanceledLocked reports whether s is a queued write that has ended before its request arrived. The caller must then call finishCall.
func (s *Stream) tryDequeueCanceledLocked() bool {
	if s.state != streamQueued || !s.readyTime.IsZero() || s.Context().Err() == nil {
		return false
	}
	s.state = streamFinished
	return true
}

// startQueuedWritesLocked starts as many handlers as have memory.
func (c *connection) startQueuedWritesLocked() {
	for queue := &c.writes; len(queue.ready) > 0 && queue.ready[0].tryReserveHandlerLocked(); queue.removeFirst() {
		go queue.ready[0].runHandler()
	}
}

func (c *connection) scheduleRetryLocked() {
	if len(c.writes.ready) > 0 && !c.writes.isRetryScheduled {
		c.writes.isRetryScheduled = true
		c.server.goroutines.Add(1)
		time.AfterFunc(pauseCheckInterval, c.retryQueuedWrites)
	}
}

// retryQueuedWrites looks for memory that other connections have released or can lose, and refuses the writes that have waited for pauseTimeout.
func (c *connection) retryQueuedWrites() {
	defer c.server.goroutines.Done()
	var overdue []*Stream
	c.mutex.Lock()
	for queue, hasMemory := &c.writes, true; len(queue.ready) > 0; {
		first := queue.ready[0]
		if hasMemory {
			hasMemory = c.reserveOrPreemptLocked(first.method.Pools.Streams, &first.memory.charge, func() bool {
				c.startQueuedWritesLocked()
				return first.state != streamQueued
			})
			continue
		}
		if !c.isClosed && first.socketDelay+time.Since(first.readyTime) < c.server.pauseTimeout {
			break
		}
		queue.removeFirst()
		c.streamLimit.countsQueuedWrites = true
		first.state, overdue = streamFinished, append(overdue, first)
	}
	c.writes.isRetryScheduled = false
	c.scheduleRetryLocked()
	c.mutex.Unlock()
	for _, stream := range overdue {
		stream.finishCall(stream.newAdmissionError())
	}
}
