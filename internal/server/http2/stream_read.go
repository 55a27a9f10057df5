package http2

import (
	"context"
	"io"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

// ReadFull fills destination, and grants the client credit for it. So the caller must have reserved destination.
// At the end of the input it returns io.EOF, or io.ErrUnexpectedEOF after some bytes. If ctx ends, the input stops for good.
func (s *Stream) ReadFull(ctx context.Context, destination []byte) error {
	c, input := s.connection, &s.input
	c.mutex.Lock()
	defer c.unlock()
	input.destination = destination
	if input.buffer = input.fillDestination(input.buffer); len(input.buffer) == 0 {
		s.dropBufferLocked()
	}
	s.updateCreditLocked()
	for len(input.destination) > 0 && input.isOpen() {
		// A shorter read may be waiting for a message that the client has not begun.
		if !input.isBodyAwaited && len(destination) > pacedWindowBytes {
			input.isBodyAwaited = true
			c.pacer.awaitedBodyCount++
		}
		if err := s.waitForSignalLocked(ctx, &input.readable); err != nil {
			s.stopInputLocked(err)
		}
	}
	missingBytes := len(input.destination)
	if input.destination = nil; input.stopError != nil || missingBytes == 0 {
		return input.stopError
	}
	if input.isEndRead = true; missingBytes < len(destination) {
		return io.ErrUnexpectedEOF
	}
	return io.EOF
}

// waitForSignalLocked releases the mutex while it waits. It creates the signal, which most streams never need.
func (s *Stream) waitForSignalLocked(ctx context.Context, signal *wait.Signal) error {
	if *signal == nil {
		*signal = wait.NewSignal()
	}
	s.connection.unlock()
	defer s.connection.mutex.Lock()
	select {
	case <-*signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GrowWindow grants a window of at least sizeBytes, for a stream of many small requests, and exempts the stream from pacing.
func (s *Stream) GrowWindow(sizeBytes int) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.input.windowBytes, s.input.hasFixedWindow = max(s.input.windowBytes, sizeBytes), true
	s.updateCreditLocked()
}

// IsReadable reports whether the stream has unread data, an unread end or an error.
func (s *Stream) IsReadable() bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	return s.input.isReadable()
}

// MatchesInput returns the result of matches for the unread data, which it does not consume. matches runs under the connection's mutex.
func (s *Stream) MatchesInput(matches func(data []byte) bool) bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	return matches(s.input.buffer)
}

// NotifyReadable calls notify once, as soon as IsReadable. It lets a stream wait without a goroutine, and replaces an earlier notify.
func (s *Stream) NotifyReadable(notify func()) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.input.onReadable = notify
	s.wakeReaderLocked()
}

// HasPendingInput reports whether data of the stream may be waiting for the server, in its buffer or behind other input. It does not block.
func (s *Stream) HasPendingInput() bool {
	if !s.connection.socket.IsReading() || !s.connection.mutex.TryLock() {
		return true
	}
	defer s.connection.unlock()
	return len(s.input.buffer) > 0
}

// GetReceivedBytes returns the total of the data that has arrived on the stream, read or not. It does not block.
func (s *Stream) GetReceivedBytes() int64 { return s.receivedBytes.Load() }

// StopInput fails the current and all later reads with cause, and discards the input. The response is unaffected.
func (s *Stream) StopInput(cause error) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.stopInputLocked(cause)
}

func (s *Stream) stopInputLocked(cause error) {
	if s.input.stopError == nil {
		s.input.stopError = cause
		s.dropBufferLocked()
		s.updateCreditLocked()
		s.wakeReaderLocked()
	}
}

func (s *Stream) wakeReaderLocked() {
	input := &s.input
	if input.isBodyAwaited && (len(input.destination) == 0 || !input.isOpen()) {
		input.isBodyAwaited = false
		s.connection.pacer.awaitedBodyCount--
	}
	if input.readable != nil && (len(input.destination) == 0 || input.isReadable()) {
		input.readable.Notify()
	}
	if input.isReadable() {
		s.connection.deferCallbackLocked(input.onReadable)
		input.onReadable = nil
	}
}

// dropBufferLocked leaves the reservation of a complete request to the stream's end, which spares a short call an update of the ledger.
func (s *Stream) dropBufferLocked() {
	input := &s.input
	if input.buffer = nil; input.bufferCapacityBytes > 0 && (!input.hasEnded || input.bufferCapacityBytes > StreamBytes) {
		input.bufferCapacityBytes = 0
		s.memory.TryResize(int64(s.fixedBytes))
	}
}

// growBufferLocked prepares the input for dataBytes, or stops it. It releases the mutex while it waits for memory.
func (s *Stream) growBufferLocked(dataBytes, frameBytes int) {
	c, input := s.connection, &s.input
	for {
		capacityBytes, memory := input.getNeededCapacity(dataBytes, frameBytes), s.memory
		if capacityBytes == 0 {
			return
		}
		if memory.TryResize(int64(s.fixedBytes + capacityBytes)) {
			input.buffer, input.bufferCapacityBytes = append(make([]byte, 0, capacityBytes), input.buffer...), capacityBytes
			return
		}
		c.reader.isInHandler.Store(true)
		c.unlock()
		shouldRetry := memory.WaitForMemory()
		c.reader.isInHandler.Store(false)
		if c.mutex.Lock(); !shouldRetry {
			s.stopInputLocked(budget.ErrExhausted)
		}
	}
}

// receiveDataLocked must follow growBufferLocked if data is not empty.
func (s *Stream) receiveDataLocked(data []byte, paddingBytes int, endsStream bool) {
	input := &s.input
	s.receivedBytes.Add(int64(len(data)))
	if code := input.consumeCredit(len(data), paddingBytes, endsStream); code != http2.ErrCodeNo {
		s.resetLocked(code)
	}
	if input.stopError != nil {
		return
	}
	input.buffer = append(input.buffer, input.fillDestination(data)...)
	s.updateCreditLocked()
	s.wakeReaderLocked()
}
