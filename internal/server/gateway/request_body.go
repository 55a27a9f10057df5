package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/rpc"
)

// discardTimeout is how long net/http may read the rest of a body after the call. Closing a socket with unread input can lose the response.
const discardTimeout = time.Second

// requestBody is the body of an HTTP request, with reads that end at a deadline or with the call's context.
//
// After the body of an HTTP/1 request, net/http reads the socket to detect a disconnection. A timeout
// of that read would cancel all later requests of the connection, so no deadline is set once isComplete.
type requestBody struct {
	ctx        context.Context
	call       *rpc.HTTPCall
	request    *http.Request
	controller *http.ResponseController
	// deadline, which may be zero, applies to the following reads. It belongs to the handler's goroutine.
	deadline           time.Time
	cancelInterruption func() bool
	isReading          atomic.Bool

	// mutex protects the fields below, and the controller's read deadline.
	mutex                               sync.Mutex
	isComplete, isInterrupted, isClosed bool
}

func newRequestBody(ctx context.Context, call *rpc.HTTPCall, request *http.Request, controller *http.ResponseController) *requestBody {
	b := &requestBody{ctx: ctx, call: call, request: request, controller: controller, isComplete: request.ContentLength == 0}
	b.cancelInterruption = context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if !b.isComplete && !b.isClosed {
			b.isInterrupted = true
			_ = controller.SetReadDeadline(time.Unix(1, 0)) // This fails only if the connection is closed.
		}
	})
	return b
}

// setReadDeadline reports whether the body has more to read.
func (b *requestBody) setReadDeadline(deadline time.Time, isAtEnd bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isComplete = b.isComplete || isAtEnd; !b.isComplete && !b.isInterrupted {
		_ = b.controller.SetReadDeadline(deadline) // An error recurs in the read.
	}
	return !b.isComplete
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if !b.setReadDeadline(b.deadline, false) {
		return 0, io.EOF
	}
	b.isReading.Store(true)
	count, err := b.request.Body.Read(buffer)
	b.isReading.Store(false)
	// In HTTP/2 a deadline also expires between reads, such as during a wait for memory.
	b.setReadDeadline(time.Time{}, errors.Is(err, io.EOF))
	b.call.RecordInput(count)
	switch {
	case err == nil || errors.Is(err, io.EOF):
		return count, err
	case !b.deadline.IsZero() && time.Until(b.deadline) <= 0:
		// net/http has also canceled b.ctx.
		return count, status.Errorf(codes.Unavailable, "levee: the request body did not arrive in %s", receiveTimeout)
	case b.ctx.Err() != nil:
		return count, b.ctx.Err()
	}
	return count, status.Errorf(codes.InvalidArgument, "levee: read the request body: %v", err)
}

// isConnectionReusable reports whether another request can follow, however the call ends.
func (b *requestBody) isConnectionReusable() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.request.ProtoMajor == 2 || b.isComplete && !b.isInterrupted
}

func (b *requestBody) close() {
	b.cancelInterruption()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed = true; !b.isComplete && b.request.ProtoMajor == 1 {
		_ = b.controller.SetReadDeadline(time.Now().Add(discardTimeout)) // This fails only if the connection is closed.
	}
}
