package rpc

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// minHTTPRequestInterval is the time between two requests of a connection below which the second one yields.
const minHTTPRequestInterval = 100 * time.Millisecond

// HTTP2BodyBufferBytes limits the unread body of an HTTP/2 request. A client may send that much before it has the server's SETTINGS.
const HTTP2BodyBufferBytes = 65535

// httpClient is the state of an HTTP connection, whose requests are sequential.
type httpClient struct {
	connection      *connection
	lastRequestTime time.Time
}

type httpClientKey struct{}

// newHTTPServer returns an HTTP server whose clients cannot hold memory indefinitely. It
// lowers the priority of those that send requests without a pause. A probe is not one of them.
func newHTTPServer(logger *slog.Logger) *http.Server {
	queue := newYieldQueue()
	// The server does not see the TLS of a connection, so to it all HTTP/2 is unencrypted.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols: &protocols,
		// A WriteByteTimeout below drainTimeout would close a stalled watch's connection before its client has read the eviction.
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: HTTP2BodyBufferBytes, WriteByteTimeout: drainTimeout},
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, httpClientKey{}, &httpClient{connection: accepted.(*connection)})
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			client := request.Context().Value(httpClientKey{}).(*httpClient)
			if !client.lastRequestTime.IsZero() {
				client.connection.probeDeadline.Store(0)
			}
			if request.ProtoMajor == 2 && request.Method != http.MethodPost {
				_ = request.Body.Close() // No reservation covers the body of a probe.
			}
			if time.Since(client.lastRequestTime) < minHTTPRequestInterval {
				queue.yieldProcessor(request.Context())
			}
			client.connection.hasHTTPRequest.Store(true)
			client.connection.endpoint.HTTPHandler.ServeHTTP(writer, request)
			client.connection.hasHTTPRequest.Store(false)
			client.lastRequestTime = time.Now()
		}),
		ReadTimeout:    handshakeTimeout,
		WriteTimeout:   handshakeTimeout, // net/http/pprof adds the length of a profile.
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}
