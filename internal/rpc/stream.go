package rpc

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/budget"
)

const (
	messageHeaderBytes = 5
	// The heap and stacks of an open stream.
	unaryStreamBytes     = 12 << 10
	streamingStreamBytes = 24 << 10
	// bodyTimeout limits how long a client holds a reservation without sending the message.
	bodyTimeout = 10 * time.Second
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
	// transportContext ends when the transport drops the stream. ctx, its child, also ends at Interrupt.
	transportContext context.Context
	ctx              context.Context
	cancel           context.CancelFunc
	metadata         metadata.MD
	transport        transportReader
	pools            budget.RequestPools
	reservation      *budget.Reservation
	receiveHeader    [messageHeaderBytes]byte

	// The next three fields belong to the sending goroutine. sendHeader precedes
	// the next piece, and unwrittenBytes is what the current message still lacks.
	sendHeader     []byte
	unwrittenBytes int
	// isInsideMessage is true while the transport has only a part of a message.
	isInsideMessage bool

	// The fields below are protected by connection.mutex.
	firstPiece  *piece
	queuedBytes int64
	// drained, if not nil, is closed when queuedBytes decreases.
	drained chan struct{}
	// drainProgressTime is zero until the handler returns.
	drainProgressTime time.Time
}

// open charges the stream. It does not wait, because a waiting stream costs as much as an open one.
func (s *Stream) open(transport grpc.ServerTransportStream, method *Method) error {
	s.transport, s.pools = transport.(transportReader), method.Pools
	sizeBytes := int64(streamingStreamBytes)
	if method.Kind == Unary {
		sizeBytes = unaryStreamBytes
	}
	pool, connection := s.pools.Streams, s.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.streamCounts[pool] < fairStreamCount || pool.GetUsedBytes() < pool.GetLimitBytes()/4*3 {
		s.reservation, _ = pool.TryReserve(sizeBytes)
	}
	if s.reservation == nil {
		return pool.Refuse(sizeBytes)
	}
	if connection.streams == nil {
		connection.streams, connection.streamCounts = map[*Stream]struct{}{}, map[*budget.Pool]int{}
	}
	connection.streams[s] = struct{}{}
	connection.streamCounts[pool]++
	return nil
}

// finish runs when the handler returns. The stream stays charged until its bytes are sent.
func (s *Stream) finish() {
	// After a truncated message, a client reports Internal whatever the status is.
	// A closed connection is Unavailable, which it retries.
	if s.isInsideMessage && s.transportContext.Err() == nil {
		s.CloseConnection()
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.drainProgressTime = time.Now()
	s.connection.drainingCount++
	s.releaseIfDrainedLocked()
}

func (s *Stream) releaseIfDrainedLocked() {
	if s.firstPiece == nil {
		delete(s.connection.streams, s)
		s.connection.streamCounts[s.pools.Streams]--
		s.connection.drainingCount--
		s.reservation.Release()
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
func (s *Stream) CloseConnection() { s.connection.reset() }

// Receive reads the next message's length, reserves memory for it, and then
// reads it into message. The caller releases the reservation when it no longer
// needs the message. After the client's half-close it returns io.EOF.
func (s *Stream) Receive(message proto.Message) (*budget.Reservation, error) {
	if err := s.transport.ReadMessageHeader(s.receiveHeader[:]); err != nil {
		return nil, err
	}
	if s.receiveHeader[0] != 0 {
		return nil, status.Error(codes.Unimplemented, "grpc: compressed messages are not supported")
	}
	server := s.connection.server
	sizeBytes := int64(binary.BigEndian.Uint32(s.receiveHeader[1:]))
	if limitBytes := int64(server.options.MaxMessageBytes); sizeBytes > limitBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, limitBytes)
	}
	reservation, err := s.reserveMessage(sizeBytes)
	if err != nil {
		return nil, err
	}
	if err := s.readBody(int(sizeBytes), message); err != nil {
		reservation.Release()
		return nil, err
	}
	server.metrics.receivedBytes.Add(float64(sizeBytes))
	return reservation, nil
}

func (s *Stream) reserveMessage(sizeBytes int64) (*budget.Reservation, error) {
	requiredBytes := sizeBytes * budget.RequestExpansionFactor
	if reservation, ok := s.pools.Messages.TryReserve(requiredBytes); ok {
		return reservation, nil
	}
	// While the stream waits, the transport buffers up to one window of the message.
	windowBytes := min(sizeBytes, streamWindowBytes)
	window, ok := s.pools.Streams.TryReserve(windowBytes)
	if !ok {
		return nil, s.pools.Streams.Refuse(windowBytes)
	}
	defer window.Release()
	return s.pools.Messages.Reserve(s.ctx, s.GetClientID(), requiredBytes)
}

func (s *Stream) readBody(sizeBytes int, message proto.Message) error {
	timer := time.AfterFunc(bodyTimeout, s.cancel)
	body, err := s.transport.Read(sizeBytes)
	timer.Stop()
	if err != nil {
		return err
	}
	defer body.Free()
	var encoded []byte
	if len(body) == 1 {
		encoded = body[0].ReadOnlyData()
	} else {
		encoded = body.Materialize()
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}
