package rpc

import (
	"sync/atomic"
	"time"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/socketio"
	"levee.example/levee/internal/wait"
)

const (
	// maxPauseDelay limits the time by which pauses delay any frame of a connection.
	maxPauseDelay = time.Second
	// pauseCheckInterval is how often a paused reader measures its socket and the pool.
	pauseCheckInterval = 10 * time.Millisecond
	// socketOverheadFactor is the kernel's memory per byte in a receive queue.
	socketOverheadFactor = 2
	// inputReserveBytes is the room that a connection needs beyond a new call's own.
	inputReserveBytes = streamWindowBytes
)

// arrivalLog estimates how long the input of a connection has been in its socket.
// The offsets of its elements ascend.
type arrivalLog []arrival

// arrival records that the input up to endOffset had arrived at observationTime.
type arrival struct {
	observationTime time.Time
	endOffset       int64
}

// measureBacklog returns the delay of the frame that ends at readOffset, and the size of the input after it.
func (l *arrivalLog) measureBacklog(now time.Time, readOffset int64, getUnreadBytes func() int64) (delay time.Duration, unreadBytes int64) {
	log := *l
	for len(log) > 0 && log[0].endOffset < readOffset || len(log) > 1 && now.Sub(log[1].observationTime) >= maxPauseDelay {
		log = log[1:]
	}
	if len(log) == 0 || now.Sub(log[len(log)-1].observationTime) >= pauseCheckInterval {
		log = append(log, arrival{now, readOffset + getUnreadBytes()})
	}
	*l = log
	return now.Sub(log[0].observationTime), log[len(log)-1].endOffset - readOffset
}

// pauseState lets calls wait in their socket while their stream pool is full. There
// a call costs only its encoding, and a refused one would be sent again at once.
type pauseState struct {
	// The next two fields belong to the reader. pools is the class whose calls
	// wait, or nil unless the connection's last call or an open one belongs to it.
	pools    *budget.RequestPools
	arrivals arrivalLog
	// nextStream, if not nil, holds unaryStreamBytes of pools.Streams for the stream of the current HEADERS frame.
	nextStream atomic.Pointer[budget.Reservation]

	// The fields below are protected by connection.mutex.
	// runningCount counts the open calls of the class whose request has begun to arrive.
	runningCount int
	// largeReceiveCount counts the large messages that wait for their reservation or their data.
	largeReceiveCount int
	// released is not nil after the first pause. It is signaled when one of runningCount ends.
	released wait.Signal
}

// waitForStream runs before a HEADERS frame is decoded, because grpc-go holds the
// transport's mutex once the method is known. It returns when the connection's next
// call would be admitted, or must be refused.
func (r *frameReader) waitForStream() {
	state := &r.pause
	if state.pools == nil {
		return
	}
	for r.shouldPause() {
		frameOffset, bufferedBytes := r.getInputPosition()
		delay, unreadBytes := state.arrivals.measureBacklog(time.Now(), frameOffset, func() int64 {
			return bufferedBytes + getQueuedBytes(r.rawSocket, queryReceiveQueue)
		})
		if delay >= maxPauseDelay || r.server.ctx.Err() != nil {
			return
		}
		input, isReserved := state.pools.PausedInput.TryReserve(r.clientID, readBufferBytes+socketOverheadFactor*unreadBytes)
		if !isReserved {
			return
		}
		select {
		case <-state.released:
		case <-time.After(pauseCheckInterval):
		}
		input.Release()
	}
}

// getInputPosition returns where the current frame's header ends in the socket's input, and how much
// input after it has left the socket. crypto/tls reveals neither, so the lowest possible offset stands for it.
func (r *frameReader) getInputPosition() (frameOffset, bufferedBytes int64) {
	if secure, isTLS := r.Conn.(*socketio.TLSConn); isTLS {
		startOffset, endOffset := secure.GetLastSocketRead()
		return startOffset + 1, endOffset - startOffset - 1
	}
	return r.readOffset, int64(len(r.unread))
}

// shouldPause tries to reserve nextStream. It returns false after a success, and
// if the connection's open calls need further frames before they can end.
func (c *connection) shouldPause() bool {
	state, pool := &c.pause, c.pause.pools.Streams
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	// The surplus stays available for the DATA frames of admitted calls.
	if reservation, isReserved := pool.TryReserve(c.clientID, unaryStreamBytes+inputReserveBytes); isReserved {
		reservation.Shrink(unaryStreamBytes)
		state.nextStream.Store(reservation)
		return false
	}
	if state.released == nil {
		state.released = wait.NewSignal()
	}
	return state.largeReceiveCount == 0 && (state.runningCount > 0 || c.heldBytes[pool] == 0)
}

// releaseNextStream returns the reservation of a HEADERS frame that has opened no call of the class.
func (s *pauseState) releaseNextStream() { s.nextStream.Swap(nil).Release() }

// canPause reports whether calls of the method wait in their socket.
func (m *Method) canPause() bool { return m.Kind == Unary && m.Pools.PausedInput != nil }

// takeNextStreamLocked gives the stream the reservation for which its reader has waited, if any.
func (s *Stream) takeNextStreamLocked() {
	connection, state := s.connection, &s.connection.pause
	switch {
	case s.method.canPause():
		state.pools = &s.method.Pools
		if reservation := state.nextStream.Swap(nil); reservation != nil {
			s.reservation, s.reservedBytes = reservation, unaryStreamBytes
			connection.heldBytes[state.pools.Streams] += unaryStreamBytes
		}
	case state.pools != nil && connection.heldBytes[state.pools.Streams] == 0:
		state.pools = nil
	}
}

// setRunningLocked counts the stream in pauseState.runningCount.
func (s *Stream) setRunningLocked(isRunning bool) {
	if s.input.isRunning == isRunning || !s.method.canPause() {
		return
	}
	state := &s.connection.pause
	if s.input.isRunning = isRunning; isRunning {
		state.runningCount++
		return
	}
	state.runningCount--
	state.released.Notify()
}

func (c *connection) addLargeReceives(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pause.largeReceiveCount += count
}
