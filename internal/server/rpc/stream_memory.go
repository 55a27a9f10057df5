package rpc

import (
	"slices"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
)

// TestFixedChargesMatchMeasuredMemory in test/regression compares these sizes with a member's heap and stacks.
const (
	// streamBytes is the heap of an open stream with ordinary metadata.
	streamBytes = 4 << 10
	// queuedWriteBytes replaces http2.StreamBytes for a write that has had no handler.
	queuedWriteBytes = 1536
	// handlerBytes holds in turn a running handler's coveredInputBytes and a request of
	// that size, its coveredStructureBytes, and two pieces of maxUnreservedBytes.
	handlerBytes = 2 * coveredInputBytes
	// The stack of a handler, without and with Method.HasLargeStack.
	smallStackBytes = 8 << 10
	largeStackBytes = 16 << 10
)

// charge is a reservation of reservedBytes, under connection.mutex.
type charge struct {
	reservation   *budget.Reservation
	reservedBytes int64
	isReleased    bool
}

// tryResize reports false, and changes nothing, if the connection may not have more of the pool.
func (c *charge) tryResize(sizeBytes int64) bool {
	switch {
	case c.isReleased:
		return true
	case sizeBytes < c.reservedBytes:
		c.reservation.Shrink(sizeBytes)
	case sizeBytes > c.reservedBytes && !c.reservation.TryGrow(sizeBytes-c.reservedBytes):
		return false
	}
	c.reservedBytes = sizeBytes
	return true
}

// closeReservation makes each later tryResize succeed without an effect.
func (c *charge) closeReservation() {
	c.tryResize(0)
	c.isReleased = true
}

// streamMemory is a stream's charge, under connection.mutex.
type streamMemory struct {
	// charge is from RequestPools.Streams: fixedBytes, the running handler and the unread input.
	charge
	fixedBytes int64
	// The transport had openingBytes at the stream's admission, and has added bufferBytes of unread input.
	openingBytes, bufferBytes int64
	// deniedBytes is the argument of the last TryResize that failed.
	deniedBytes int64
	// pausedInput is from RequestPools.PausedInput. It holds a queued write, or the input for which charge had no room.
	pausedInput charge
	// idleReservation replaces fixedBytes for a stream that can become idle. It is from RequestPools.IdleStreams.
	idleReservation *budget.Reservation
	// isReservedPerConnection means that the connection's reservation covers streamBytes.
	isReservedPerConnection bool
	// isRenewalStream means that connection.renewalStreamCount includes the stream.
	isRenewalStream bool
	// isPreempted means that the memory went to another client, and that the stream is ending as a refused one.
	isPreempted bool
}

// getQueuedBytes returns the charge of a queued write, with its header fields and its input.
func (m *streamMemory) getQueuedBytes() int64 {
	return m.openingBytes - http2.StreamBytes + queuedWriteBytes + m.bufferBytes
}

func (m *Method) getRunningBytes() int64 {
	if m.HasLargeStack {
		return handlerBytes + largeStackBytes
	}
	return handlerBytes + smallStackBytes
}

// streamAccount implements http2.StreamMemory.
type streamAccount Stream

// TryResize admits the stream at its first call, and removes it at its last.
func (a *streamAccount) TryResize(sizeBytes int64) (isResized bool) {
	s, c := (*Stream)(a), a.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case sizeBytes == 0:
		delete(c.streams, s.id)
		c.activeTime = c.server.getRunningTime()
		s.recordDurationLocked()
		s.releaseMemoryLocked()
		c.startQueuedWritesLocked()
		c.readerWakeup.Notify()
		return true
	case s.state == streamNew:
		s.memory.reservation = s.method.Pools.Streams.NewReservation(c.clientID)
		s.memory.openingBytes, s.memory.fixedBytes = sizeBytes, max(sizeBytes, streamBytes)
		isResized = s.tryAdmitLocked()
	default:
		isResized = s.trySetInputLocked(&s.memory.bufferBytes, sizeBytes-s.memory.openingBytes)
	}
	if !isResized {
		s.memory.deniedBytes = sizeBytes
	}
	return isResized
}

// WaitForMemory refuses the call if its input can neither preempt other calls nor wait in the socket.
func (a *streamAccount) WaitForMemory() bool {
	s := (*Stream)(a)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	bufferBytes := s.memory.deniedBytes - s.memory.openingBytes
	if !s.reserveOrPauseLocked(func() bool { return !s.acceptsInputLocked() || s.trySetInputLocked(&s.memory.bufferBytes, bufferBytes) }) {
		s.refuseInputLocked(s.method.Pools.Streams.Refuse(bufferBytes))
	}
	return s.acceptsInputLocked()
}

