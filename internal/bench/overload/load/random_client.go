package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
)

// The outcomes of random calls.
const (
	VerifiedCounter = "verified"
	// HungCounter counts the calls of fast clients that made no progress after all other clients had left.
	HungCounter         = "hung"
	NonRetryableCounter = "not retryable"
	RefusedCounter      = "refused"
	disconnectedCounter = "disconnected"
	abandonedCounter    = "abandoned"
)

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// stallAfter returns the bytes of reader, and then blocks until ctx ends.
func stallAfter(ctx context.Context, reader io.Reader) io.Reader {
	return io.MultiReader(reader, readerFunc(func([]byte) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	}))
}

// limitReader makes reader slow or stalled, if the group has one of the two given speeds.
func (g *clientGroup) limitReader(ctx context.Context, reader io.Reader, slow, stalled speed) io.Reader {
	remainingBytes := g.getStallOffset()
	return readerFunc(func(buffer []byte) (int, error) {
		switch g.speed {
		case slow:
			sizeBytes, err := reader.Read(buffer[:min(len(buffer), g.readBytes/10)])
			return sizeBytes, cmp.Or(err, wait.SleepFor(ctx, time.Duration(sizeBytes)*time.Second/time.Duration(g.readBytes)))
		case stalled:
			if remainingBytes <= 0 {
				<-ctx.Done()
				return 0, ctx.Err()
			}
		}
		sizeBytes, err := reader.Read(buffer)
		remainingBytes -= sizeBytes
		return sizeBytes, err
	})
}

// limitedConnection reads through reader.
type limitedConnection struct {
	net.Conn
	reader io.Reader
}

func (c limitedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// runConnection runs the clients of one connection, and reconnects until the round ends.
func (r *roundRun) runConnection(group *clientGroup, index int) {
	endpoint, ctx := r.getEndpoint(index), r.active
	if group.usesOneMember {
		endpoint = r.getEndpoint(r.RoundIndex)
	}
	if group.speed == untrustedHandshake && index%8 == 0 {
		endpoint = r.PeerURL
	}
	if group.speed == fastClient {
		ctx = r.draining
	}
	r.repeatConnectionUntil(ctx, endpoint, retryInterval, func(connection net.Conn) {
		if group.speed == untrustedHandshake {
			r.presentUntrustedChain(group, connection)
			return
		}
		isBlocked := slices.Contains(blockedSpeeds, group.speed)
		if isBlocked {
			_ = connection.(*net.TCPConn).SetReadBuffer(4 << 10) // A larger buffer only fills later.
		}
		if r.tlsConfig != nil {
			secured := tls.Client(connection, r.newTLSConfig(connection))
			if connection = secured; secured.HandshakeContext(r.active) != nil {
				return
			}
		}
		switch {
		case isBlocked:
			r.sendBehindBlockedSocket(group, connection)
		case group.speed == unreadSocket:
			r.sendWithoutReading(group, connection)
		default:
			r.runClients(ctx, group, connection, (group.clientCount+index)/group.connectionCount)
		}
	})
}

func (r *roundRun) newTLSConfig(connection net.Conn) *tls.Config {
	config := r.tlsConfig.Clone()
	config.ServerName, config.NextProtos = connection.RemoteAddr().(*net.TCPAddr).IP.String(), []string{http2.NextProtoTLS}
	return config
}

func (r *roundRun) runClients(ctx context.Context, group *clientGroup, connection net.Conn, clientCount int) {
	transport := &http.Transport{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: group.windowBytes}, DisableCompression: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return limitedConnection{connection, group.limitReader(ctx, connection, slowSocket, stalledSocket)}, nil
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client, err := transport.NewClientConn(ctx, "http", connection.RemoteAddr().String())
	if err != nil {
		return
	}
	defer func() { _ = client.Close() }()
	connected, disconnect := context.WithCancel(r.active)
	defer disconnect()
	runConcurrently(clientCount, func(int) {
		for connected.Err() == nil {
			call, delay := r.chooseCall(group), group.interval
			if call == nil {
				continue
			}
			outcome := r.sendCall(ctx, group, client, call)
			r.addCount(outcome, 1)
			switch {
			case outcome == RefusedCounter:
				delay += rand.N(retryInterval)
			case outcome == disconnectedCounter:
				disconnect()
			case call.isWrite:
				r.writableBytes.Add(-int64(len(call.body)))
			}
			_ = wait.SleepFor(connected, delay) // The loop checks the context.
		}
	})
}

// chooseCall returns nil, after a delay, in place of a write that exceeds writableBytes.
func (r *roundRun) chooseCall(group *clientGroup) *randomCall {
	call := group.calls[rand.IntN(len(group.calls))]
	if call.isWrite && r.writableBytes.Load() <= 0 {
		_ = wait.SleepFor(r.active, retryInterval) // The caller checks the context.
		return nil
	}
	if group.drawsEachCall {
		return group.drawCall(r.data, rand.Int())
	}
	return call
}

// writeCall buffers as much of call as a stream's initial window allows. The buffered writer keeps its first error.
func writeCall(framer *http2.Framer, streamID uint32, call *randomCall) (sentBytes int) {
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: encodeCallHeaders(call.method), EndHeaders: true})
	for frame := range slices.Chunk(call.body[:min(len(call.body), unreadStreamBytes)], maxFrameBytes) {
		sentBytes += len(frame)
		_ = framer.WriteData(streamID, sentBytes == len(call.body) && !call.isEndless, frame)
	}
	return sentBytes
}

