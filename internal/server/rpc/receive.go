package rpc

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2/grpccall"
)

const (
	// coveredInputBytes of unread input are part of a running handler's charge,
	// and coveredIdleInputBytes part of an idle stream's.
	coveredInputBytes     = 4 << 10
	coveredIdleInputBytes = 512
	// coveredRequestBytes of a decoded request need no reservation of their own.
	coveredRequestBytes = 256
	// receiveTimeout limits the wait for a request that the client has announced.
	receiveTimeout = 10 * time.Second
	// A request that arrives at minReceiveBytesPerSecond has no timeout, unless others need its memory.
	minReceiveBytesPerSecond = 1 << 10
	// Nor has one whose connection receives inputProgressBytes in each receiveTimeout.
	inputProgressBytes = 8 << 10
)

// streamInput is the state of a stream's requests, under connection.mutex.
type streamInput struct {
	// consumedBytes is the size of all received messages. Only the receiving goroutine changes it.
	consumedBytes int64
	// bodyBytes is the buffer of the message being read, if the stream's charge holds that.
	bodyBytes int64
	// waitStartTime is the running time since which the member waits for a request, or zero.
	waitStartTime time.Duration
	// arrivalTime is the running time at which the stream was first seen to have received arrivedBytes.
	arrivalTime  time.Duration
	arrivedBytes int64
	// isBodyAwaited means that pauseState.awaitedBodyCount includes the stream.
	isBodyAwaited bool
	// holdsLargeMessage means that the awaited request has memory of RequestPools.LargeMessages.
	holdsLargeMessage bool
	// hasRequest is set when Receive returns a message.
	hasRequest bool
	// refusal, once set, discards all further data and fails Receive.
	refusal error
}

func (s *Stream) refuseInputLocked(refusal error) {
	s.input.refusal = cmp.Or(s.input.refusal, refusal)
	if s.transport.CancelContext(); s.state == streamIdle {
		go s.Interrupt()
	}
}

// measureSilenceLocked returns the running time since the stream last received data.
func (s *Stream) measureSilenceLocked() time.Duration {
	now := s.connection.server.getRunningTime()
	if receivedBytes := s.transport.GetStream().GetReceivedBytes(); receivedBytes != s.input.arrivedBytes {
		s.input.arrivalTime, s.input.arrivedBytes = now, receivedBytes
	}
	return now - s.input.arrivalTime
}

func (s *Stream) startReceiveTimeoutLocked() {
	s.input.waitStartTime = s.connection.server.getRunningTime()
	s.connection.requestSweep()
}

// getWaitDurationLocked returns the whole sweep intervals for which the client has withheld a request.
func (s *Stream) getWaitDurationLocked() time.Duration {
	if s.input.waitStartTime == 0 {
		return 0
	}
	return max(0, s.connection.server.getRunningTime()-s.input.waitStartTime-sweepInterval)
}

func (s *Stream) enforceReceiveTimeoutLocked() {
	if s.input.waitStartTime == 0 {
		return
	}
	silence, waitDuration := s.measureSilenceLocked(), s.getWaitDurationLocked()
	if waitDuration < receiveTimeout {
		return
	}
	isArriving := silence < receiveTimeout && s.input.arrivedBytes-s.input.consumedBytes >= int64(waitDuration/time.Second)*minReceiveBytesPerSecond
	// HTTP/2 sends one frame for each request in turn.
	progressTime := time.Duration(s.connection.transport.Load().progressTime.Load())
	isBehindOthers := progressTime != 0 && s.connection.server.getRunningTime()-progressTime < receiveTimeout
	if !isArriving && !isBehindOthers || s.input.holdsLargeMessage && s.method.Pools.LargeMessages.IsContended() {
		cause := budget.ErrExhausted
		if s.state == streamQueued {
			cause = s.newAdmissionError()
		}
		s.refuseInputLocked(fmt.Errorf("%w: the request did not arrive in %s", cause, receiveTimeout))
	}
}

// stopReceiveTimeout precedes a wait that is not for the client's request.
func (s *Stream) stopReceiveTimeout() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.stopReceiveTimeoutLocked()
}

func (s *Stream) stopReceiveTimeoutLocked() {
	if s.input.isBodyAwaited {
		s.connection.pause.awaitedBodyCount--
	}
	s.input.waitStartTime, s.input.isBodyAwaited, s.input.holdsLargeMessage = 0, false, false
}

// tryReserveBody adds the buffer of a small request to the stream's charge.
func (s *Stream) tryReserveBody(sizeBytes int64) bool {
	if sizeBytes <= coveredInputBytes {
		return true
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.connection.reserveOrPreemptLocked(s.method.Pools.Streams, &s.memory.charge, func() bool {
		// RequestPools.PausedInput is left to the input that the client has already sent.
		return !s.acceptsInputLocked() || s.memory.tryResize(s.getRunningChargeLocked(sizeBytes)) && s.trySetInputLocked(&s.input.bodyBytes, sizeBytes)
	})
}

// readBody lets the client send the rest of a message, whose sizeBytes are reserved.
func (s *Stream) readBody(sizeBytes int64, isLarge bool) ([]byte, error) {
	if s.transport.GetStream().GetReceivedBytes() < s.input.consumedBytes+grpccall.MessagePrefixBytes+sizeBytes {
		s.connection.mutex.Lock()
		s.connection.pause.awaitedBodyCount++
		s.input.isBodyAwaited, s.input.holdsLargeMessage = true, isLarge
		s.startReceiveTimeoutLocked()
		s.connection.mutex.Unlock()
	}
	body := make([]byte, sizeBytes)
	return body, s.transport.ReadMessageBody(body)
}

// endReceive records that sizeBytes were read, and returns the stream's refusal, or else err.
func (s *Stream) endReceive(sizeBytes int64, err error) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.stopReceiveTimeoutLocked()
	s.trySetInputLocked(&s.input.bodyBytes, 0)
	if err = cmp.Or(s.input.refusal, err); err == nil {
		s.input.consumedBytes, s.input.hasRequest = s.input.consumedBytes+sizeBytes, true
		s.setWritePhaseLocked(writeComplete)
	}
	return err
}

