package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/grpccall"
)

const (
	// MaxResponseBytes is the size of the largest message that a gRPC client accepts.
	MaxResponseBytes = grpccall.MaxResponseBytes
	// WritePiece waits while more than maxQueuedBytes are queued, so that it bounds the pieces that have no reservation.
	maxQueuedBytes = 2 * http2.WritableBytes
	// maxUnreservedBytes is the size of a piece that the stream's own charge covers.
	maxUnreservedBytes = 1 << 10
	// pieceOverheadBytes is the memory of a queued piece, apart from its data. Each further buffer adds bufferOverheadBytes.
	pieceOverheadBytes, bufferOverheadBytes = 384, 24
	// paddingField is a field number that no response has.
	paddingField = 15
)

// zeros is never written, so it takes no physical memory.
var zeros [256 << 10]byte

// Send reserves and writes one message.
func (s *Stream) Send(message proto.Message) error {
	return s.SendAll(1, func(int) proto.Message { return message })
}

// SendAll reserves and writes messageCount messages as one piece. It calls getMessage twice for each, and keeps no result.
//
// Only grpc-go gets several messages in one DATA frame. Erlang's eetcd stops renewing its lease at such a frame.
func (s *Stream) SendAll(messageCount int, getMessage func(index int) proto.Message) error {
	sizeBytes, bufferCount := messageCount*grpccall.MessagePrefixBytes, 1
	for index := range messageCount {
		sizeBytes += proto.Size(getMessage(index))
	}
	if messageCount > 1 && !s.isClientGRPCGo() {
		bufferCount = messageCount
	}
	reservation, err := s.ReservePiece(int64(sizeBytes + pieceOverheadBytes + (bufferCount-1)*bufferOverheadBytes))
	if err != nil {
		return err
	}
	encoded, buffers := make([]byte, 0, sizeBytes), make([][]byte, 0, 1)
	for index := range messageCount {
		offset, message := len(encoded), getMessage(index)
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded[:offset+grpccall.MessagePrefixBytes], message); err != nil {
			reservation.Release()
			return fmt.Errorf("marshal %T: %w", message, err)
		}
		if binary.BigEndian.PutUint32(encoded[offset+1:], uint32(len(encoded)-offset-grpccall.MessagePrefixBytes)); bufferCount > 1 {
			buffers = append(buffers, encoded[offset:])
		}
	}
	if bufferCount == 1 {
		buffers = append(buffers, encoded)
	}
	if messageCount == 1 && sizeBytes > grpccall.MaxInteractiveBytes && !s.method.SendsEvents {
		s.SetBulk(true)
	}
	s.recordMessages(messageCount, len(encoded))
	s.prepareWrite()
	return s.recordWrite(len(encoded), s.transport.WriteMessages(http2.Data{Buffers: buffers, SeparatesBuffers: true, Reservation: reservation}))
}

// SetBulk gives the stream's data the lowest priority of its connection, or else that of live
// events. Both follow small responses and lease renewals. Only the sending goroutine may call it.
func (s *Stream) SetBulk(isBulk bool) {
	if isBulk {
		s.transport.SetPriority(http2.PriorityBulk)
	} else {
		s.transport.SetPriority(http2.PriorityEvents)
	}
}

// ReservePiece waits until the stream is writable, and then for sizeBytes of RequestPools.Responses.
// It has no timeout: a client waits for its own reading, and the stall rule ends the streams that
// keep it waiting, also those of its own connection. The reservation is nil if the stream's own charge covers the piece.
func (s *Stream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	queuedBytes := s.getQueuedBytes()
	if queuedBytes == 0 && sizeBytes <= maxUnreservedBytes {
		return nil, nil
	}
	if err := s.method.Pools.Responses.CheckResponseSize(sizeBytes); err != nil {
		return nil, err
	}
	if queuedBytes > http2.WritableBytes {
		if err := s.WaitWritable(s.Context()); err != nil {
			return nil, err
		}
	}
	return s.waitForPiece(sizeBytes)
}

// TryReservePiece reports false where ReservePiece would wait.
func (s *Stream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	switch queuedBytes := s.getQueuedBytes(); {
	case queuedBytes == 0 && sizeBytes <= maxUnreservedBytes:
		return nil, true
	case queuedBytes > http2.WritableBytes || s.takesHeadroom(sizeBytes, sizeBytes):
		return nil, false
	}
	return s.method.Pools.Responses.TryReserve(s.GetClientID(), sizeBytes)
}

// BeginMessage starts a message of at most MaxResponseBytes. The following
// writes, at least one, must supply exactly sizeBytes. If the handler returns
// after only some of them, the stream ends as with Abort.
func (s *Stream) BeginMessage(sizeBytes int) {
	s.transport.BeginMessage(sizeBytes)
	s.recordMessages(1, sizeBytes)
}

