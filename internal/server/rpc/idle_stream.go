package rpc

import (
	"cmp"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/stack"
)

// ServeRequests continues a Bidirectional call without a goroutine of its own. The
// handler returns its result at once.
//
// handleRequest runs whenever input has arrived, never concurrently, and must call Receive.
// If it returns nil for io.EOF, the stream stays open until its context ends. Its first
// error, or else the context's, goes to finish, whose result is that of the call.
func (s *Stream) ServeRequests(handleRequest func() error, finish func(error) error) error {
	s.handleRequest, s.finish = handleRequest, finish
	context.AfterFunc(s.ctx, func() { s.connection.resumeStream(s.id) })
	return nil
}

// KeepOpen continues a ServerStreaming call, without a goroutine, until its context ends. The handler returns its result at once.
func (s *Stream) KeepOpen() error {
	return s.ServeRequests(func() error {
		if err := s.endReceive(0, s.transport.ReadMessageHeader(s.receiveHeader[:])); !errors.Is(err, io.EOF) {
			return cmp.Or(err, status.Error(codes.Internal, "grpc: received a second request on a call that takes one"))
		}
		return nil
	}, func(err error) error { return err })
}

// HasInput reports whether the next request, or the client's half-close, has begun to arrive.
func (s *Stream) HasInput() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.hasInputLocked()
}

func (s *Stream) hasInputLocked() bool { return s.input.unreadBytes > 0 || s.input.hasUnreadEnd }

// handleRequests returns when the stream is idle or has ended.
func (s *Stream) handleRequests() {
	isIdle, err := s.suspendIfIdle()
	for !isIdle && err == nil {
		if err = s.handleRequest(); err == nil {
			isIdle, err = s.suspendIfIdle()
		}
	}
	if isIdle {
		return
	}
	defer s.connection.server.goroutines.Done()
	if hasStatus, err := s.finishHandler(s.finish(err)); hasStatus {
		// This fails only if the connection has closed.
		_ = s.transport.WriteStatus(status.Convert(err))
	}
}

// suspendIfIdle returns the reason for which the stream has ended, if it has.
func (s *Stream) suspendIfIdle() (isIdle bool, err error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	switch {
	case s.ctx.Err() != nil:
		return false, cmp.Or(s.input.refusal, s.ctx.Err())
	case s.hasInputLocked():
		s.startReceiveTimeoutLocked()
		return false, nil
	}
	s.state, s.input.waitStartTime = streamIdle, 0
	s.updateChargeLocked()
	return true, nil
}

func (c *connection) resumeStream(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream := c.streams[streamID]; stream != nil {
		c.reserveOrPreemptLocked(stream.method.Pools.Streams, &stream.memory.charge, stream.resumeIfReadyLocked)
	}
}

// resumeIfReadyLocked starts a goroutine for an idle stream that has input or has ended.
// It returns false if there is no memory for the stack. The sweeper then tries again.
func (s *Stream) resumeIfReadyLocked() bool {
	if s.state != streamIdle || !s.hasInputLocked() && s.ctx.Err() == nil {
		return true
	}
	if s.state = streamRunning; s.ctx.Err() == nil && !s.updateChargeLocked() {
		s.state = streamIdle
		s.connection.requestSweep()
		return false
	}
	go func() {
		stack.GrowTo8KiB()
		s.handleRequests()
	}()
	return true
}
