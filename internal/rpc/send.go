package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// MaxResponseBytes is the size of the largest message that a gRPC client accepts.
const MaxResponseBytes = math.MaxInt32

// piece is the bytes of one Write. It travels to the transport as an empty
// buffer after them, so its last Free means that they have all been copied out.
type piece struct {
	mem.SliceBuffer
	stream         *Stream
	sizeBytes      int64
	release        func(isReusable bool)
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
	if p.release != nil {
		p.release(isReusable)
	}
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
	if stream.drained != nil {
		close(stream.drained)
		stream.drained = nil
	}
	if !stream.drainProgressTime.IsZero() {
		stream.drainProgressTime = time.Now()
		stream.releaseIfDrainedLocked()
	}
}

// Send writes one small message. Only the stream's fixed cost covers its bytes.
func (s *Stream) Send(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("marshal %T: %w", message, err)
	}
	s.BeginMessage(len(encoded))
	return s.Write([][]byte{encoded}, nil)
}

// BeginMessage starts a message of at most MaxResponseBytes. The following
// Write calls, at least one, must supply exactly sizeBytes. If the handler returns
// after only some of them, the connection is closed.
func (s *Stream) BeginMessage(sizeBytes int) {
	if s.unwrittenBytes != 0 || sizeBytes > MaxResponseBytes {
		panic(fmt.Sprintf("rpc: message of %d bytes begun with %d bytes of the previous one unwritten", sizeBytes, s.unwrittenBytes))
	}
	s.sendHeader = binary.BigEndian.AppendUint32(make([]byte, 1, messageHeaderBytes), uint32(sizeBytes))
	s.unwrittenBytes = sizeBytes
}

// Write gives the next bytes of the current message to the transport, without
// copying them. It blocks while 64 KiB or more are queued. After an error, none
// of the bytes are sent and every later Write fails.
//
// release may be nil. It runs exactly once, also after an error, on any
// goroutine, and must not block. If isReusable is false the transport may still
// read the buffers, so they must be left to the garbage collector. The outer
// slice is not retained.
func (s *Stream) Write(buffers [][]byte, release func(isReusable bool)) error {
	marker := &piece{stream: s, release: release}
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
	err := s.ctx.Err()
	if err == nil {
		err = writeToTransport(s.transport, s.sendHeader, append(data, marker))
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
	s.connection.server.metrics.sentBytes.Add(float64(marker.sizeBytes))
	return nil
}

// enqueueMarker links a piece into the stream, and reports whether the connection is open.
func (s *Stream) enqueueMarker(marker *piece) bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if marker.next = s.firstPiece; marker.next != nil {
		marker.next.previous = marker
	}
	s.firstPiece = marker
	s.queuedBytes += marker.sizeBytes
	return !s.connection.isClosed
}

// GetQueuedBytes returns the total size of the pieces that are not yet released.
func (s *Stream) GetQueuedBytes() int64 {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.queuedBytes
}

// WaitQueuedAtMost waits until GetQueuedBytes is at most sizeBytes, or until ctx or the stream ends.
func (s *Stream) WaitQueuedAtMost(ctx context.Context, sizeBytes int64) error {
	for {
		s.connection.mutex.Lock()
		if s.queuedBytes <= sizeBytes {
			s.connection.mutex.Unlock()
			return nil
		}
		if s.drained == nil {
			s.drained = make(chan struct{})
		}
		drained := s.drained
		s.connection.mutex.Unlock()
		select {
		case <-drained:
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

func writeToTransport(transport transportReader, header []byte, data mem.BufferSlice) error {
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