func (s *Stream) recordMessages(messageCount, sizeBytes int) {
	s.unwrittenBytes = sizeBytes
	s.method.metrics.sentMessages.Add(float64(messageCount))
}

// WritePiece gives the next bytes of the current message to the transport, without copying them. Streams may share
// buffers. It blocks only if the stream is not writable. After an error, none of the bytes are sent and every later write fails.
//
// When the bytes have been written or dropped, also after an error, release runs on any goroutine, and
// reservation is released. Both may be nil. release must not block. The outer slice is not retained.
func (s *Stream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	data, sizeBytes := http2.Data{Buffers: buffers, Release: release, Reservation: reservation}, 0
	for _, buffer := range buffers {
		sizeBytes += len(buffer)
	}
	s.prepareWrite()
	return s.recordWrite(sizeBytes, s.transport.WritePiece(data))
}

func (s *Stream) prepareWrite() {
	if s.hasResponse {
		_ = s.WaitQueuedAtMost(s.Context(), maxQueuedBytes) // The write repeats an error.
		return
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.hasResponse = true
}

// recordWrite returns err, the result of a write of sizeBytes.
func (s *Stream) recordWrite(sizeBytes int, err error) error {
	if err != nil {
		return err
	}
	s.unwrittenBytes -= sizeBytes
	s.isInsideMessage = s.unwrittenBytes > 0
	s.call.RecordResponse(int64(sizeBytes), int64(s.unwrittenBytes))
	s.connection.server.metrics.sentBytes.Add(float64(sizeBytes))
	s.connection.requestSweep()
	return nil
}

// NeedsPadding reports whether the client is grpc-go, which replaces the status after a truncated message with Internal.
// No other client may get a padded message, because some libraries return it as a success without reading the status.
func (s *Stream) NeedsPadding() bool { return s.isClientGRPCGo() }

func (s *Stream) isClientGRPCGo() bool {
	return slices.ContainsFunc(s.transport.GetStream().GetRequest().Fields, func(field hpack.HeaderField) bool {
		return field.Name == "user-agent" && strings.Contains(field.Value, "grpc-go/")
	})
}

// TruncateMessage lets the handler's error follow the written part of the current message. Nothing may be written afterwards.
// A call that may have had an effect ends as with Abort instead, because some libraries report a truncated message as an error that is not retryable.
func (s *Stream) TruncateMessage() {
	if s.mayHaveEffect() {
		return
	}
	s.transport.TruncateMessage()
	s.isInsideMessage = false
}

// WritePadding writes sizeBytes, at least 2, of fields that a protobuf decoder skips. It completes
// a message whose content can no longer be read, because grpc-go reports a status only after a whole message.
func (s *Stream) WritePadding(sizeBytes int64) error {
	// A length may have leading zeros, which makes the size of the prefix independent of it.
	lengthBytes := min(sizeBytes-1, binary.MaxVarintLen32)
	sizeBytes -= 1 + lengthBytes
	prefix := protowire.AppendTag(nil, paddingField, protowire.BytesType)
	for index := range lengthBytes {
		prefix = append(prefix, byte(sizeBytes>>(7*index))|0x80)
	}
	prefix[lengthBytes] &^= 0x80
	err := s.WritePiece([][]byte{prefix}, nil, nil)
	for ; sizeBytes > 0 && err == nil; sizeBytes -= int64(len(zeros)) {
		err = s.WritePiece([][]byte{zeros[:min(sizeBytes, int64(len(zeros)))]}, nil, nil)
	}
	return err
}

// getQueuedBytes returns the data that waits for flow control or for the socket.
func (s *Stream) getQueuedBytes() int64 { return s.transport.GetStream().GetQueuedBytes() }

// IsWritable reports whether the transport has taken enough of the earlier pieces for the next one.
func (s *Stream) IsWritable() bool { return s.transport.GetStream().IsWritable() }

// NotifyWritable calls notify once, on any goroutine, as soon as the stream is
// writable. The end of the stream makes it so. notify must not block.
func (s *Stream) NotifyWritable(notify func()) { s.transport.GetStream().NotifyWritable(notify) }

// WaitWritable waits until the stream is writable, or until ctx or the stream ends. Only the sending goroutine may call it.
func (s *Stream) WaitWritable(ctx context.Context) error {
	return s.WaitQueuedAtMost(ctx, http2.WritableBytes)
}

// WaitQueuedAtMost is WaitWritable with another limit.
func (s *Stream) WaitQueuedAtMost(ctx context.Context, limitBytes int64) error {
	if s.getQueuedBytes() <= limitBytes {
		return nil
	}
	// The member is not waiting for a request.
	s.connection.mutex.Lock()
	s.input.waitStartTime = 0
	s.connection.mutex.Unlock()
	return s.transport.WaitQueuedAtMost(ctx, limitBytes)
}
