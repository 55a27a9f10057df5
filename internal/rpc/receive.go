package rpc

import (
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/budget"
)

const (
	// frameOverheadBytes is the memory of a buffered frame, apart from its data.
	frameOverheadBytes = 64
	// coveredInputBytes of buffered frames are part of a stream's fixed cost.
	coveredInputBytes = 5 << 10
	// receiveTimeout limits the wait for a request that the client has announced.
	// pressureReceiveTimeout replaces it while the stream's pool is nearly full.
	receiveTimeout         = 10 * time.Second
	pressureReceiveTimeout = 2 * time.Second
)

// streamInput is the state of a stream's received data, under connection.mutex.
type streamInput struct {
	// unreadBytes of data are in the transport, where they take bufferBytes of memory.
	unreadBytes, bufferBytes int64
	// prepaidBytes of bufferBytes are covered by the reservation of the message being read.
	prepaidBytes int64
	// waitStartSweep is the sweep since which the client owes a request, or zero.
	waitStartSweep int64
	// isRunning is true while pauseState.runningCount includes the stream.
	isRunning bool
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
func (c *connection) admitData(streamID uint32, sizeBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.streams[streamID]
	if s == nil || s.input.refusal != nil || !s.drainProgressTime.IsZero() {
		// An empty frame may half-close the stream, which spares the client a reset.
		return sizeBytes == 0 && (s == nil || s.input.refusal == nil)
	}
	if sizeBytes > 0 {
		s.setRunningLocked(true)
		s.input.unreadBytes += int64(sizeBytes)
		s.input.bufferBytes += computeFrameCostBytes(sizeBytes)
		s.chargeInputLocked()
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

func (s *Stream) chargeInputLocked() {
	sizeBytes := s.fixedBytes + max(0, s.input.bufferBytes-s.input.prepaidBytes-coveredInputBytes)
	if addedBytes := sizeBytes - s.reservedBytes; !s.resizeReservationLocked(sizeBytes) {
		s.refuseInputLocked(s.method.Pools.Streams.Refuse(addedBytes))
	}
}

func (s *Stream) refuseInputLocked(refusal error) {
	if s.input.refusal == nil {
		s.input.refusal = refusal
		s.cancel()
	}
}

func (s *Stream) enforceReceiveTimeoutLocked() {
	if s.input.waitStartSweep == 0 {
		return
	}
	waitDuration := time.Duration(s.connection.server.sweepCount.Load()-s.input.waitStartSweep) * sweepInterval
	if waitDuration > receiveTimeout || waitDuration > pressureReceiveTimeout && s.method.Pools.Streams.IsContended() {
		s.refuseInputLocked(fmt.Errorf("%w: the request did not arrive in %s", budget.ErrExhausted, waitDuration))
	}
}

// setWaiting starts or stops the receive timeout.
func (s *Stream) setWaiting(isWaiting bool, prepaidBytes int64) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.input.waitStartSweep, s.input.prepaidBytes = 0, prepaidBytes
	if isWaiting {
		s.input.waitStartSweep = s.connection.server.sweepCount.Load()
	}
	s.chargeInputLocked()
}

// endReceive releases the frames of the sizeBytes that were read, and returns the refusal that caused err, or else err.
func (s *Stream) endReceive(sizeBytes int64, err error) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	input := &s.input
	input.waitStartSweep = 0
	if err == nil {
		input.bufferBytes -= input.bufferBytes * sizeBytes / max(input.unreadBytes, sizeBytes)
		input.unreadBytes, input.prepaidBytes = input.unreadBytes-sizeBytes, 0
		s.chargeInputLocked()
	}
	if err != nil && input.refusal != nil {
		return input.refusal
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
	if s.receiveHeader[0] != 0 {
		return nil, status.Error(codes.Unimplemented, "grpc: compressed messages are not supported")
	}
	server := s.connection.server
	sizeBytes := int64(binary.BigEndian.Uint32(s.receiveHeader[1:]))
	if limitBytes := int64(server.options.MaxMessageBytes); sizeBytes > limitBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, limitBytes)
	}
	reservation, err := s.readMessage(sizeBytes, message)
	if err = s.endReceive(messageHeaderBytes+sizeBytes, err); err != nil {
		reservation.Release()
		return nil, err
	}
	server.metrics.receivedBytes.Add(float64(sizeBytes))
	return reservation, nil
}

// readMessage reserves a large message before it reads the body. A small one
// arrives in the stream's window in any case, so it is read first, and a client
// that withholds it holds no memory that others wait for. The reservation may
// accompany an error.
func (s *Stream) readMessage(sizeBytes int64, message proto.Message) (reservation *budget.Reservation, err error) {
	pools, requiredBytes := s.method.Pools, sizeBytes*budget.RequestExpansionFactor
	var prepaidBytes int64
	if requiredBytes > budget.SmallMessageBytes {
		s.connection.addLargeReceives(1)
		defer s.connection.addLargeReceives(-1)
		s.setWaiting(false, 0)
		if reservation, err = pools.LargeMessages.Reserve(s.ctx, s.GetClientID(), requiredBytes); err != nil {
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

	structureBytes := estimateStructureBytes(encoded, message.ProtoReflect().Descriptor())
	requiredBytes += structureBytes
	pool := pools.Messages
	if requiredBytes > budget.SmallMessageBytes {
		pool = pools.LargeMessages
	}
	switch {
	case requiredBytes > s.connection.server.options.Plan.MaxDecodedRequestBytes:
		return reservation, status.Errorf(codes.InvalidArgument,
			"levee: the request has too many or too deeply nested operations to decode in %d bytes", s.connection.server.options.Plan.MaxDecodedRequestBytes)
	case reservation != nil:
		// Waiting while holding a part of the pool could deadlock.
		if structureBytes > 0 && !reservation.TryGrow(structureBytes) {
			return reservation, pool.Refuse(structureBytes)
		}
	default:
		var isReserved bool
		if reservation, isReserved = pool.TryReserve(s.GetClientID(), requiredBytes); !isReserved {
			s.setWaiting(false, 0)
			if reservation, err = pool.Reserve(s.ctx, s.GetClientID(), requiredBytes); err != nil {
				return nil, err
			}
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return reservation, status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return reservation, nil
}
