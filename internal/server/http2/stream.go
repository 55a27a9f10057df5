package http2

import (
	"sync/atomic"

	"golang.org/x/net/http2"
)

// Stream is one request and its response. One goroutine may read while another writes, and any may call the other methods.
type Stream struct {
	connection *Connection
	id         uint32
	request    Request
	// fixedBytes is the stream's memory apart from its input.
	fixedBytes int
	// isAnswered belongs to the Handler, whose Accept or Refuse sets it.
	isAnswered bool
	// receivedBytes is the total of the stream's data, without padding.
	receivedBytes atomic.Int64

	// The connection's mutex protects the fields below. memory is nil before Accept and after the release.
	memory  StreamMemory
	onAbort func()
	// closeError is nil while the stream is in the connection's table.
	closeError error
	isFinished bool
	input      streamInput
	output     streamOutput
	links      schedulerLinks
	stall      stallClock
}

// GetRequest returns the stream's header list.
func (s *Stream) GetRequest() *Request { return &s.request }

// GetID returns the stream's HTTP/2 identifier.
func (s *Stream) GetID() uint32 { return s.id }

// Accept reserves the stream in memory, or reports false, after which it may be repeated. Only the Handler may call it.
//
// After a success the owner must call Finish, even if the stream is aborted: the memory stays reserved until then,
// so a client cannot start unlimited work by resetting streams. onAbort, if not nil, runs at a reset or the connection's end before Finish.
func (s *Stream) Accept(memory StreamMemory, onAbort func()) bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	if s.memory = memory; s.closeError != nil || !memory.TryResize(int64(s.fixedBytes)) {
		s.memory = nil
		return false
	}
	s.isAnswered, s.onAbort = true, onAbort
	return true
}

// Refuse answers with a complete response of one header block, and keeps no state. Only the Handler may call it, in place of Accept.
func (s *Stream) Refuse(response HeaderBlock) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlock()
	if s.isAnswered = true; s.closeError != nil {
		return
	}
	c.control.addRefusal(s.id, response, !s.input.hasEnded)
	c.floodLimit.recordResponseFrame()
	s.closeLocked(ErrStreamFinished)
}

// Finish ends the response with trailers, after the queued output. The stream's memory is released when they have been written or dropped.
func (s *Stream) Finish(trailers HeaderBlock) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	// An aborted stream needs no trailers.
	_ = s.enqueueLocked(&outputItem{headers: trailers, isHeaders: true, endsStream: true})
	s.isFinished, s.onAbort = true, nil
	s.stopInputLocked(ErrStreamFinished)
	s.releaseIfUnusedLocked()
}

// Reset drops the stream's input and output, and sends RST_STREAM. It does nothing to a closed stream.
func (s *Stream) Reset(code http2.ErrCode) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.resetLocked(code)
}

// TryAbortWithHeaders is Reset with a header block, which needs no window, in place of RST_STREAM: trailers if the client has a
// header block, and otherwise response. It reports false, and does nothing, if the stream is open and has sent data.
func (s *Stream) TryAbortWithHeaders(response, trailers HeaderBlock) bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	switch {
	case s.closeError != nil:
		return true
	case s.stall.hasSentData:
		return false
	case s.output.hasSentHeaders:
		response = trailers
	}
	s.connection.control.addRefusal(s.id, response, !s.input.hasEnded)
	s.abortLocked(ErrStreamReset)
	return true
}

func (s *Stream) resetLocked(code http2.ErrCode) {
	if s.closeError == nil {
		s.connection.control.addReset(s.id, code)
		s.abortLocked(ErrStreamReset)
	}
}

func (s *Stream) abortLocked(cause error) {
	// The owner learns of the abort before its other callbacks run.
	s.connection.deferCallbackLocked(s.onAbort)
	s.closeLocked(cause)
	s.stopInputLocked(cause)
	s.dropOutputLocked()
	s.releaseIfUnusedLocked()
}

func (s *Stream) closeLocked(cause error) {
	s.closeError, s.onAbort = cause, nil
	s.connection.streams.removeStream(s)
	if s.input.isPrioritized {
		s.connection.pacer.prioritizedStreamCount--
	}
}

func (s *Stream) releaseIfUnusedLocked() {
	if s.isFinished && s.output.itemCount == 0 && s.memory != nil {
		s.memory.TryResize(0)
		s.memory = nil
	}
}
