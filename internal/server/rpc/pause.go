package rpc

import (
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
)

const (
	// maxPauseDelay limits the time by which pauses delay any frame of a connection.
	maxPauseDelay = time.Second
	// maxRenewalPauseDelay replaces it for a connection with a renewal stream. clientv3 can send the renewal of a lease of 2 s after 1.2 s.
	maxRenewalPauseDelay = 100 * time.Millisecond
	// pauseCheckInterval is how often a paused reader measures its socket and the pool.
	pauseCheckInterval = 10 * time.Millisecond
	// socketOverheadFactor is the kernel's memory per byte in a receive queue.
	socketOverheadFactor = 2
	// inputReserveBytes of a connection's share are left for the DATA frames of its admitted calls.
	inputReserveBytes = streamWindowBytes
)

// pauseRole is how pauseState counts a call.
type pauseRole uint8

const (
	pauseUncounted pauseRole = iota
	// pauseOpen is a call whose request has not arrived completely, and pauseRunning one whose request has.
	pauseOpen
	pauseRunning
	pauseRoleCount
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
	// The next six fields belong to the reader. method is of the class whose calls
	// wait, or nil unless the connection's last call or an open one belongs to it.
	method   *servedMethod
	arrivals arrivalLog
	// isBlockingInput means that shouldPause has found no memory for the next call, and admitted calls that need later frames.
	isBlockingInput bool
	// The receive buffer has been too full to show renewals from hidingStartTime to hidingEndTime.
	hidingStartTime, hidingEndTime time.Time
	deferred                       deferredInput
	// nextStream, if not nil, holds the charge of a call of method, for the stream of the current HEADERS frame.
	nextStream atomic.Pointer[budget.Reservation]
	// sweptNextStream is the sweeper's previous view of nextStream.
	sweptNextStream *budget.Reservation

	// The fields below are protected by connection.mutex.
	callCounts [pauseRoleCount]int
	// largeReceiveCount counts the large messages that wait for their reservation or their data.
	largeReceiveCount int
	// needsWindow is true if the last sweep found a response that waits for a WINDOW_UPDATE frame.
	needsWindow bool
}

// waitForStream runs before a HEADERS frame is decoded, because grpc-go holds the
// transport's mutex once the method is known. It returns when the connection's next
// call would be admitted, or must be refused, or may wait only while the reader reads ahead.
func (r *frameReader) waitForStream() (shouldReadAhead bool) {
	for r.pause.method != nil {
		canPause := r.shouldPause()
		if r.pause.isBlockingInput {
			_, mayWait := r.measureUnreadInput()
			return mayWait
		}
		if !canPause || !r.tryPause(r.pause.method) {
			break
		}
	}
	return false
}

// tryPause waits for up to pauseCheckInterval, unless the input may not wait any longer, or has no memory.
func (r *frameReader) tryPause(method *servedMethod) bool {
	unreadBytes, mayWait := r.measureUnreadInput()
	if !mayWait {
		return false
	}
	input, isReserved := r.tryReserveSocketInput(method, unreadBytes)
	if !isReserved {
		return false
	}
	defer input.Release()
	select {
	case <-r.readerWakeup:
	case <-time.After(pauseCheckInterval):
	}
	return true
}

func (r *frameReader) tryReserveSocketInput(method *servedMethod, unreadBytes int64) (*budget.Reservation, bool) {
	return method.Pools.PausedInput.TryReserve(r.clientID, r.getReadBufferBytes()+socketOverheadFactor*unreadBytes)
}

func (r *frameReader) measureSocketBacklog() (delay time.Duration, unreadBytes int64) {
	frameOffset, bufferedBytes := r.getInputPosition()
	return r.pause.arrivals.measureBacklog(time.Now(), frameOffset, func() int64 {
		return bufferedBytes + getQueuedBytes(r.rawSocket, queryReceiveQueue)
	})
}

// measureUnreadInput also reports whether the oldest input may wait longer. That may be deferred, in the socket or still in the client.
func (r *frameReader) measureUnreadInput() (unreadBytes int64, mayWait bool) {
	state, now := &r.pause, time.Now()
	delay, unreadBytes := r.measureSocketBacklog()
	if deferred := &state.deferred; deferred.replayed.sizeBytes > 0 {
		delay = now.Sub(deferred.replayed.arrivalTime)
	} else if len(deferred.calls) > 0 {
		delay = now.Sub(deferred.calls[0].arrivalTime)
	}
	if r.mayHideRenewals(unreadBytes) {
		// A shorter gap does not show that the client has emptied its queue.
		if now.Sub(state.hidingEndTime) > maxPauseDelay {
			state.hidingStartTime = now
		}
		state.hidingEndTime, delay = now, max(delay, now.Sub(state.hidingStartTime))
	}
	return unreadBytes, delay < r.getMaxPauseDelay() && r.server.ctx.Err() == nil
}

