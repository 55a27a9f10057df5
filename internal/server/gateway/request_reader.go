package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
)

const (
	inputBufferBytes = 4 << 10
	// receiveTimeout limits the wait for the rest of a request. It restarts while
	// the request arrives at minReceiveBytesPerSecond, and nobody needs its memory.
	receiveTimeout           = 10 * time.Second
	minReceiveBytesPerSecond = 1 << 10
)

// requestReader decodes the JSON objects of a request body. Except for HasPendingInput, it belongs to the handler's goroutine.
type requestReader struct {
	ctx            context.Context
	route          *route
	call           *rpc.HTTPCall
	body           *requestBody
	input          *bufio.Reader
	hasReturnedEOF atomic.Bool
}

func newRequestReader(ctx context.Context, route *route, call *rpc.HTTPCall, body *requestBody) *requestReader {
	r := &requestReader{ctx: ctx, route: route, call: call, body: body}
	r.input = bufio.NewReaderSize(body, min(r.getMaxObjectBytes(), inputBufferBytes))
	return r
}

// getMaxJSONBytes returns the limit of one request. It has room for base64 and for the names of the fields.
func (o *Options) getMaxJSONBytes() int { return o.MaxMessageBytes * 3 / 2 }

// getMaxObjectBytes returns an upper bound of each acceptable request of this body.
func (r *requestReader) getMaxObjectBytes() int {
	if length := r.body.request.ContentLength; length >= 0 {
		return min(int(length), r.route.getMaxJSONBytes())
	}
	return r.route.getMaxJSONBytes()
}

// HasInput discards the whitespace in front of the next request.
func (r *requestReader) HasInput() bool {
	// Neither call can fail for buffered bytes.
	buffered, _ := r.input.Peek(r.input.Buffered())
	_, _ = r.input.Discard(len(buffered) - len(bytes.TrimLeft(buffered, " \t\r\n")))
	return r.input.Buffered() > 0
}

func (r *requestReader) HasPendingInput() bool {
	return !r.body.isReading.Load() && !r.hasReturnedEOF.Load()
}

func (r *requestReader) Receive(message proto.Message) (*budget.Reservation, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	request := requestBuffer{route: r.route, client: r.call.GetClientID(), maxBytes: r.getMaxObjectBytes()}
	defer request.release()
	read := r.readOnlyObject
	r.body.deadline = time.Now().Add(receiveTimeout)
	if r.route.method.Kind == rpc.Bidirectional {
		// Only a body of unknown length may pause between its requests.
		if read = r.readObject; r.body.request.ContentLength < 0 {
			r.body.deadline = time.Time{}
		}
	}
	structureBytes, err := read(&request)
	if err != nil {
		r.hasReturnedEOF.Store(errors.Is(err, io.EOF))
		return nil, err
	}
	reservation, err := request.reserveDecoded(r.ctx, structureBytes)
	if err != nil {
		return nil, err
	}
	if err := r.decodeObject(request.data, message); err != nil {
		reservation.Release()
		return nil, err
	}
	r.call.RecordRequest(message, int64(len(request.data)))
	return reservation, nil
}

// readOnlyObject reads the body of a method with one request. As in etcd, an empty body is an empty request, and input after the object is ignored.
func (r *requestReader) readOnlyObject(request *requestBuffer) (structureBytes int64, err error) {
	if r.body.request.ContentLength > int64(r.route.getMaxJSONBytes()) {
		return 0, r.newSizeError()
	}
	if structureBytes, err = r.readObject(request); errors.Is(err, io.EOF) {
		return 0, request.appendInput(r.ctx, []byte("{}"))
	} else if err != nil {
		return 0, err
	}
	// net/http detects a disconnection only after the end of the body.
	r.body.deadline = time.Now().Add(receiveTimeout)
	if _, err = r.input.Discard(r.route.getMaxJSONBytes()); errors.Is(err, io.EOF) {
		return structureBytes, nil
	} else if err == nil {
		err = r.newSizeError()
	}
	return 0, err
}

// readObject reads the next object into request, and returns the memory of its structure. It returns io.EOF if only whitespace is left.
func (r *requestReader) readObject(request *requestBuffer) (structureBytes int64, err error) {
	for !r.HasInput() {
		if _, err := r.input.Peek(1); err != nil {
			return 0, err
		}
	}
	if first, _ := r.input.Peek(1); first[0] != '{' {
		return 0, status.Errorf(codes.InvalidArgument, "levee: the request starts with %q, expected a JSON object", first)
	}
	var scanner objectScanner
	// waitDuration excludes the time for which the request waits for memory.
	var waitDuration time.Duration
	for {
		input, _ := r.input.Peek(r.input.Buffered())
		sizeBytes, isComplete := scanner.scanInput(input)
		if err := r.checkLimits(len(request.data)+sizeBytes, &scanner.structure); err != nil {
			return 0, err
		}
		if err := request.appendInput(r.ctx, input[:sizeBytes]); err != nil {
			return 0, err
		}
		if _, _ = r.input.Discard(sizeBytes); isComplete {
			return scanner.structure.GetSizeBytes(), nil
		}
		startTime := time.Now()
		r.body.deadline = startTime.Add(computeReadTimeout(request, waitDuration))
		if _, err := r.input.Peek(1); errors.Is(err, io.EOF) {
			return 0, status.Errorf(codes.InvalidArgument, "levee: unexpected EOF after %d bytes of a JSON object", len(request.data))
		} else if err != nil {
			return 0, err
		}
		waitDuration += time.Since(startTime)
	}
}

// computeReadTimeout returns the timeout of the next read of a request whose client has taken waitDuration so far.
func computeReadTimeout(request *requestBuffer, waitDuration time.Duration) time.Duration {
	if waitDuration >= time.Second && (len(request.data) < int(waitDuration/time.Second)*minReceiveBytesPerSecond || request.holdsContendedMemory()) {
		return receiveTimeout - waitDuration
	}
	return receiveTimeout
}

func (r *requestReader) checkLimits(sizeBytes int, structure *rpc.RequestStructure) error {
	switch limitBytes := r.route.Plan.MaxDecodedRequestBytes; {
	case sizeBytes > r.route.getMaxJSONBytes():
		return r.newSizeError()
	case structure.Depth > rpc.MaxNestingDepth:
		return status.Errorf(codes.InvalidArgument, "levee: the JSON request is nested deeper than the limit of %d levels", rpc.MaxNestingDepth)
	case r.route.computeRequestBytes(sizeBytes)+structure.GetSizeBytes() > limitBytes:
		return status.Errorf(codes.InvalidArgument, "levee: the JSON request has too many elements to decode in %d bytes", limitBytes)
	}
	return nil
}

func (r *requestReader) newSizeError() error {
	return status.Errorf(codes.ResourceExhausted, "levee: the JSON request is larger than the limit of %d bytes, which follows from --max-request-bytes", r.route.getMaxJSONBytes())
}

func (r *requestReader) decodeObject(encoded []byte, message proto.Message) error {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, message); err != nil {
		// The error quotes the invalid value, which may be megabytes long.
		return status.Errorf(codes.InvalidArgument, "%.256s", err.Error())
	}
	if sizeBytes := proto.Size(message); sizeBytes > r.route.MaxMessageBytes {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, r.route.MaxMessageBytes)
	}
	return nil
}
