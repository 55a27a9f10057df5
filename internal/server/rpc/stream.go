package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/http2/grpccall"
)

// streamState is the state of a stream's handler.
type streamState uint8

const (
	// streamNew precedes the stream's admission.
	streamNew streamState = iota
	// streamQueued is a write whose handler has not started. See writeQueue.
	streamQueued
	streamRunning
	// streamIdle is a stream in ServeRequests that has no goroutine. streamWaking is one that needs a goroutine, and has no memory for it.
	streamIdle
	streamWaking
	// streamEnding is one whose context has ended, and that waits in endingQueue.
	streamEnding
	// streamFinished follows the handler's end, and lasts until the stream's frames have left the transport.
	streamFinished
)

// Stream is one RPC. One goroutine may receive while another sends. Neither may
// continue after the handler has returned.
type Stream struct {
	connection *connection
	method     *servedMethod
	transport  *grpccall.Call
	id         uint32
	call       activity.Call
	// openTime is the running time of the HEADERS frame. That of a queued write had been in the socket for socketDelay.
	openTime, socketDelay time.Duration

	// The next three fields belong to the handler. See ServeRequests and InterruptAfter.
	handleRequest func() error
	finish        func(error) error
	mapResult     func(error) error

	// The next three fields belong to the sending goroutine. unwrittenBytes is what the current message still lacks.
	unwrittenBytes int
	// isInsideMessage is true while the transport has only a part of a message.
	isInsideMessage bool
	// hasResponse is set by the first write, under connection.mutex.
	hasResponse bool
	// pieceWaitStartTime is the running time at which ReservePiece or PollPiece began to wait for memory, or zero.
	pieceWaitStartTime atomic.Int64
	// pieceWaiter belongs to the sending goroutine, which also sets headroomWait.
	pieceWaiter  budget.Waiter
	headroomWait atomic.Pointer[headroomWait]

	// The fields below are protected by connection.mutex.
	state      streamState
	writePhase writePhase
	// isReadOnly is set by MarkReadOnly.
	isReadOnly bool
	// readyTime is when the stream entered writeQueue.ready.
	readyTime time.Time
	input     streamInput
	memory    streamMemory
	stall     stallState
}

func (s *Stream) runHandler() {
	if s.method.SendsEvents {
		s.SetBulk(false)
	}
	if s.method.Kind == Bidirectional {
		s.setRequestWindow()
	}
	if refusal := s.divertWatch(); refusal != nil {
		s.finishCall(refusal)
	} else if err := s.method.Handle(s); s.handleRequest == nil {
		s.finishCall(err)
	} else {
		s.handleRequests()
	}
}

// finishCall sends the status of the handler's result. The stream stays charged until its frames are sent.
// A truncated message has no status, because a client would report Internal instead.
func (s *Stream) finishCall(err error) {
	c := s.connection
	defer c.server.goroutines.Done()
	if s.mapResult != nil {
		err = s.mapResult(err)
	}
	if s.isInsideMessage && !errors.Is(s.Context().Err(), context.DeadlineExceeded) {
		s.Abort()
	}
	c.mutex.Lock()
	// A call that is already in streamFinished has had no handler.
	if err != nil && s.input.refusal != nil && (s.memory.isPreempted || s.state == streamFinished) {
		err = s.input.refusal
	}
	s.state, s.input.waitStartTime = streamFinished, 0
	c.isUsed = c.isUsed || err == nil
	c.recordCallSizeLocked(s.method, &s.call, err)
	c.mutex.Unlock()
	s.transport.Finish(c.endCall(&s.call, s.method, err))
	c.requestSweep()
}

// Abort drops the unsent pieces, also inside a message, and resets the stream without a status. The client
// reports Unavailable, or repeats the call at once. A unary call that may have had an effect must not be repeated,
// and clients report every other reset as an error that is not retryable. It gets the status of an unknown outcome, or loses its connection.
//
// Any goroutine may call Abort. It does not block, and may run the pieces' release functions.
func (s *Stream) Abort() {
	if !s.mayHaveEffect() {
		s.transport.GetStream().Reset(frames.ErrCodeRefusedStream)
	} else if !s.transport.TryAbortWithStatus(rpctypes.ErrGRPCTimeout) {
		s.connection.server.metrics.closedConnections.Inc()
		s.connection.resetConnection()
	}
}

func (s *Stream) mayHaveEffect() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.mayHaveEffectLocked()
}

// mayHaveEffectLocked reports whether the client must not repeat the call by itself.
func (s *Stream) mayHaveEffectLocked() bool {
	return s.method.Kind == Unary && !s.method.IsReadOnly && !s.isReadOnly
}

// Context ends when the client cancels, the connection closes, or Interrupt or Abort is called.
func (s *Stream) Context() context.Context { return s.transport.Context() }

// GetClientID identifies the stream's connection.
func (s *Stream) GetClientID() budget.ClientID { return s.connection.clientID }

// GetMetadata returns the request's values for a lower-case key.
func (s *Stream) GetMetadata(key string) []string { return s.transport.GetMetadata(key) }

// AddResponseMetadata adds a value for a lower-case key. After the first write it has no effect.
func (s *Stream) AddResponseMetadata(key, value string) { s.transport.AddResponseMetadata(key, value) }

// Interrupt fails the current and all later calls that receive, write or wait.
// The handler's status then reaches the client after the bytes already written.
// Any goroutine may call it.
func (s *Stream) Interrupt() { s.transport.Interrupt() }

// InterruptAfter interrupts the stream when lifetime ends. getError then replaces the handler's result.
// A handler calls it at most once.
func (s *Stream) InterruptAfter(lifetime context.Context, getError func() error) {
	cancelInterrupt := s.connection.server.lifetimeCallbacks.AfterFunc(lifetime, s.Interrupt)
	s.mapResult = func(err error) error {
		if cancelInterrupt() {
			return err
		}
		return getError()
	}
}