// tryPauseForDataLocked lets a DATA frame of s, for which the pool has no room, wait like a HEADERS frame. It
// releases connection.mutex meanwhile. If no call can end before further frames are read, the frame
// waits in RequestPools.PausedInput instead. It reports false if the frame cannot wait.
func (s *Stream) tryPauseForDataLocked() bool {
	c := s.connection
	counts := c.pause.callCounts
	canHelp := counts[pauseRunning] > 0 || counts[pauseOpen] == 1 && c.server.runningConnectionCount.Load() > 0
	if s.input.pauseRole != pauseOpen || s.input.refusal != nil || c.isClosed {
		return false
	}
	if c.pause.needsWindow || c.pause.largeReceiveCount > 0 || !canHelp {
		return s.tryChargePausedInputLocked()
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.reader.tryPause(s.method)
}

// waitForOnlyStream is waitForStream for a call whose class the reader could not predict, such as the
// first. It runs under the transport's mutex, so it waits only if that delays no other stream.
func (r *frameReader) waitForOnlyStream(method *servedMethod) {
	if r.pause.method != nil || !method.canPause() {
		return
	}
	r.mutex.Lock()
	hasStreams := len(r.streams) > 0
	r.mutex.Unlock()
	if !hasStreams {
		r.pause.method = method
		r.waitForStream()
	}
}

func (c *connection) getMaxPauseDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasRenewalStreamLocked() {
		return maxRenewalPauseDelay
	}
	return c.server.pauseTimeout
}

func (c *connection) hasRenewalStreamLocked() bool {
	return c.renewalStreamCount > 0
}

// mayHideRenewals reports whether a lease renewal or a watch request may be waiting in the client's
// socket, behind a receive buffer that is nearly full. Its delay is at most the time for which that has been so.
func (c *connection) mayHideRenewals(unreadBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return (len(c.usedPrepayments) > 0 || c.hasRenewalStreamLocked()) && c.receiveBuffer.sizeBytes > 0 && c.isReceiveBufferFullLocked(unreadBytes)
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
// if no call can end before the connection's further frames are read.
func (c *connection) shouldPause() bool {
	state, pool := &c.pause, c.pause.method.Pools.Streams
	next, sizeBytes := charge{reservation: pool.NewReservation(c.clientID)}, streamBytes+state.method.getRunningBytes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Only a connection with many calls can be near its share, so the others save the second call of the ledger.
	var extraBytes int64
	if int64(state.callCounts[pauseOpen]+state.callCounts[pauseRunning])*sizeBytes > inputReserveBytes {
		extraBytes = inputReserveBytes
	}
	tryReserveLocked := func() bool {
		return c.isClosed || next.tryResize(sizeBytes+extraBytes) || c.tryReserveSmallCallLocked(state.method, &next, sizeBytes+extraBytes)
	}
	state.isBlockingInput = false
	if c.reserveOrPreemptLocked(pool, &next, tryReserveLocked) {
		next.tryResize(sizeBytes)
		if state.nextStream.Store(next.reservation); c.isClosed {
			state.releaseNextStream()
		}
		return false
	}
	next.reservation.Release()
	state.isBlockingInput = state.callCounts[pauseOpen] > 0 || state.largeReceiveCount > 0 || state.needsWindow
	hasRunningCalls := state.callCounts[pauseRunning] > 0 || c.server.runningConnectionCount.Load() > 0
	return state.largeReceiveCount == 0 && !state.needsWindow && (hasRunningCalls || state.callCounts[pauseOpen] == 0)
}

// releaseNextStream returns the reservation of a HEADERS frame that has opened no call of the class.
func (s *pauseState) releaseNextStream() { s.nextStream.Swap(nil).Release() }

// releaseStaleNextStream runs in each sweep, and reports whether the connection needs the next one
// too. A client that withholds the rest of a HEADERS frame must not keep its reservation.
func (s *pauseState) releaseStaleNextStream() (isReserved bool) {
	next := s.nextStream.Load()
	if next == s.sweptNextStream && s.nextStream.CompareAndSwap(next, nil) {
		next.Release()
	}
	s.sweptNextStream = next
	return next != nil
}

// canPause reports whether calls of the method wait in their socket.
func (m *Method) canPause() bool { return m.Kind == Unary && m.Pools.PausedInput != nil }

// takeNextStreamLocked gives the stream the reservation for which its reader has waited, or an empty one.
func (s *Stream) takeNextStreamLocked() {
	state := &s.connection.pause
	switch {
	case s.method.canPause():
		state.method = s.method
		s.setPauseRoleLocked(pauseOpen)
		if s.memory.reservation = state.nextStream.Swap(nil); s.memory.reservation != nil {
			s.memory.reservedBytes = streamBytes + s.method.getRunningBytes()
			return
		}
	case state.callCounts[pauseOpen]+state.callCounts[pauseRunning] == 0:
		state.method = nil
	}
	s.memory.reservation = s.method.Pools.Streams.NewReservation(s.connection.clientID)
}

// markRunningLocked records that the call can end without further input.
func (s *Stream) markRunningLocked() {
	if s.input.pauseRole == pauseOpen {
		s.setPauseRoleLocked(pauseRunning)
	}
}

func (s *Stream) setPauseRoleLocked(role pauseRole) {
	if s.input.pauseRole == role || !s.method.canPause() {
		return
	}
	counts := &s.connection.pause.callCounts
	previousCount := counts[pauseRunning]
	counts[s.input.pauseRole]--
	counts[role]++
	s.connection.restoreWindowsAfterBurstLocked()
	if difference := min(counts[pauseRunning], 1) - min(previousCount, 1); difference != 0 {
		s.connection.server.runningConnectionCount.Add(int64(difference))
	}
	if s.input.pauseRole = role; role == pauseUncounted {
		s.connection.readerWakeup.Notify()
	}
}

func (c *connection) addLargeReceives(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pause.largeReceiveCount += count
}
