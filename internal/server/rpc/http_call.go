package rpc

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
)

// minYieldingWriteBytes is the size from which a write belongs to a bulk response, whose encoding has a low priority.
const minYieldingWriteBytes = 16 << 10

// HTTPCall is a call of a Method in an HTTP request. Like a Stream, it is subject to
// the stall rule and the closing policies, delays Stop, and appears in metrics and reports.
type HTTPCall struct {
	ctx        context.Context
	cancel     context.CancelFunc
	connection *connection
	method     *servedMethod
	call       activity.Call
	clientID   budget.ClientID
	// http2Request is nil in HTTP/1.
	http2Request *http2Request
	// writeSequence is incremented before and after each write, so it is odd during one.
	writeSequence atomic.Uint64

	// connection.mutex protects the fields below. sweptSequence is writeSequence at the previous sweep.
	sweptSequence uint64
	stall         stallState
}

// StartHTTPCall registers request, which an Endpoint's HTTPHandler has received, as a call of the method fullName.
// The handler must call LeaveReserve and End. After an error it must close the connection.
func StartHTTPCall(request *http.Request, fullName string) (*HTTPCall, error) {
	c := getHTTPConnection(request)
	if !c.server.httpCallMutex.TryRLock() {
		return nil, rpctypes.ErrGRPCStopped
	}
	h := &HTTPCall{connection: c, method: c.server.methodsByName[fullName], clientID: c.clientID}
	if h.http2Request, _ = request.Context().Value(http2RequestKey{}).(*http2Request); h.http2Request != nil {
		h.clientID = h.http2Request.clientID
	}
	h.ctx, h.cancel = context.WithCancel(request.Context())
	c.startCall(&h.call, h.method, request.Header.Values)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.httpCalls = append(c.httpCalls, h); c.isClosed {
		h.cancel()
	}
	return h, nil
}

// RecordResult records the handler's result, once, and returns its status.
func (h *HTTPCall) RecordResult(err error) error {
	h.connection.mutex.Lock()
	h.connection.recordCallSizeLocked(h.method, &h.call, err)
	h.connection.mutex.Unlock()
	return h.connection.endCall(&h.call, h.method, err)
}

// End follows the last write to writer.
func (h *HTTPCall) End(writer http.ResponseWriter) {
	// net/http has yet to write what it has buffered. An error means that the connection is closed.
	// In HTTP/2, nothing would stop the deadline's timer if the stream has ended, and it would keep the whole connection on the heap.
	if h.http2Request == nil {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(drainTimeout))
	}
	c := h.connection
	c.mutex.Lock()
	c.httpCalls = slices.DeleteFunc(c.httpCalls, func(other *HTTPCall) bool { return other == h })
	c.isUsed, c.activeTime = true, c.server.getRunningTime()
	c.mutex.Unlock()
	h.cancel()
	c.server.httpCallMutex.RUnlock()
}

// Abort resets the call's HTTP/2 stream, or closes its HTTP/1 connection.
func (h *HTTPCall) Abort() {
	if h.http2Request == nil {
		h.connection.resetConnection()
		return
	}
	h.http2Request.resetStream()
	h.cancel()
}

// Context ends when the client cancels or the connection closes.
func (h *HTTPCall) Context() context.Context { return h.ctx }

// GetClientID identifies the call in the memory ledger.
func (h *HTTPCall) GetClientID() budget.ClientID { return h.clientID }

// GetClient identifies the call's connection in reports.
func (h *HTTPCall) GetClient() *activity.Client { return h.connection.client.Load() }

// RecordInput follows a read of sizeBytes from the request's body, and sizes the socket's buffer.
func (h *HTTPCall) RecordInput(sizeBytes int) {
	h.connection.httpInputMutex.Lock()
	defer h.connection.httpInputMutex.Unlock()
	h.connection.recordInput(sizeBytes)
}

// RecordRequest counts a request message that arrived in sizeBytes.
func (h *HTTPCall) RecordRequest(message proto.Message, sizeBytes int64) {
	h.method.metrics.receivedMessages.Inc()
	h.call.RecordRequest(message, sizeBytes)
	h.connection.server.metrics.receivedBytes.Add(float64(sizeBytes))
}

// RecordResponse counts a response message.
func (h *HTTPCall) RecordResponse() { h.method.metrics.sentMessages.Inc() }

// RunWrite calls write, which sends sizeBytes of the response. The call can stall only during that time.
func (h *HTTPCall) RunWrite(sizeBytes int, write func() error) error {
	server := h.connection.server
	h.writeSequence.Add(1)
	h.connection.requestSweep()
	err := write()
	h.writeSequence.Add(1)
	h.call.RecordResponse(int64(sizeBytes), 0)
	server.metrics.sentBytes.Add(float64(sizeBytes))
	if sizeBytes >= minYieldingWriteBytes {
		server.httpWriters.yieldProcessor(h.ctx)
	}
	return err
}

// Write sends data on the connection of an HTTP/1 call, past net/http, whose buffers must be flushed.
func (h *HTTPCall) Write(data []byte) (writtenBytes int, err error) {
	err = h.RunWrite(len(data), func() (err error) {
		writtenBytes, err = h.connection.Write(data)
		return err
	})
	return writtenBytes, err
}

// OnStall is Stream.OnStall.
func (h *HTTPCall) OnStall(timeout time.Duration, report func()) {
	h.connection.mutex.Lock()
	defer h.connection.mutex.Unlock()
	h.stall.timeout, h.stall.report = timeout, report
}

// sampleStallLocked is the stall rule for HTTP: one write has lasted since the previous sweep, and the socket's
// peer has accepted nothing. net/http does not expose the windows of HTTP/2, so there the first condition suffices.
func (h *HTTPCall) sampleStallLocked(isSocketStalled bool) (isWriting bool) {
	sequence := h.writeSequence.Load()
	if isWriting = sequence%2 == 1; isWriting && sequence == h.sweptSequence && (h.http2Request != nil || isSocketStalled) {
		h.stall.duration += sweepInterval
	} else {
		h.stall.duration = 0
	}
	h.sweptSequence = sequence
	return isWriting
}

// stopHTTP refuses new calls, waits for the others, and closes the HTTP connections.
func (s *Server) stopHTTP(ctx context.Context) {
	s.httpCallMutex.Lock()
	// net/http writes the end of a response after the handler has returned.
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	for _, server := range []*http.Server{s.httpServer, s.http2Server} {
		_ = server.Shutdown(ctx)
		_ = server.Close()
	}
}

// UsesTLS reports whether request arrived over TLS. request.TLS is always nil.
func UsesTLS(request *http.Request) bool {
	c := getHTTPConnection(request)
	return c.Conn != c.socket
}
