package rpc

import (
	"context"
	"slices"

	"levee.example/levee/internal/resource/budget"
)

// TestFixedChargesMatchMeasuredMemory in test/regression compares these sizes with a member's heap and stacks.
const (
	// streamBytes is the heap of an open stream, with coveredMetadataBytes.
	streamBytes          = 5 << 10
	coveredMetadataBytes = 1 << 10
	// metadataValueBytes is the memory of one metadata value, apart from its text.
	metadataValueBytes = 96
	// handlerBytes holds in turn a running handler's coveredInputBytes, its coveredStructureBytes and its maxUnreservedBytes.
	handlerBytes = 6 << 10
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

// streamMemory is a stream's charge, under connection.mutex.
type streamMemory struct {
	// charge is from RequestPools.Streams: fixedBytes, the running handler and the unread input.
	charge
	fixedBytes int64
	// pausedInput is from RequestPools.PausedInput, and holds the unread input for which charge had no room.
	pausedInput charge
	// idleReservation replaces fixedBytes for a stream that can become idle. It is from RequestPools.IdleStreams.
	idleReservation *budget.Reservation
	// isPrepaid means that the connection's reservation covers streamBytes.
	isPrepaid bool
	// isRenewalStream means that connection.renewalStreamCount includes the stream.
	isRenewalStream bool
	// isPreempted means that the memory went to another client, and that the stream is ending as a refused one.
	isPreempted bool
}

func (m *Method) getRunningBytes() int64 {
	if m.HasLargeStack {
		return handlerBytes + largeStackBytes
	}
	return handlerBytes + smallStackBytes
}

// openStream charges the stream and adds it to its connection. Only a health check waits,
// because a waiting stream costs as much as an open one.
func (s *Stream) openStream() error {
	var metadataBytes int64
	for key, values := range s.metadata {
		for _, value := range values {
			metadataBytes += int64(len(key)+len(value)) + metadataValueBytes
		}
	}
	connection, pool := s.connection, s.method.Pools.Streams
	s.memory.fixedBytes = streamBytes + max(0, metadataBytes-coveredMetadataBytes)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	s.takeNextStreamLocked()
	if s.method.Kind != Bidirectional {
		s.startReceiveTimeoutLocked()
	}
	if s.method.Kind != Unary && s.method.Pools.IdleStreams != nil {
		if err := s.reserveIdleMemoryLocked(); err != nil {
			return err
		}
	}
	sizeBytes := s.memory.fixedBytes + s.method.getRunningBytes()
	tryReserveLocked := func() bool {
		return s.updateChargeLocked() || connection.tryReserveSmallCallLocked(s.method, &s.memory.charge, sizeBytes)
	}
	isReserved := connection.reserveOrPreemptLocked(pool, &s.memory.charge, tryReserveLocked) || s.waitForHealthCheckLocked(sizeBytes)
	if !isReserved || connection.isClosed {
		s.releaseMemoryLocked()
		return pool.Refuse(sizeBytes)
	}
	connection.streams[s.id] = s
	return nil
}

// waitForHealthCheckLocked queues a health check that is its connection's only stream. Otherwise a flood of checks
// would take all memory that is freed. It stops the connection's reader, and releases connection.mutex meanwhile.
func (s *Stream) waitForHealthCheckLocked(sizeBytes int64) (isReserved bool) {
	c, pool := s.connection, s.method.Pools.Streams
	if pool != c.server.options.Plan.Health.Streams || s.method.Kind != Unary || len(c.streams) > 0 || c.isClosed {
		return false
	}
	// The pool serves the clients that hold nothing first.
	s.memory.tryResize(0)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.pauseTimeout)
	reservation, err := pool.ReserveWithoutTimeout(ctx, c.clientID, sizeBytes)
	cancel()
	if c.mutex.Lock(); err == nil {
		s.memory.charge = charge{reservation: reservation, reservedBytes: sizeBytes}
	}
	return err == nil
}

func (s *Stream) reserveIdleMemoryLocked() error {
	connection, memory, pool := s.connection, &s.memory, s.method.Pools.IdleStreams
	sizeBytes, isPrepaid := memory.fixedBytes, s.method.IsPrepaid && !slices.Contains(connection.usedPrepayments, s.method)
	if isPrepaid {
		sizeBytes -= streamBytes
	}
	if sizeBytes > 0 {
		var isReserved bool
		if memory.idleReservation, isReserved = pool.TryReserve(connection.clientID, sizeBytes); !isReserved {
			return pool.Refuse(sizeBytes)
		}
	}
	if memory.fixedBytes, memory.isPrepaid = 0, isPrepaid; isPrepaid {
		connection.usedPrepayments = append(connection.usedPrepayments, s.method)
	}
	if memory.isRenewalStream = s.method.Pools == connection.server.options.Plan.Renewals; memory.isRenewalStream {
		connection.renewalStreamCount++
	}
	return nil
}

// roundInputBytes rounds up, so that small frames and requests do not each lock the ledger.
func roundInputBytes(sizeBytes int64) int64 {
	const stepBytes = 4 << 10
	return (max(0, sizeBytes) + stepBytes - 1) / stepBytes * stepBytes
}

// updateChargeLocked tries to resize the charge for the stream's state and input.
func (s *Stream) updateChargeLocked() bool {
	memory := &s.memory
	sizeBytes := memory.fixedBytes + roundInputBytes(s.input.bufferBytes-coveredIdleInputBytes)
	if s.state != streamIdle {
		inputBytes := s.getUncoveredInputBytesLocked()
		memory.pausedInput.tryResize(min(memory.pausedInput.reservedBytes, inputBytes))
		sizeBytes = memory.fixedBytes + s.method.getRunningBytes() + inputBytes - memory.pausedInput.reservedBytes
	}
	return memory.tryResize(sizeBytes)
}

func (s *Stream) getUncoveredInputBytesLocked() int64 {
	return roundInputBytes(max(s.input.bufferBytes, s.input.expectedBufferBytes) - s.input.prepaidBytes - coveredInputBytes)
}

// tryChargePausedInputLocked follows a failure of updateChargeLocked for a call that can pause, and makes the next one succeed.
func (s *Stream) tryChargePausedInputLocked() bool {
	memory := &s.memory
	if memory.pausedInput.reservation == nil {
		memory.pausedInput.reservation = s.method.Pools.PausedInput.NewReservation(s.connection.clientID)
	}
	missingBytes := memory.fixedBytes + s.method.getRunningBytes() + s.getUncoveredInputBytesLocked() - memory.reservedBytes
	return memory.pausedInput.tryResize(max(0, missingBytes))
}

// releaseMemoryLocked may be called repeatedly.
func (s *Stream) releaseMemoryLocked() {
	memory := &s.memory
	memory.reservation.Release()
	memory.idleReservation.Release()
	memory.pausedInput.tryResize(0)
	if memory.isPrepaid {
		s.connection.usedPrepayments = slices.DeleteFunc(s.connection.usedPrepayments, func(method *servedMethod) bool { return method == s.method })
	}
	if memory.isRenewalStream {
		memory.isRenewalStream = false
		s.connection.renewalStreamCount--
	}
	memory.reservedBytes, memory.isPrepaid, memory.isReleased = 0, false, true
	s.setPauseRoleLocked(pauseUncounted)
}
