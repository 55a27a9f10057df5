package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	// MaxResponseBytes is the size of the largest message that a gRPC client accepts.
	MaxResponseBytes = math.MaxInt32
	// maxQueuedBytes is below grpc-go's write quota, so a write to a writable stream does not block.
	maxQueuedBytes = 32 << 10
	// maxUnreservedBytes is the size of a piece that the stream's own charge covers.
	maxUnreservedBytes = 1 << 10
	// pieceOverheadBytes is the memory of a queued piece, apart from its data.
	pieceOverheadBytes = 384
	// paddingField is a field number that no response has.
	paddingField = 15
)

// zeros is never written, so it takes no physical memory.
var zeros [256 << 10]byte

// piece is the bytes of one WritePiece. It travels to the transport as an empty
// buffer after them, so its last Free means that they have all been copied out.
type piece struct {
	mem.SliceBuffer
	stream         *Stream
	sizeBytes      int64
	reservation    *budget.Reservation
	recycle        func(isReusable bool)
	referenceCount atomic.Int32
	isFinished     atomic.Bool
	// next and previous link the stream's unfinished pieces, under connection.mutex.
	next, previous *piece
}

func (p *piece) Ref() { p.referenceCount.Add(1) }

func (p *piece) Free() {
	if p.referenceCount.Add(-1) == 0 {
		p.releaseOnce(true)
	}
}

// releaseOnce releases the piece, the first time that it is called.
func (p *piece) releaseOnce(isReusable bool) {
	if p.isFinished.Swap(true) {
		return
	}
	if p.recycle != nil {
		p.recycle(isReusable)
	}
	p.reservation.Release()
	for _, notify := range p.unlinkPiece() {
		notify()
	}
}

// unlinkPiece returns the NotifyWritable functions that are due.
func (p *piece) unlinkPiece() (callbacks []func()) {
	stream := p.stream
	stream.connection.mutex.Lock()
	defer stream.connection.mutex.Unlock()
	if p.previous != nil {
		p.previous.next = p.next
	} else {
		stream.firstPiece = p.next
	}
	if p.next != nil {
		p.next.previous = p.previous
	}
	stream.queuedBytes -= p.sizeBytes
	stream.connection.queuedBytes.Add(-p.sizeBytes)
	if stream.queuedBytes <= maxQueuedBytes {
		callbacks, stream.writableCallbacks = stream.writableCallbacks, nil
		stream.writable.Notify()
	}
	stream.releaseIfDrainedLocked()
	return callbacks
}

// Send reserves and writes one message.
func (s *Stream) Send(message proto.Message) error {
	return s.SendAll(1, func(int) proto.Message { return message })
}

// SendAll reserves and writes messageCount messages as one piece. It calls getMessage twice for each, and keeps no result.
func (s *Stream) SendAll(messageCount int, getMessage func(index int) proto.Message) error {
	sizeBytes := messageCount * messageHeaderBytes
	for index := range messageCount {
		sizeBytes += proto.Size(getMessage(index))
	}
	reservation, err := s.ReservePiece(int64(sizeBytes) + pieceOverheadBytes)
	if err != nil {
		return err
	}
	encoded := make([]byte, 0, sizeBytes)
	for index := range messageCount {
		offset, message := len(encoded), getMessage(index)
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded[:offset+messageHeaderBytes], message); err != nil {
			reservation.Release()
			return fmt.Errorf("marshal %T: %w", message, err)
		}
		binary.BigEndian.PutUint32(encoded[offset+1:], uint32(len(encoded)-offset-messageHeaderBytes))
	}
	s.unwrittenBytes = len(encoded)
	s.method.metrics.sentMessages.Add(float64(messageCount))
	return s.WritePiece([][]byte{encoded}, reservation, nil)
}

// ReservePiece waits until the stream is writable, and then for sizeBytes of RequestPools.Responses.
// It has no timeout: a client waits for its own reading, and the stall rule ends those that
// keep it waiting. The reservation is nil if the stream's own charge covers the piece.
func (s *Stream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	queuedBytes := s.getQueuedBytes()
	if queuedBytes == 0 && sizeBytes <= maxUnreservedBytes {
		return nil, nil
	}
	if err := s.method.Pools.Responses.CheckResponseSize(sizeBytes); err != nil {
		return nil, err
	}
	if queuedBytes > maxQueuedBytes {
		if err := s.WaitWritable(s.ctx); err != nil {
			return nil, err
		}
	}
	return s.method.Pools.Responses.ReserveWithoutTimeout(s.ctx, s.GetClientID(), sizeBytes)
}

// TryReservePiece reports false where ReservePiece would wait.
func (s *Stream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	switch queuedBytes := s.getQueuedBytes(); {
	case queuedBytes == 0 && sizeBytes <= maxUnreservedBytes:
		return nil, true
	case queuedBytes > maxQueuedBytes:
		return nil, false
	}
	return s.method.Pools.Responses.TryReserve(s.GetClientID(), sizeBytes)
}

// BeginMessage starts a message of at most MaxResponseBytes. The following
// writes, at least one, must supply exactly sizeBytes. If the handler returns
// after only some of them, the connection is closed.
func (s *Stream) BeginMessage(sizeBytes int) {
	if s.unwrittenBytes != 0 || sizeBytes > MaxResponseBytes {
		panic(fmt.Sprintf("rpc: message of %d bytes begun with %d bytes of the previous one unwritten", sizeBytes, s.unwrittenBytes))
	}
	s.sendHeader = binary.BigEndian.AppendUint32(make([]byte, 1, messageHeaderBytes), uint32(sizeBytes))
	s.unwrittenBytes = sizeBytes
	s.method.metrics.sentMessages.Inc()
}

