package rpc

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// minHTTPRequestInterval is the time between two requests of a connection below which the second one yields.
const minHTTPRequestInterval = 100 * time.Millisecond

// HTTP2BodyBufferBytes limits the unread body of an HTTP/2 request. A client may send that much before it has the server's SETTINGS.
const HTTP2BodyBufferBytes = 65535

const (
	http1IdleTimeout = time.Minute
	// net/http restarts the idle timer of an HTTP/2 connection that closes with a stream, and the timer keeps it on the
	// heap. So HTTP/2 has a server without that timer, and its idle connections end like those of gRPC.
	http2IdleTimeout = -1
)

// httpClient is the state of an HTTP connection.
type httpClient struct {
	connection *connection
	// lastRequestTime is when the last request ended, or nil.
	lastRequestTime atomic.Pointer[time.Time]
	// isChargeUsed is true while an HTTP/2 request runs on the connection's own charge.
	isChargeUsed atomic.Bool
}

type httpClientKey struct{}

// newHTTPServer returns an HTTP server whose clients cannot hold memory indefinitely. It
// lowers the priority of those that send requests without a pause. A probe is not one of them.
func newHTTPServer(logger *slog.Logger, queue yieldQueue, idleTimeout time.Duration) *http.Server {
	// The server does not see the TLS of a connection, so to it all HTTP/2 is unencrypted.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols: &protocols,
		// A WriteByteTimeout below drainTimeout would close a stalled watch's connection before its client has read the eviction.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxHTTP2StreamCount, MaxReadFrameSize: 16 << 10, WriteByteTimeout: drainTimeout,
			// With a smaller window, the bodies of calls that wait for memory would block those of the others.
			MaxReceiveBufferPerStream: HTTP2BodyBufferBytes, MaxReceiveBufferPerConnection: maxHTTP2StreamCount * HTTP2BodyBufferBytes,
		},
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, httpClientKey{}, &httpClient{connection: accepted.(*connection)})
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			client := request.Context().Value(httpClientKey{}).(*httpClient)
			client.connection.httpRequestCount.Add(1)
			defer client.connection.httpRequestCount.Add(-1)
			serve := func(writer http.ResponseWriter, request *http.Request) {
				if lastTime := client.lastRequestTime.Load(); lastTime != nil {
					if client.connection.probeDeadline.Store(0); time.Since(*lastTime) < minHTTPRequestInterval {
						queue.yieldProcessor(request.Context())
					}
				}
				client.connection.endpoint.HTTPHandler.ServeHTTP(writer, request)
				client.lastRequestTime.Store(new(time.Now()))
			}
			if request.ProtoMajor == 2 && client.connection.openingRequests.Load() != nil {
				client.serveHTTP2Request(writer, request, serve)
			} else {
				serve(writer, request)
			}
		}),
		ReadTimeout:    handshakeTimeout,
		WriteTimeout:   handshakeTimeout, // net/http/pprof adds the length of a profile.
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}
