package rpc

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/budget"
)

const (
	messageHeaderBytes = 5
	// The heap and stacks of an open stream, with coveredInputBytes and coveredMetadataBytes.
	unaryStreamBytes     = 12 << 10
	streamingStreamBytes = 24 << 10
	coveredMetadataBytes = 1 << 10
	// metadataValueBytes is the memory of one metadata value, apart from its text.
	metadataValueBytes = 96
)

// transportReader is the read side of grpc-go's transport stream.
type transportReader interface {
	ReadMessageHeader(header []byte) error
	Read(sizeBytes int) (mem.BufferSlice, error)
}

// Stream is one RPC. One goroutine may receive while another sends. Neither may
// continue after the handler has returned.
type Stream struct {
	connection *connection
	method     *servedMethod
	id         uint32
	startTime  time.Time
	// openError is the refusal of a stream that was not admitted.
	openError error
	// transportContext ends when the transport drops the stream. ctx, its child, also ends at Interrupt.
	transportContext context.Context
	ctx              context.Context
	cancel           context.CancelFunc
	metadata         metadata.MD
	transport        transportReader
	receiveHeader    [messageHeaderBytes]byte

	// The next three fields belong to the sending goroutine. sendHeader precedes
	// the next piece, and unwrittenBytes is what the current message still lacks.
	sendHeader     []byte
	unwrittenBytes int
	// isInsideMessage is true while the transport has only a part of a message.
	isInsideMessage bool

	// The fields below are protected by connection.mutex.
	input streamInput
	// reservation holds reservedBytes >= fixedBytes of the method's stream pool. The rest is for input.
	reservation               *budget.Reservation
	reservedBytes, fixedBytes int64
	// isStarted is set when the handler starts, or when it no longer may.
	isStarted   bool
	firstPiece  *piece
	queuedBytes int64
	// drained, if not nil, is closed when queuedBytes decreases.
	drained chan struct{}
	// drainProgressTime is zero until the handler returns.
	drainProgressTime time.Time
}

// reserveMemory charges the stream. It does not wait, because a waiting stream costs as much as an open one.
func (s *Stream) reserveMemory() error {
	s.fixedBytes = streamingStreamBytes
	if s.method.Kind == Unary {
		s.fixedBytes = unaryStreamBytes
	}
	var metadataBytes int64
	for key, values := range s.metadata {
		for _, value := range values {
			metadataBytes += int64(len(key)+len(value)) + metadataValueBytes
		}
	}
	s.fixedBytes += max(0, metadataBytes-coveredMetadataBytes)

	connection, pool := s.connection, s.method.Pools.Streams
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.streams == nil {
		connection.streams, connection.heldBytes = map[uint32]*Stream{}, map[*budget.Pool]int64{}
	}
	s.id, s.reservation = connection.headersStreamID, pool.NewReservation(connection.clientID)
	s.takeNextStreamLocked()
	if connection.isClosed || !s.resizeReservationLocked(s.fixedBytes) {
		s.resizeReservationLocked(0)
		return pool.Refuse(s.fixedBytes)
	}
	connection.streams[s.id] = s
	if s.method.Kind != Bidirectional {
		s.input.waitStartSweep = connection.server.sweepCount.Load()
	}
	return nil
}

// resizeReservationLocked reports false, and changes nothing, if the connection may not have more of the pool.
func (s *Stream) resizeReservationLocked(sizeBytes int64) bool {
	connection, pool, addedBytes := s.connection, s.method.Pools.Streams, sizeBytes-s.reservedBytes
	switch {
	case addedBytes == 0:
		return true
	case addedBytes < 0:
		s.reservation.Shrink(sizeBytes)
	case !s.reservation.TryGrow(addedBytes):
		return false
	}
	s.reservedBytes = sizeBytes
	connection.heldBytes[pool] += addedBytes
	return true
}

// startHandler reports whether the handler may run.
func (s *Stream) startHandler(transport grpc.ServerTransportStream) bool {
	s.transport = transport.(transportReader)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	wasAbandoned := s.isStarted
	s.isStarted = true
	return !wasAbandoned
}

// abandonIfUnstartedLocked releases a stream that has ended before its handler
// started. grpc-go never calls the handler of a stream whose deadline has passed.
func (s *Stream) abandonIfUnstartedLocked() {
	if !s.isStarted {
		s.isStarted = true
		s.releaseIfDrainedLocked()
	}
}

// finishHandler runs when the handler returns. The stream stays charged until its bytes are sent.
func (s *Stream) finishHandler(isSuccessful bool) {
	// After a truncated message, a client reports Internal whatever the status is.
	// A closed connection is Unavailable, which it retries.
	if s.isInsideMessage && s.transportContext.Err() == nil {
		s.CloseConnection()
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.drainProgressTime = time.Now()
	if isSuccessful {
		s.connection.completedCount++
	}
	s.releaseIfDrainedLocked()
}

func (s *Stream) releaseIfDrainedLocked() {
	if s.firstPiece == nil {
		delete(s.connection.streams, s.id)
		s.resizeReservationLocked(0)
		s.setRunningLocked(false)
	}
}

// Context ends when the client cancels, the connection closes, or Interrupt is called.
func (s *Stream) Context() context.Context { return s.ctx }

// GetClientID identifies the stream's connection.
func (s *Stream) GetClientID() budget.ClientID { return s.connection.clientID }

// GetMetadata returns the request's values for a lower-case key. The caller must not change them.
func (s *Stream) GetMetadata(key string) []string { return s.metadata[key] }

// Interrupt fails the current and all later calls that receive, write or wait.
// The handler's status then reaches the client after the bytes already written.
// Any goroutine may call it.
func (s *Stream) Interrupt() { s.cancel() }

// CloseConnection resets the connection, which ends all of its streams without a status.
func (s *Stream) CloseConnection() { s.connection.resetConnection() }