func (r *roundRun) sendWithoutReading(group *clientGroup, connection net.Conn) {
	writer := bufio.NewWriter(connection)
	framer := startHTTP2(writer, uint32(group.windowBytes))
	// The buffered writer keeps its first error.
	_ = framer.WriteWindowUpdate(0, 1<<30)
	for streamID := uint32(1); r.active.Err() == nil && writer.Flush() == nil; streamID += 2 {
		call := r.chooseCall(group)
		if call == nil {
			continue
		}
		if sentBytes := writeCall(framer, streamID, call); call.isWrite && sentBytes == len(call.body) {
			r.writableBytes.Add(-int64(sentBytes))
		}
		r.addCount("unread", 1)
	}
}

// requestBody ends a blocked Read when the transport closes it.
type requestBody struct {
	io.Reader
	cancel context.CancelFunc
}

func (b requestBody) Close() error {
	b.cancel()
	return nil
}

func newHTTPRequest(ctx context.Context, group *clientGroup, call *randomCall) *http.Request {
	sending, cancel := context.WithCancel(ctx)
	body := requestBody{bytes.NewReader(call.body), cancel}
	if group.speed == stalledRequest {
		body.Reader = stallAfter(sending, bytes.NewReader(call.body[:len(call.body)-1]))
	} else if call.isEndless {
		body.Reader = stallAfter(sending, body.Reader)
	}
	// The connection exists, so the host is only the value of :authority.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://member"+call.method, body)
	if err != nil {
		panic(fmt.Sprintf("create a request for %q: %v", call.method, err)) // Every method is a valid path.
	}
	request.Header.Set("Content-Type", "application/grpc")
	if group.speed == shortTimeout {
		request.Header.Set("Grpc-Timeout", fmt.Sprintf("%dm", group.timeout.Milliseconds()))
	}
	return request
}

// sendCall makes one call, reports what is wrong with its response, and returns the counter of its outcome.
func (r *roundRun) sendCall(ctx context.Context, group *clientGroup, client *http.ClientConn, call *randomCall) (outcome string) {
	if call.isEndless {
		ctx = r.active
	}
	timeout := time.Hour
	if group.speed == shortTimeout {
		timeout = group.timeout
	}
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	defer r.progressCount.Add(1)
	response, err := client.RoundTrip(newHTTPRequest(ctx, group, call))
	if err == nil {
		// The transport does not watch ctx while it waits for the request's body.
		defer context.AfterFunc(ctx, func() { _ = response.Body.Close() })()
		defer func() { _ = response.Body.Close() }()
		err = r.readResponse(group.limitReader(ctx, response.Body, slowStream, stalledStream), response, call)
	}
	switch {
	case errors.Is(err, errWrongAnswer):
		r.addViolation(fmt.Errorf("%v: %w", call, err))
		return "wrong"
	case err != nil && ctx.Err() != nil && r.hasHung.Load():
		r.addFailure("%v made no progress after the other clients had left", call)
		return HungCounter
	case err != nil && (ctx.Err() != nil || time.Now().After(deadline)):
		return abandonedCounter
	}
	if outcome = r.classifyError(call, err); outcome == NonRetryableCounter {
		r.addFailure("%v, whose clients %s, failed with %.300v", call, group.speed, err)
	}
	return outcome
}

// readResponse returns the error that a grpc-go client would see, a transport error, or errWrongAnswer.
func (r *roundRun) readResponse(body io.Reader, response *http.Response, call *randomCall) (err error) {
	var bodyErr error
	reader := newMessageReader(readerFunc(func(buffer []byte) (sizeBytes int, _ error) {
		sizeBytes, bodyErr = body.Read(buffer)
		r.progressCount.Add(1)
		return sizeBytes, bodyErr
	}), 4<<10)
	verifyCompletion := func() error { return nil }
	if call.verifyResponse != nil {
		verifyCompletion, err = call.verifyResponse(reader)
	} else {
		err = reader.readMessages(func(uint64) error { return nil })
	}
	if errors.Is(err, errWrongAnswer) || !errors.Is(bodyErr, io.EOF) {
		return cmp.Or(err, bodyErr)
	}
	trailer := response.Trailer
	if len(trailer) == 0 {
		trailer = response.Header
	}
	code, codeErr := strconv.Atoi(trailer.Get("Grpc-Status"))
	switch {
	case err != nil || codeErr != nil:
		return status.Errorf(codes.Internal, "the stream ended inside a message or without a status, with the trailer %v", trailer)
	case code != 0:
		return status.Error(codes.Code(code), trailer.Get("Grpc-Message"))
	case call.isInvalid:
		return newWrongAnswer("an invalid request succeeded")
	}
	return verifyCompletion()
}

// classifyError returns the counter for a call that ended with err, which may be nil.
func (r *roundRun) classifyError(call *randomCall, err error) string {
	var reset http2.StreamError
	result, isStatus := status.FromError(err)
	switch isReset := errors.As(err, &reset); {
	case err == nil && call.verifyResponse != nil:
		return VerifiedCounter
	case err == nil:
		return AcknowledgedCounter
	case isReset && reset.Code == http2.ErrCodeRefusedStream, result.Code() == codes.Unavailable:
		return RefusedCounter
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) && call.method != rangeMethod.name && call.method != streamMethod.name:
		// clientv3 does not retry this error, so it is no refusal for a read.
		return RefusedCounter
	case !isStatus && !isReset:
		return disconnectedCounter
	case call.isInvalid, r.compactionInterval != 0 && errors.Is(err, rpctypes.ErrGRPCCompacted),
		slices.ContainsFunc(call.definedErrors, func(text string) bool { return strings.Contains(result.Message(), text) }):
		return "failed as documented"
	}
	return NonRetryableCounter
}
