package rpc

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	frameHeaderBytes = 9
	// openingRequestBytes is the most that net/http holds for a request that has no other charge: its handler, its header and its body.
	openingRequestBytes = connectionBytes + 2*maxHeaderBytes + HTTP2BodyBufferBytes
	// openingTimeout is the WriteTimeout that ends a malformed request, which net/http answers without calling the handler.
	openingTimeout = handshakeTimeout
)

// openingRequests charges the requests of an HTTP/2 connection from their HEADERS frame until their handler has
// its own charge. net/http has no hook for that, and would start a handler for each stream that the client may open.
type openingRequests struct {
	// The next three fields belong to the reader. skippedBytes precede the next frame header, of which header is the start.
	skippedBytes int
	header       []byte
	lastStreamID uint32
	// removed is signaled when expiryTimes shrinks.
	removed wait.Signal

	// mutex protects the fields below.
	mutex sync.Mutex
	// expiryTimes ascends, and has an element for each request. memory covers all but one, which the connection does.
	expiryTimes []time.Time
	memory      charge
	// hasSentGoAway means that net/http ignores new requests, so that no handler would remove them.
	hasSentGoAway bool
}

func newOpeningRequests(reservation *budget.Reservation) *openingRequests {
	return &openingRequests{skippedBytes: len(http2.ClientPreface), removed: wait.NewSignal(), memory: charge{reservation: reservation}}
}

// addInput precedes the parsing of input by net/http, and waits while a request in it has no memory.
func (o *openingRequests) addInput(ctx context.Context, input []byte) {
	for len(input) > o.skippedBytes {
		input, o.skippedBytes = input[o.skippedBytes:], 0
		count := min(frameHeaderBytes-len(o.header), len(input))
		if o.header, input = append(o.header, input[:count]...), input[count:]; len(o.header) < frameHeaderBytes {
			continue
		}
		frameType, streamID := http2.FrameType(o.header[3]), binary.BigEndian.Uint32(o.header[5:])&(1<<31-1)
		o.skippedBytes, o.header = int(binary.BigEndian.Uint32(o.header)>>8), o.header[:0]
		if frameType == http2.FrameHeaders && streamID > o.lastStreamID {
			o.lastStreamID = streamID
			o.waitAndAddRequest(ctx)
		}
	}
	o.skippedBytes -= len(input)
}

func (o *openingRequests) waitAndAddRequest(ctx context.Context) {
	for !o.tryAddRequest() && ctx.Err() == nil {
		select {
		case <-o.removed:
		case <-time.After(sweepInterval):
		}
	}
}

func (o *openingRequests) tryAddRequest() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.hasSentGoAway {
		return true
	}
	now := time.Now()
	o.expiryTimes = slices.DeleteFunc(o.expiryTimes, now.After)
	if !o.memory.tryResize(int64(len(o.expiryTimes)) * openingRequestBytes) {
		return false
	}
	o.expiryTimes = append(o.expiryTimes, now.Add(openingTimeout))
	return true
}

// removeRequest takes the newest element, because an older one may be a malformed request's.
func (o *openingRequests) removeRequest() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.expiryTimes = o.expiryTimes[:max(len(o.expiryTimes)-1, 0)]
	o.memory.tryResize(int64(max(len(o.expiryTimes)-1, 0)) * openingRequestBytes)
	o.removed.Notify()
}

// recordGoAway follows the flush of a response with Connection: close. The reader then waits for no request, because it would delay the bodies of accepted ones.
func (o *openingRequests) recordGoAway() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasSentGoAway = true
	o.removed.Notify()
}

// closeReservation follows the close of the connection.
func (o *openingRequests) closeReservation() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.memory.closeReservation()
	o.removed.Notify()
}