func (s *Stream) acceptsInputLocked() bool {
	return s.input.refusal == nil && s.state != streamFinished
}

// needsIdleMemory reports whether tryReserveIdleMemoryLocked has yet to succeed.
func (s *Stream) needsIdleMemory() bool {
	return s.method.Kind != Unary && s.method.Pools.IdleStreams != nil && s.memory.fixedBytes > 0
}

func (s *Stream) tryReserveIdleMemoryLocked() (isReserved bool) {
	connection, memory := s.connection, &s.memory
	sizeBytes, isReservedPerConnection := memory.fixedBytes, s.method.IsReservedPerConnection && !slices.Contains(connection.usedMethodReservations, s.method)
	if isReservedPerConnection {
		sizeBytes -= streamBytes
	}
	if sizeBytes > 0 {
		if memory.idleReservation, isReserved = s.method.Pools.IdleStreams.TryReserve(connection.clientID, sizeBytes); !isReserved {
			return false
		}
	}
	if memory.fixedBytes, memory.isReservedPerConnection = 0, isReservedPerConnection; isReservedPerConnection {
		connection.usedMethodReservations = append(connection.usedMethodReservations, s.method)
	}
	if memory.isRenewalStream = s.method.isRenewal; memory.isRenewalStream {
		connection.renewalStreamCount++
	}
	return true
}

// tryReserveHandlerLocked moves a new or queued stream to streamRunning.
func (s *Stream) tryReserveHandlerLocked() bool {
	sizeBytes := s.memory.fixedBytes + s.method.getRunningBytes()
	if !s.memory.tryResize(sizeBytes) && !s.connection.tryReserveSmallCallLocked(s.method, &s.memory.charge, sizeBytes) {
		return false
	}
	s.state = streamRunning
	s.updateChargeLocked() // pausedInput already covers any input.
	s.setWritePhaseLocked(writeIncomplete)
	if s.method.Kind != Bidirectional {
		s.startReceiveTimeoutLocked()
	}
	return true
}

// roundInputBytes rounds up, so that small frames and requests do not each lock the ledger.
func roundInputBytes(sizeBytes int64) int64 {
	const stepBytes = 4 << 10
	return (max(0, sizeBytes) + stepBytes - 1) / stepBytes * stepBytes
}

// trySetInputLocked sets partBytes, a term of the stream's input, or reports false and changes nothing. A decrease succeeds.
func (s *Stream) trySetInputLocked(partBytes *int64, sizeBytes int64) bool {
	previousBytes := *partBytes
	if *partBytes = sizeBytes; s.acceptsInputLocked() && s.updateChargeLocked() || sizeBytes <= previousBytes {
		return true
	}
	*partBytes = previousBytes
	return false
}

// updateChargeLocked tries to resize the charges for the stream's state and input.
func (s *Stream) updateChargeLocked() bool {
	memory := &s.memory
	switch s.state {
	case streamQueued:
		return s.tryResizePausedInputLocked(memory.getQueuedBytes())
	case streamIdle, streamWaking, streamEnding:
		return memory.tryResize(memory.fixedBytes + roundInputBytes(memory.bufferBytes-coveredIdleInputBytes))
	default:
		sizeBytes := s.getRunningChargeLocked(s.input.bodyBytes)
		return (memory.tryResize(sizeBytes) || s.method.isWrite()) && s.tryResizePausedInputLocked(sizeBytes-memory.reservedBytes)
	}
}

func (s *Stream) getRunningChargeLocked(bodyBytes int64) int64 {
	return s.memory.fixedBytes + s.method.getRunningBytes() + roundInputBytes(s.memory.bufferBytes+bodyBytes-coveredInputBytes)
}

func (s *Stream) tryResizePausedInputLocked(sizeBytes int64) bool {
	paused := &s.memory.pausedInput
	if paused.reservation == nil && sizeBytes > 0 && !paused.isReleased {
		paused.reservation = s.method.Pools.PausedInput.NewReservation(s.connection.clientID)
	}
	return paused.tryResize(sizeBytes)
}

// releaseMemoryLocked may be called repeatedly.
func (s *Stream) releaseMemoryLocked() {
	memory := &s.memory
	s.setWritePhaseLocked(writeUncounted)
	memory.closeReservation()
	memory.pausedInput.closeReservation()
	memory.idleReservation.Release()
	if memory.isReservedPerConnection {
		s.connection.usedMethodReservations = slices.DeleteFunc(s.connection.usedMethodReservations, func(method *servedMethod) bool { return method == s.method })
	}
	if memory.isRenewalStream {
		s.connection.renewalStreamCount--
	}
	memory.isReservedPerConnection, memory.isRenewalStream = false, false
}