// Receive reserves memory for the next message, and reads it into message. The
// caller releases the reservation when it no longer needs the message. After the
// client's half-close it returns io.EOF.
func (s *Stream) Receive(message proto.Message) (*budget.Reservation, error) {
	server := s.connection.server
	header, err := s.transport.ReadMessageHeader(server.options.MaxMessageBytes)
	if err != nil {
		return nil, s.endReceive(0, err)
	}
	sizeBytes := int64(header.SizeBytes)
	reservation, err := s.readMessage(sizeBytes, header.IsCompressed, message)
	if err = s.endReceive(grpccall.MessagePrefixBytes+sizeBytes, err); err != nil {
		reservation.Release()
		return nil, err
	}
	s.method.metrics.receivedMessages.Inc()
	s.call.RecordRequest(message, sizeBytes)
	server.metrics.receivedBytes.Add(float64(sizeBytes))
	return reservation, nil
}

// readMessage reserves a large message before it reads the body. A small one
// is read first, so a client that withholds it holds no memory that others wait
// for. A write counts as large if its stream has no memory for the body. The reservation
// may accompany an error.
func (s *Stream) readMessage(sizeBytes int64, isCompressed bool, message proto.Message) (reservation *budget.Reservation, err error) {
	requiredBytes := sizeBytes * budget.RequestExpansionFactor
	var allowanceBytes int64
	if isSmall := requiredBytes <= budget.SmallMessageBytes; !isSmall || !s.tryReserveBody(sizeBytes) {
		if isSmall && !s.method.isWrite() {
			return nil, s.method.Pools.Streams.Refuse(sizeBytes)
		}
		s.stopReceiveTimeout()
		if isCompressed {
			// The expanded size is at the end of the body.
			requiredBytes = int64(s.connection.server.options.MaxMessageBytes)*budget.RequestExpansionFactor + grpccall.GzipDecoderBytes
		}
		allowanceBytes = s.getStructureAllowanceBytes(message, requiredBytes)
		if reservation, err = s.method.Pools.LargeMessages.Reserve(s.Context(), s.GetClientID(), requiredBytes+allowanceBytes); err != nil {
			return nil, err
		}
	}
	encoded, err := s.readBody(sizeBytes, reservation != nil)
	if err != nil {
		return reservation, err
	}
	if isCompressed {
		var expandedBytes int
		if expandedBytes, err = grpccall.GzipMessage(encoded).GetDecodedBytes(s.connection.server.options.MaxMessageBytes); err != nil {
			return reservation, err
		}
		if reservation == nil {
			allowanceBytes = s.getStructureAllowanceBytes(message, int64(expandedBytes)*budget.RequestExpansionFactor)
		}
		if encoded, reservation, err = s.expandRequest(encoded, int64(expandedBytes), reservation, allowanceBytes); err != nil {
			return reservation, err
		}
	}

	structureBytes := estimateStructureBytes(encoded, message.ProtoReflect().Descriptor())
	requiredBytes = int64(len(encoded))*budget.RequestExpansionFactor + structureBytes
	switch limitBytes := s.connection.server.options.Plan.MaxDecodedRequestBytes; {
	case requiredBytes > limitBytes:
		return reservation, status.Errorf(codes.InvalidArgument,
			"levee: the request has too many or too deeply nested operations to decode in %d bytes", limitBytes)
	case allowanceBytes > structureBytes:
		reservation.Shrink(requiredBytes)
	case reservation != nil:
		if structureBytes > allowanceBytes && !reservation.TryGrow(structureBytes-allowanceBytes) {
			if reservation, err = s.moveToNestedMessages(reservation, requiredBytes); err != nil {
				return nil, err
			}
		}
	case requiredBytes > coveredRequestBytes:
		if reservation, err = s.reserveRequest(requiredBytes); err != nil {
			return nil, err
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return reservation, status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return reservation, nil
}

// moveToNestedMessages replaces held, which cannot grow to requiredBytes. Requests that waited for
// more of the pool of which they hold a part could deadlock.
func (s *Stream) moveToNestedMessages(held *budget.Reservation, requiredBytes int64) (*budget.Reservation, error) {
	defer held.Release()
	pool := s.connection.server.options.Plan.NestedMessages
	if requiredBytes > pool.GetStatus().LimitBytes {
		return nil, pool.Refuse(requiredBytes)
	}
	s.stopReceiveTimeout()
	return pool.Reserve(s.Context(), s.GetClientID(), requiredBytes)
}

func (s *Stream) getRequestPool(requiredBytes int64) *budget.Pool {
	if requiredBytes > budget.SmallMessageBytes {
		return s.method.Pools.LargeMessages
	}
	return s.method.Pools.Messages
}

// reserveRequest stops the receive timeout if it has to wait.
func (s *Stream) reserveRequest(requiredBytes int64) (*budget.Reservation, error) {
	pool := s.getRequestPool(requiredBytes)
	if reservation, isReserved := pool.TryReserve(s.GetClientID(), requiredBytes); isReserved {
		return reservation, nil
	}
	s.stopReceiveTimeout()
	return pool.Reserve(s.Context(), s.GetClientID(), requiredBytes)
}
