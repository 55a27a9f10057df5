package rpc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
)

const (
	// frameOverheadBytes is the memory of a buffered frame, apart from its data.
	frameOverheadBytes = 64
	// coveredInputBytes of buffered frames are part of a running handler's charge,
	// and coveredIdleInputBytes part of an idle stream's.
	coveredInputBytes     = 5 << 10
	coveredIdleInputBytes = 512
	// coveredRequestBytes of a decoded request need no reservation of their own.
	coveredRequestBytes = 256
	// receiveTimeout limits the wait for a request that the client has announced.
	receiveTimeout = 10 * time.Second
	// A request that arrives at minReceiveBytesPerSecond has no timeout, unless others need its memory.
	minReceiveBytesPerSecond = 1 << 10
	// Nor has one whose connection receives DATA frames of largeFrameBytes.
	largeFrameBytes = 8 << 10
)

// streamInput is the state of a stream's received data, under connection.mutex.
type streamInput struct {
	// unreadBytes of data are in the transport, where they take bufferBytes of memory.
	unreadBytes, bufferBytes int64
	// prepaidBytes of bufferBytes are covered by the reservation of the message being read.
	prepaidBytes int64
	// expectedBufferBytes is what bufferBytes will be when the message being read has arrived, if that is charged in advance.
	expectedBufferBytes int64
	window              requestWindow
	// waitStartTime is the running time since which the member waits for a request, or zero.
	waitStartTime time.Duration
	// arrivalTime is the running time of the latest DATA frame.
	arrivalTime time.Duration
	// hasRequest is set when Receive returns a message.
	hasRequest bool
	// hasUnreadEnd is true from the client's half-close until Receive returns io.EOF.
	hasUnreadEnd bool
	pauseRole    pauseRole
	// refusal, once set, discards all further data and fails Receive.
	refusal error
}

// computeFrameCostBytes returns the memory in which grpc-go keeps a DATA frame.
func computeFrameCostBytes(sizeBytes int) int64 {
	switch {
	case mem.IsBelowBufferPoolingThreshold(sizeBytes):
		return int64(sizeBytes) + frameOverheadBytes
	case sizeBytes <= 4<<10:
		return 4<<10 + frameOverheadBytes
	default:
		return 16<<10 + frameOverheadBytes
	}
}

// admitData charges a DATA frame to its stream, and reports false if the frame must be discarded.
func (c *connection) admitData(header *frameHeader) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, sizeBytes := c.streams[header.getStreamID()], header.getPayloadBytes()
	if s == nil || s.input.refusal != nil || s.state == streamFinished {
		// An empty frame may half-close the stream, which spares the client a reset.
		return sizeBytes == 0 && (s == nil || s.input.refusal == nil)
	}
	s.input.hasUnreadEnd = header.isLastOfSender()
	if sizeBytes > 0 {
		s.input.arrivalTime = c.server.getRunningTime()
		if sizeBytes >= largeFrameBytes {
			c.largeFrameTime = s.input.arrivalTime
		}
		s.input.unreadBytes += int64(sizeBytes)
		s.input.bufferBytes += computeFrameCostBytes(sizeBytes)
		for pool := s.method.Pools.Streams; !c.reserveOrPreemptLocked(pool, &s.memory.charge, s.updateChargeLocked); {
			// The last running call can end during the attempt to preempt.
			if !s.tryPauseForDataLocked() && !s.updateChargeLocked() {
				s.refuseInputLocked(pool.Refuse(computeFrameCostBytes(sizeBytes)))
				break
			}
		}
		s.extendWindowLocked(sizeBytes)
	}
	if header.isLastOfSender() || s.input.refusal != nil {
		s.markRunningLocked()
	}
	return s.input.refusal == nil
}

func (c *connection) removePadding(streamID uint32, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.streams[streamID]; s != nil {
		s.input.unreadBytes -= sizeBytes
	}
}

// refuseInputLocked leaves the interruption of a new stream to startHandler. grpc-go
// answers DeadlineExceeded if it finds the context canceled right after admitStream.
func (s *Stream) refuseInputLocked(refusal error) {
	s.input.refusal = cmp.Or(s.input.refusal, refusal)
	if s.state != streamAdmitted {
		s.cancel()
	}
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
	waitDuration := s.getWaitDurationLocked()
	if waitDuration < receiveTimeout {
		return
	}
	isArriving := s.connection.server.getRunningTime()-s.input.arrivalTime < receiveTimeout &&
		s.input.unreadBytes >= int64(waitDuration/time.Second)*minReceiveBytesPerSecond
	// HTTP/2 sends one frame for each request in turn.
	isBehindOthers := s.connection.largeFrameTime != 0 && s.connection.server.getRunningTime()-s.connection.largeFrameTime < receiveTimeout
	if !isArriving && !isBehindOthers || s.input.prepaidBytes > 0 && s.method.Pools.LargeMessages.IsContended() {
		s.refuseInputLocked(fmt.Errorf("%w: the request did not arrive in %s", budget.ErrExhausted, receiveTimeout))
	}
}

