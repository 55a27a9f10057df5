package election

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/api"
)

// coveredResponseBytes of a response need no reservation of their own.
const coveredResponseBytes = 2 << 10

type outerStream interface {
	api.Caller
	GetClient() *activity.Client
}

// localStream is the api.Stream of a call that the member makes for the caller of outerStream. It has one request.
type localStream struct {
	outerStream
	api.PlainStream
	ctx    context.Context
	cancel context.CancelCauseFunc
	// responsePool holds whole responses, and piecePool their pieces until they are copied.
	responsePool, piecePool *budget.Pool
	pieceWaiter             budget.Waiter
	request                 proto.Message
	consume                 func(encoded []byte) error
	// cancelInterruption undoes InterruptAfter.
	cancelInterruption func() bool
	// partial is the response that is being written, and has partialBytes when it is complete. Both belong to the sender.
	partial      response
	partialBytes int
	completed    wait.Signal

	// mutex protects the fields below. The stream is writable while responses is empty.
	mutex             sync.Mutex
	responses         []response
	writableCallbacks []func()
}

type response struct {
	encoded     []byte
	reservation *budget.Reservation
}

// serveLocally calls consume on the caller's goroutine. An error of consume ends the call.
func serveLocally(ctx context.Context, outer outerStream, method api.Method, request proto.Message, consume func(encoded []byte) error) error {
	s := &localStream{
		outerStream: outer, responsePool: method.Pools.LargeMessages, piecePool: method.Pools.Responses, request: request, consume: consume,
		completed: wait.NewSignal(), cancelInterruption: func() bool { return false },
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	err := method.Serve(s)
	if s.cancelInterruption(); err == nil {
		err = s.consumeResponses()
	}
	for _, unconsumed := range append(s.responses, s.partial) {
		unconsumed.reservation.Release()
	}
	return err
}

func (s *localStream) consumeResponses() (err error) {
	for err == nil && !s.IsWritable() {
		s.mutex.Lock()
		first := s.responses[0]
		s.mutex.Unlock()
		err = s.consume(first.encoded)
		s.removeFirstResponse()
	}
	return err
}

func (s *localStream) removeFirstResponse() {
	var callbacks []func()
	s.mutex.Lock()
	s.responses[0].reservation.Release()
	if s.responses = s.responses[1:]; len(s.responses) == 0 {
		callbacks, s.writableCallbacks, s.responses = s.writableCallbacks, nil, nil
	}
	s.mutex.Unlock()
	for _, notify := range callbacks {
		notify()
	}
}

func (s *localStream) Context() context.Context { return s.ctx }
func (s *localStream) Interrupt()               { s.cancel(nil) }
func (s *localStream) Abort()                   { s.cancel(nil) }

func (s *localStream) InterruptAfter(lifetime context.Context, getError func() error) {
	s.cancelInterruption = context.AfterFunc(lifetime, func() { s.cancel(getError()) })
}

func (s *localStream) Receive(message proto.Message) (*budget.Reservation, error) {
	proto.Merge(message, s.request)
	return nil, nil
}

func (s *localStream) ServeRequests(handleRequest func() error, finish func(error) error) error {
	err := handleRequest()
	for err == nil {
		select {
		case <-s.completed:
			err = s.consumeResponses()
		case <-s.ctx.Done():
			err = context.Cause(s.ctx)
		}
	}
	return finish(err)
}

func (s *localStream) Send(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	s.BeginMessage(len(encoded))
	return s.WritePiece([][]byte{encoded}, nil, nil)
}

func (s *localStream) BeginMessage(sizeBytes int) { s.partialBytes = sizeBytes }

// WritePiece copies buffers. It must not block, so it refuses a response for which there is no memory.
func (s *localStream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	defer reservation.Release()
	if release != nil {
		defer release()
	}
	if s.partial.encoded == nil {
		// The response is held both encoded and decoded.
		if sizeBytes := 2 * int64(s.partialBytes-coveredResponseBytes); sizeBytes > 0 {
			if s.partial.reservation = s.responsePool.NewReservation(s.GetClientID()); !s.partial.reservation.TryGrow(sizeBytes) {
				return s.responsePool.Refuse(sizeBytes)
			}
		}
		s.partial.encoded = make([]byte, 0, s.partialBytes)
	}
	for _, buffer := range buffers {
		s.partial.encoded = append(s.partial.encoded, buffer...)
	}
	if len(s.partial.encoded) == s.partialBytes {
		s.mutex.Lock()
		s.responses, s.partial = append(s.responses, s.partial), response{}
		s.mutex.Unlock()
		s.completed.Notify()
	}
	return nil
}

func (s *localStream) IsWritable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.responses) == 0
}

func (s *localStream) NotifyWritable(notify func()) {
	s.mutex.Lock()
	if len(s.responses) > 0 {
		s.writableCallbacks = append(s.writableCallbacks, notify)
	} else {
		defer notify()
	}
	s.mutex.Unlock()
}

func (s *localStream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	if s.isPieceCovered(sizeBytes) {
		return nil, nil
	}
	return s.piecePool.Reserve(s.ctx, s.GetClientID(), sizeBytes)
}

func (s *localStream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	if !s.IsWritable() {
		return nil, false
	} else if s.isPieceCovered(sizeBytes) {
		return nil, true
	}
	return s.piecePool.TryReserve(s.GetClientID(), sizeBytes)
}

func (s *localStream) PollPiece(sizeBytes int64, notify func()) *budget.Reservation {
	return s.pieceWaiter.Poll(s.piecePool, s.GetClientID(), sizeBytes, notify)
}

func (s *localStream) CancelPoll() { s.pieceWaiter.Cancel() }

// IsLocal implements api.LocalStream.
func (s *localStream) IsLocal() {}

// isPieceCovered reports whether a piece needs no reservation. The result of a write must not wait for the caller's unread lists.
func (s *localStream) isPieceCovered(sizeBytes int64) bool {
	return sizeBytes <= coveredResponseBytes && s.IsWritable()
}

// WaitWritable never waits. Only unary handlers call it, before their response is complete.
func (s *localStream) WaitWritable(context.Context) error { return nil }

// OnStall has no effect, because the stall rule applies to the outer stream.
func (s *localStream) OnStall(time.Duration, func()) {}
func (s *localStream) HasInput() bool                { return false }
func (s *localStream) HasPendingInput() bool         { return false }

// Only lease renewals and health checks use these methods.
func (s *localStream) KeepOpen() error                               { return errors.ErrUnsupported }
func (s *localStream) SendAll(int, func(int) proto.Message) error    { return errors.ErrUnsupported }
func (s *localStream) WaitQueuedAtMost(context.Context, int64) error { return errors.ErrUnsupported }