// WritePiece gives the next bytes of the current message to the transport, without
// copying them. It blocks only if the stream is not writable. After an error, none
// of the bytes are sent and every later write fails.
//
// When the bytes have left, also after an error, reservation is released and recycle runs, on any
// goroutine. Both may be nil. recycle must not block. If isReusable is false the transport may still
// read the buffers, so they must be left to the garbage collector. The outer slice is not retained.
func (s *Stream) WritePiece(buffers [][]byte, reservation *budget.Reservation, recycle func(isReusable bool)) error {
	marker := &piece{stream: s, reservation: reservation, recycle: recycle}
	marker.Ref()
	defer marker.Free()
	data := make(mem.BufferSlice, 0, len(buffers)+1)
	for _, buffer := range buffers {
		if len(buffer) > 0 {
			data = append(data, mem.SliceBuffer(buffer))
			marker.sizeBytes += int64(len(buffer))
		}
	}
	if marker.sizeBytes > int64(s.unwrittenBytes) && s.ctx.Err() == nil {
		panic(fmt.Sprintf("rpc: %d bytes written to a message that lacks %d", marker.sizeBytes, s.unwrittenBytes))
	}
	s.unwrittenBytes -= int(marker.sizeBytes)
	if !s.enqueueMarker(marker) {
		s.cancel()
	}
	s.connection.requestSweep()
	err := s.ctx.Err()
	if err == nil {
		err = writeToTransport(s.transport, s.sendHeader, append(data, marker))
		s.isDropped = err != nil
	}
	s.sendHeader = nil
	if err != nil {
		s.cancel()
		s.unwrittenBytes = 0
		return s.ctx.Err()
	}
	s.isInsideMessage = s.unwrittenBytes > 0
	// The transport never frees a piece that arrives after it dropped the stream.
	// It cancels transportContext before it drops the stream.
	if s.transportContext.Err() != nil {
		marker.releaseOnce(false)
	}
	s.call.RecordResponse(marker.sizeBytes, int64(s.unwrittenBytes))
	s.connection.server.metrics.sentBytes.Add(float64(marker.sizeBytes))
	return nil
}

// NeedsPadding reports whether the client is grpc-go, which replaces the status after a truncated message with Internal.
// No other client may get a padded message, because some libraries return it as a success without reading the status.
func (s *Stream) NeedsPadding() bool { return s.isClientGRPCGo() }

func (s *Stream) isClientGRPCGo() bool {
	return slices.ContainsFunc(s.GetMetadata("user-agent"), func(agent string) bool { return strings.Contains(agent, "grpc-go/") })
}

// TruncateMessage lets the handler's error follow the written part of the current message. Nothing may be written afterwards.
func (s *Stream) TruncateMessage() { s.unwrittenBytes, s.isInsideMessage = 0, false }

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

// enqueueMarker links a piece into the stream, and reports whether the connection is open.
func (s *Stream) enqueueMarker(marker *piece) bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if marker.next = s.firstPiece; marker.next != nil {
		marker.next.previous = marker
	}
	s.firstPiece = marker
	s.queuedBytes, s.hasResponse = s.queuedBytes+marker.sizeBytes, true
	s.connection.queuedBytes.Add(marker.sizeBytes)
	return !s.connection.isClosed
}

// getQueuedBytes returns the total size of the pieces that are not yet released.
func (s *Stream) getQueuedBytes() int64 {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.queuedBytes
}

// IsWritable reports whether the transport has taken enough of the earlier pieces for the next one.
func (s *Stream) IsWritable() bool { return s.getQueuedBytes() <= maxQueuedBytes }

// NotifyWritable calls notify once, on any goroutine, as soon as the stream is
// writable. The end of its connection makes it so. notify must not block.
func (s *Stream) NotifyWritable(notify func()) {
	s.connection.mutex.Lock()
	isWritable := s.queuedBytes <= maxQueuedBytes
	if !isWritable {
		s.writableCallbacks = append(s.writableCallbacks, notify)
	}
	s.connection.mutex.Unlock()
	if isWritable {
		notify()
	}
}

// WaitWritable waits until the stream is writable, or until ctx or the stream ends. Only the sending goroutine may call it.
func (s *Stream) WaitWritable(ctx context.Context) error {
	return s.WaitQueuedAtMost(ctx, maxQueuedBytes)
}

// WaitQueuedAtMost is WaitWritable with a lower limit.
func (s *Stream) WaitQueuedAtMost(ctx context.Context, limitBytes int64) error {
	for {
		s.connection.mutex.Lock()
		isWritable := s.queuedBytes <= limitBytes
		if !isWritable {
			// The member is not waiting for a request.
			s.input.waitStartTime = 0
		}
		if !isWritable && s.writable == nil {
			s.writable = wait.NewSignal()
		}
		s.connection.mutex.Unlock()
		if isWritable {
			return nil
		}
		select {
		case <-s.writable:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

// transportWrite caches the transport's Write method. It can be called only by
// reflection, because the type of its last parameter is internal to grpc-go.
var transportWrite atomic.Pointer[reflect.Method]

func writeToTransport(transport transportStream, header []byte, data mem.BufferSlice) error {
	method := transportWrite.Load()
	if method == nil {
		found, _ := reflect.TypeOf(transport).MethodByName("Write")
		method = &found
		transportWrite.Store(method)
	}
	results := method.Func.Call([]reflect.Value{reflect.ValueOf(transport), reflect.ValueOf(header), reflect.ValueOf(data), reflect.Zero(method.Type.In(3))})
	err, _ := results[0].Interface().(error)
	return err
}
