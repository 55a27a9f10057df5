package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
)

const (
	// callBytes is the memory of a call beyond that of its connection: the stacks of
	// its handler and its writer, a transcoder, and the smallest input and output buffers.
	callBytes = 56 << 10
	// headerValueBytes is the memory of one header value, apart from its text.
	headerValueBytes = 96
)

func (r *route) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isStreaming := r.method.Kind != rpc.Unary
	timeout, err := parseTimeout(request.Header.Get("Grpc-Timeout"))
	if err != nil {
		rejectRequest(writer, err, false)
		return
	}
	if !rpc.ChargeHTTP2Request(writer, request, r.getCallPool(request)) {
		return
	}
	call, err := rpc.StartHTTPCall(request, r.method.FullName)
	if err != nil {
		writer.Header().Set("Connection", "close")
		redirectClient(writer, request, r.method, err)
		rejectRequest(writer, r.method.MapError(err), isStreaming)
		return
	}
	defer call.End(writer)
	ctx, cancel := withOptionalTimeout(call.Context(), timeout)
	defer cancel()

	// The receive timeout and the stall rule replace the server's deadlines. An error here recurs in the next read or write.
	controller := http.NewResponseController(writer)
	_, _, _ = controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
	body := newRequestBody(ctx, call, request, controller)
	defer body.close()
	response := &responseWriter{route: r, call: call, writer: writer, body: body, isStreaming: isStreaming}

	var reservation *budget.Reservation
	if err = call.LeaveReserve(ctx); err == nil {
		reservation, err = r.reserveCall(ctx, call, request)
	} else {
		writer.Header().Set("Connection", "close")
	}
	defer reservation.Release()
	if err == nil {
		s := &stream{
			HTTPCall: call, ctx: ctx, cancel: cancel, header: request.Header, responses: r.method.Pools.Responses, certificateName: rpc.GetCertificateName(request),
			requestReader: newRequestReader(ctx, r, call, body), pieceQueue: newPieceQueue(response.writeMessage, cancel),
		}
		err = s.mapResult(r.method.Serve(s))
		err = cmp.Or(err, s.drain())
	}
	if cause, err := err, call.RecordResult(err); err != nil {
		isTimeout := errors.Is(ctx.Err(), context.DeadlineExceeded)
		// A call that its client has ended does not show that the member cannot serve.
		if !response.hasHeader && !isTimeout && request.Context().Err() == nil {
			if deferPatroniRenewal(writer, request, r.method, err) {
				return
			}
			redirectClient(writer, request, r.method, cause)
		}
		if isTimeout {
			err = status.FromContextError(ctx.Err()).Err()
		}
		response.writeError(err)
	}
}

// reserveCall charges the fixed memory of a call. A short call may wait for it, because until then it needs only its connection's memory.
func (r *route) reserveCall(ctx context.Context, call *rpc.HTTPCall, request *http.Request) (*budget.Reservation, error) {
	sizeBytes := int64(callBytes + len(request.RequestURI))
	for name, values := range request.Header {
		for _, value := range values {
			sizeBytes += int64(len(name) + len(value) + headerValueBytes)
		}
	}
	sizeBytes += rpc.GetHTTP2BodyBytes(request)
	pool := r.getCallPool(request)
	if pool == r.method.Pools.Streams {
		return call.ReserveCall(ctx, sizeBytes)
	}
	if reservation, isReserved := pool.TryReserve(call.GetClientID(), sizeBytes); isReserved {
		return reservation, nil
	}
	return nil, pool.Refuse(sizeBytes)
}

// getCallPool returns the pool for the fixed memory of the call in request.
func (r *route) getCallPool(request *http.Request) *budget.Pool {
	// A renewal with a body of known length ends by itself, and must succeed when watches have taken all resident memory.
	pools := r.method.Pools
	if r.method.Kind != rpc.Bidirectional || pools == r.Plan.Renewals && request.ContentLength >= 0 {
		return pools.Streams
	}
	return pools.IdleStreams
}

// parseTimeout parses a timeout in gRPC's format. It returns zero for "".
func parseTimeout(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	unit := map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 63)
	if err != nil || unit == 0 {
		return 0, status.Errorf(codes.InvalidArgument, "invalid grpc-timeout: %s", text)
	}
	return min(time.Duration(count), math.MaxInt64/unit) * unit, nil
}

func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}
