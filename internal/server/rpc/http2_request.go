package rpc

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"levee.example/levee/internal/resource/budget"
)

// maxHTTP2StreamCount is net/http's default.
const maxHTTP2StreamCount = 250

// callPathPrefix starts the paths of the gateway, which calls ChargeHTTP2Request.
const callPathPrefix = "/v3"

// http2Request is the state of one request of an HTTP/2 connection.
//
// The connection's charge covers one request. Each further one is charged like another connection, and is another
// client of the ledger, so that the stall rule applies between the requests of one connection too.
type http2Request struct {
	clientID budget.ClientID
	// resetStream does not block, and has no effect once the handler has returned.
	resetStream func()
	// tryCharge is nil once the request has a charge. Until then openingRequests covers it, and the server's WriteTimeout ends it.
	tryCharge func(*budget.Pool) bool
}

type http2RequestKey struct{}

// GetHTTP2BodyBytes returns how much of the body of request net/http may buffer.
func GetHTTP2BodyBytes(request *http.Request) int64 {
	switch {
	case request.ProtoMajor != 2:
		return 0
	case request.ContentLength < 0:
		return HTTP2BodyBufferBytes
	}
	return min(request.ContentLength, HTTP2BodyBufferBytes)
}

// ChargeHTTP2Request must precede a call that waits or extends its deadlines. If Plan.Connections had no memory for request,
// it charges pool, which is that of the call, so that a connection's watch does not exclude its other calls. If it returns false, it has sent the refusal.
func ChargeHTTP2Request(writer http.ResponseWriter, request *http.Request, pool *budget.Pool) bool {
	if state, _ := request.Context().Value(http2RequestKey{}).(*http2Request); state == nil || state.tryCharge == nil || state.tryCharge(pool) {
		return true
	}
	refuseHTTP2Request(writer, request, pool)
	return false
}

// serveHTTP2Request calls serve, unless request has no memory and is no call. It flushes the response, which would otherwise wait for its client without a charge.
func (h *httpClient) serveHTTP2Request(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
	c, controller := h.connection, http.NewResponseController(writer)
	state, opening := &http2Request{clientID: c.clientID}, c.openingRequests.Load()
	pool, sizeBytes := c.server.options.Plan.Connections, connectionBytes+GetHTTP2BodyBytes(request)
	if request.Method != http.MethodPost {
		_ = request.Body.Close() // No reservation covers the body of a probe.
		pool, sizeBytes = c.server.options.Plan.Health.Streams, connectionBytes
	}
	if h.isChargeUsed.CompareAndSwap(false, true) {
		defer h.isChargeUsed.Store(false)
		opening.removeRequest()
	} else {
		var reservation *budget.Reservation
		state.clientID = budget.ClientID(c.server.lastClientID.Add(1))
		state.tryCharge = func(pool *budget.Pool) (isReserved bool) {
			if reservation, isReserved = pool.TryReserve(c.clientID, sizeBytes); isReserved {
				state.tryCharge = nil
				opening.removeRequest()
			}
			return isReserved
		}
		defer func() {
			if reservation.Release(); state.tryCharge != nil {
				opening.removeRequest()
			}
		}()
		if isCall := request.Method == http.MethodPost && strings.HasPrefix(request.URL.Path, callPathPrefix); !state.tryCharge(pool) && !isCall {
			refuseHTTP2Request(writer, request, pool)
			return
		}
	}

	resetCtx, resetStream := context.WithCancel(context.Background())
	defer resetStream()
	resetDone := make(chan struct{})
	cancelReset := context.AfterFunc(resetCtx, func() {
		defer close(resetDone)
		_ = controller.SetWriteDeadline(time.Unix(1, 0)) // In HTTP/2 this cannot fail.
	})
	defer func() {
		if !cancelReset() {
			<-resetDone
		}
	}()
	state.resetStream = resetStream
	serve(writer, request.WithContext(context.WithValue(request.Context(), http2RequestKey{}, state)))
	defer time.AfterFunc(drainTimeout, resetStream).Stop()
	_ = controller.Flush() // This fails only if the client has left.
	if writer.Header().Get("Connection") == "close" {
		opening.recordGoAway()
	}
}

// refuseHTTP2Request answers in the gateway's format.
func refuseHTTP2Request(writer http.ResponseWriter, request *http.Request, pool *budget.Pool) {
	_ = request.Body.Close()
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusServiceUnavailable)
	// These fail only if the client has left.
	_, _ = fmt.Fprintf(writer, `{"code":%d,"message":%q}`, codes.Unavailable, "levee: overloaded, retry later: "+pool.RefuseCall().Error())
	_ = http.NewResponseController(writer).Flush()
}
