package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/rpc"
)

const (
	// coveredChunkBytes of a chunkBuffer are part of callBytes.
	coveredChunkBytes = 8 << 10
	// maxUnaryChunkBytes amortizes the system calls of a large response.
	maxUnaryChunkBytes = 128 << 10
	// streamChunkFactor times Options.MaxMessageBytes holds an event with its previous value, in base64.
	streamChunkFactor = 3
)

// SpillBuffer holds the JSON of one message on disk. watch.SpillBuffer documents the methods.
type SpillBuffer interface {
	Append(data []byte) error
	GetSizeBytes() int64
	CopyTo(output io.Writer, buffer []byte) error
	Release()
}

// responseWriter writes the HTTP response of a call. It belongs to the writer goroutine, and after pieceQueue.drain to the handler.
type responseWriter struct {
	route       *route
	call        *rpc.HTTPCall
	writer      http.ResponseWriter
	body        *requestBody
	isStreaming bool
	hasHeader   bool
	// isInsideMessage means that the client has been sent an incomplete JSON object.
	isInsideMessage bool
}

// writeMessage converts the next sizeBytes of source. While there is memory, or for events disk space, a
// message of a stream is one HTTP chunk, because clients such as etcd3gw parse each chunk by itself.
func (w *responseWriter) writeMessage(source io.Reader, sizeBytes int) error {
	buffer := chunkBuffer{response: w, limitBytes: maxUnaryChunkBytes}
	defer func() { buffer.reservation.Release() }()
	var prefix, suffix string
	if w.isStreaming {
		prefix, suffix, buffer.limitBytes = `{"result":`, "}\n", streamChunkFactor*w.route.MaxMessageBytes
	}
	if request := w.body.request; w.isStreaming && w.route.method.SendsEvents && request.ProtoMajor == 1 && request.ProtoMinor > 0 {
		buffer.spill = w.route.NewSpillBuffer()
		defer buffer.spill.Release()
	}
	buffer.tryGrow(sizeBytes*3/2 + 256)
	if err := transcodeMessage(&buffer, source, sizeBytes, w.route.responseType, prefix, suffix); err != nil {
		return err
	}
	err := buffer.writeContents()
	w.isInsideMessage = err != nil
	return err
}

// writeError ends the response with the status err. Inside a message it aborts the
// response, so that no client can take the part that it has received for the whole.
func (w *responseWriter) writeError(err error) {
	if w.isInsideMessage || w.hasHeader && !w.isStreaming {
		panic(http.ErrAbortHandler)
	}
	_ = w.writeChunk(encodeError(err, w.isStreaming), err) // This fails only if the client has left.
}

// writeChunk writes data, after the header for callErr if it is the first.
func (w *responseWriter) writeChunk(data []byte, callErr error) error {
	if !w.hasHeader {
		if w.hasHeader = true; !w.body.isConnectionReusable() {
			w.writer.Header().Set("Connection", "close")
		}
		writeHeader(w.writer, callErr, w.isStreaming)
	}
	return w.call.RunWrite(len(data), func() error {
		if _, err := w.writer.Write(data); err != nil || !w.isStreaming {
			return err
		}
		return http.NewResponseController(w.writer).Flush()
	})
}

// writeSpilledChunk writes spill and then data as one HTTP/1.1 chunk. net/http would make a chunk of each write.
func (w *responseWriter) writeSpilledChunk(spill SpillBuffer, data []byte) error {
	err := w.writeChunk(nil, nil)
	if err == nil {
		_, err = fmt.Fprintf(w.call, "%x\r\n", spill.GetSizeBytes()+int64(len(data)))
	}
	if err == nil {
		err = spill.CopyTo(w.call, make([]byte, coveredChunkBytes))
	}
	if err == nil {
		_, err = (&net.Buffers{data, []byte("\r\n")}).WriteTo(w.call)
	}
	return err
}

// chunkBuffer collects the JSON of one message, and spills or writes it whenever it cannot grow. It never
// waits for memory, and takes none from the pool in which the rest of the message is reserved.
type chunkBuffer struct {
	response   *responseWriter
	limitBytes int
	data       []byte
	// reservation covers the capacity of data above coveredChunkBytes.
	reservation *budget.Reservation
	// spill precedes data. It is nil if the message cannot be spilled.
	spill SpillBuffer
}

// writeContents writes what b has collected as one chunk. Nothing is spilled afterwards.
func (b *chunkBuffer) writeContents() error {
	spill := b.spill
	if b.spill, b.response.isInsideMessage = nil, true; spill != nil && spill.GetSizeBytes() > 0 {
		return b.response.writeSpilledChunk(spill, b.data)
	}
	return b.response.writeChunk(b.data, nil)
}

func (b *chunkBuffer) tryGrow(capacityBytes int) {
	if capacityBytes = min(capacityBytes, b.limitBytes); capacityBytes <= cap(b.data) {
		return
	}
	if addedBytes := capacityBytes - max(cap(b.data), coveredChunkBytes); addedBytes > 0 {
		if b.reservation == nil {
			b.reservation = b.response.route.Plan.WriteBuffers.NewReservation(b.response.call.GetClientID())
		}
		if !b.reservation.TryGrow(int64(addedBytes)) {
			b.tryGrow(coveredChunkBytes)
			return
		}
	}
	b.data = append(make([]byte, 0, capacityBytes), b.data...)
}

func (b *chunkBuffer) Write(data []byte) (_ int, err error) {
	if requiredBytes := len(b.data) + len(data); requiredBytes > cap(b.data) {
		if b.tryGrow(2 * requiredBytes); requiredBytes > cap(b.data) {
			if b.spill == nil || b.spill.Append(b.data) != nil {
				err = b.writeContents()
			}
			b.data = b.data[:0]
		}
	}
	b.data = append(b.data, data...)
	return len(data), err
}

func writeHeader(writer http.ResponseWriter, callErr error, isStreaming bool) {
	result := status.Convert(callErr)
	writer.Header().Set("Content-Type", "application/json")
	if result.Code() == codes.Unauthenticated && !isStreaming {
		writer.Header().Set("WWW-Authenticate", result.Message())
	}
	writer.WriteHeader(runtime.HTTPStatusFromCode(result.Code()))
}

func encodeError(err error, isStreaming bool) []byte {
	result := status.Convert(err).Proto()
	result.Message = strings.ToValidUTF8(result.Message, "\uFFFD")
	// The message is valid UTF-8, and this process has created the details, so it knows their types.
	encoded, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(result)
	if isStreaming {
		return slices.Concat([]byte(`{"error":`), encoded, []byte("}\n"))
	}
	return encoded
}

// rejectRequest answers a request that does not become a call with the status err.
func rejectRequest(writer http.ResponseWriter, err error, isStreaming bool) {
	writeHeader(writer, err, isStreaming)
	_, _ = writer.Write(encodeError(err, isStreaming)) // This fails only if the client has left.
}