// setWaiting starts or stops the receive timeout. The client may send the whole message once that has started.
func (s *Stream) setWaiting(isWaiting bool, prepaidBytes int64) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.input.waitStartTime, s.input.prepaidBytes = 0, prepaidBytes
	if isWaiting {
		s.startReceiveTimeoutLocked()
		s.input.window.hasMemory = true
		s.extendWindowLocked(0)
	}
	s.updateChargeLocked()
}

// endReceive releases the frames of the sizeBytes that were read, and returns the stream's refusal, or else err.
func (s *Stream) endReceive(sizeBytes int64, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) || sizeBytes > 0 && errors.Is(err, io.EOF) {
		err = status.Error(codes.Internal, "grpc: the client closed the stream inside a message")
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	input := &s.input
	input.waitStartTime = 0
	input.hasUnreadEnd = input.hasUnreadEnd && !errors.Is(err, io.EOF)
	if err = cmp.Or(input.refusal, err); err == nil {
		input.bufferBytes -= input.bufferBytes * sizeBytes / max(input.unreadBytes, sizeBytes)
		input.unreadBytes, input.prepaidBytes, input.hasRequest = input.unreadBytes-sizeBytes, 0, true
		input.expectedBufferBytes = 0
		s.markRunningLocked()
		s.updateChargeLocked()
	}
	return err
}

// Receive reserves memory for the next message, and reads it into message. The
// caller releases the reservation when it no longer needs the message. After the
// client's half-close it returns io.EOF.
func (s *Stream) Receive(message proto.Message) (*budget.Reservation, error) {
	if err := s.transport.ReadMessageHeader(s.receiveHeader[:]); err != nil {
		return nil, s.endReceive(0, err)
	}
	if err := s.checkCompressionFlag(s.receiveHeader[0]); err != nil {
		return nil, err
	}
	server := s.connection.server
	sizeBytes := int64(binary.BigEndian.Uint32(s.receiveHeader[1:]))
	if limitBytes := int64(server.options.MaxMessageBytes); sizeBytes > limitBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, limitBytes)
	}
	if s.recordRequestSize(sizeBytes) {
		defer s.connection.endLargeWrite()
	}
	reservation, err := s.readMessage(sizeBytes, message)
	if err = s.endReceive(messageHeaderBytes+sizeBytes, err); err != nil {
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
// for. It counts as large if its stream has no memory for the body. The reservation
// may accompany an error.
func (s *Stream) readMessage(sizeBytes int64, message proto.Message) (reservation *budget.Reservation, err error) {
	isCompressed, requiredBytes := s.receiveHeader[0] == compressedFlag, sizeBytes*budget.RequestExpansionFactor
	var prepaidBytes, allowanceBytes int64
	if requiredBytes > budget.SmallMessageBytes || !s.tryReserveBody(sizeBytes) {
		s.connection.addLargeReceives(1)
		defer s.connection.addLargeReceives(-1)
		s.setWaiting(false, 0)
		if isCompressed {
			// The expanded size is at the end of the body.
			requiredBytes = int64(s.connection.server.options.MaxMessageBytes)*budget.RequestExpansionFactor + inflaterBytes
		}
		allowanceBytes = s.getStructureAllowanceBytes(message, requiredBytes)
		if reservation, err = s.method.Pools.LargeMessages.Reserve(s.ctx, s.GetClientID(), requiredBytes+allowanceBytes); err != nil {
			return nil, err
		}
		// The frames are freed before the decoded message is copied into a command.
		prepaidBytes = requiredBytes - sizeBytes
	}
	s.setWaiting(true, prepaidBytes)
	body, err := s.transport.Read(int(sizeBytes))
	if err != nil {
		return reservation, err
	}
	var encoded []byte
	if len(body) == 1 {
		encoded = body[0].ReadOnlyData()
		defer body.Free()
	} else {
		encoded = body.Materialize()
		body.Free()
	}
	if isCompressed {
		if reservation == nil {
			allowanceBytes = s.getStructureAllowanceBytes(message, getExpandedBytes(encoded)*budget.RequestExpansionFactor)
		}
		if encoded, reservation, err = s.expandRequest(encoded, reservation, allowanceBytes); err != nil {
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
	s.setWaiting(false, requiredBytes)
	return pool.Reserve(s.ctx, s.GetClientID(), requiredBytes)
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
	s.setWaiting(false, 0)
	return pool.Reserve(s.ctx, s.GetClientID(), requiredBytes)
}
