// Package rpc serves gRPC at the level of bytes, so that every request is
// reserved before it is read and every response is charged until it is sent.
//
// It calls methods of grpc-go's transport stream that are not public API. They
// stay inside this package, and its tests pin each behavior that it relies on.
package rpc

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"levee.example/levee/internal/budget"
)

const (
	// streamWindowBytes is what a client can send on a stream before the server reads.
	streamWindowBytes = 64 << 10
	// connectionWindowBytes bounds no memory: grpc-go replenishes it on receipt.
	connectionWindowBytes = 4 << 20
	maxHeaderBytes        = 8 << 10
)

// Options configures a Server.
type Options struct {
	Plan *budget.Plan
	// MaxMessageBytes is the size of the largest request message.
	MaxMessageBytes int
	// KeepaliveMinTime is the shortest interval at which a client may ping.
	KeepaliveMinTime time.Duration
	// KeepaliveInterval is the idle time after which the server pings, and
	// KeepaliveTimeout how long it then waits.
	KeepaliveInterval, KeepaliveTimeout time.Duration
	// HTTPHandler serves the connections that are not gRPC.
	HTTPHandler http.Handler
	// GRPCReady, if not nil, delays the handshake of gRPC connections until it is closed.
	GRPCReady <-chan struct{}
	// RecordsLatency adds a latency histogram for each method.
	RecordsLatency bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// MethodKind is the streaming type of a method, as it appears in metrics.
type MethodKind string

// The kinds of method.
const (
	Unary           MethodKind = "unary"
	ServerStreaming MethodKind = "server_stream"
	Bidirectional   MethodKind = "bidi_stream"
)

// Method describes one RPC.
type Method struct {
	// FullName has the form "/package.Service/Method".
	FullName string
	Kind     MethodKind
	Pools    budget.RequestPools
	Handle   func(*Stream) error
	// MapError, if set, converts the errors of Handle and the refusal of a stream to a gRPC status.
	MapError func(error) error
}

// Server serves gRPC and HTTP/1 on the same listeners.
type Server struct {
	options      Options
	grpcServer   *grpc.Server
	httpServer   *http.Server
	grpcListener *handoffListener
	httpListener *handoffListener
	metrics      *serverMetrics
	lastClientID atomic.Uint64
	// ctx ends at Stop; goroutines counts what Stop waits for.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	methodsByName map[string]*servedMethod
	// sweepCount is the clock of the timeouts that the sweeper enforces. It starts at 1.
	sweepCount  atomic.Int64
	readBuffers sync.Pool
	// handshakes delays new gRPC connections, and refusedReaders those whose streams are refused.
	handshakes, refusedReaders yieldQueue

	// mutex protects the fields below. It is never held with a connection's mutex.
	mutex       sync.Mutex
	connections map[*connection]struct{}
	// probeConnections holds those on Plan.ProbeConnections, oldest first.
	probeConnections []*connection
}

type servedMethod struct {
	Method
	metrics *methodMetrics
}

// endCall records the end of a call, and returns its status.
func (m *servedMethod) endCall(startTime time.Time, err error) error {
	if err != nil && m.MapError != nil {
		err = m.MapError(err)
	}
	m.metrics.recordEnd(startTime, err)
	return err
}

// NewServer starts a server for methods. It has no listener until Serve.
func NewServer(options Options, methods []Method) *Server {
	server := &Server{
		options:       options,
		grpcListener:  newHandoffListener(),
		httpListener:  newHandoffListener(),
		metrics:       newServerMetrics(options.Registerer, options.RecordsLatency),
		connections:   map[*connection]struct{}{},
		methodsByName: map[string]*servedMethod{},
		httpServer:    NewHTTPServer(options.HTTPHandler, options.Logger),
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.sweepCount.Store(1)
	server.handshakes, server.refusedReaders = newYieldQueue(), newYieldQueue()
	yieldRepeatedRequests(server.httpServer)
	server.readBuffers.New = func() any { return new([readBufferBytes]byte) }
	server.grpcServer = grpc.NewServer(
		grpc.InTapHandle(server.admitStream),
		// frameReader does the buffering.
		grpc.ReadBufferSize(0),
		grpc.WriteBufferSize(options.Plan.SocketBufferBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: options.KeepaliveInterval, Timeout: options.KeepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: options.KeepaliveMinTime, PermitWithoutStream: true}),
	)
	streamsByService := map[string][]grpc.StreamDesc{}
	for _, method := range methods {
		serviceName, methodName, _ := strings.Cut(method.FullName[1:], "/")
		server.methodsByName[method.FullName] = &servedMethod{method, server.metrics.newMethodMetrics(method.Kind, serviceName, methodName)}
		streamsByService[serviceName] = append(streamsByService[serviceName], grpc.StreamDesc{StreamName: methodName, Handler: handleStream})
	}
	for serviceName, streams := range streamsByService {
		server.grpcServer.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: streams}, nil)
	}
	// Both Serve calls return only after Stop, because a handoffListener has no other error.
	server.goroutines.Go(func() { _ = server.grpcServer.Serve(server.grpcListener) })
	server.goroutines.Go(func() { _ = server.httpServer.Serve(server.httpListener) })
	server.goroutines.Go(server.sweepConnections)
	return server
}

// NewHTTPServer returns an HTTP server whose clients cannot hold memory indefinitely.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:        handler,
		ReadTimeout:    handshakeTimeout,
		WriteTimeout:   handshakeTimeout, // net/http/pprof adds the length of a profile.
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// Stop closes the listeners and connections, and waits for the handlers. Calls
// that are in progress have until ctx ends to finish.
func (s *Server) Stop(ctx context.Context) {
	s.cancel()
	_ = s.httpServer.Close()
	defer context.AfterFunc(ctx, s.closeConnections)()
	s.grpcServer.GracefulStop()
	s.closeConnections()
	s.goroutines.Wait()
}

type streamKey struct{}

// admitStream runs on the connection's reader goroutine. The transport waits on the
// context that it returns, so canceling that context unblocks reads and writes.
//
// It leaves refusals to the handler: after an error here, grpc-go never cancels
// ctx, which then stays in memory until its deadline.
func (s *Server) admitStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	connection, method := client.LocalAddr.(connectionAddress).connection, s.methodsByName[info.FullMethodName]
	if method == nil {
		connection.refusalCount++
		return ctx, nil
	}
	stream := &Stream{
		connection: connection, method: method, transportContext: ctx,
		metadata: info.Header, startTime: method.metrics.recordStart(),
	}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	if stream.openError = stream.reserveMemory(); stream.openError != nil {
		connection.refusalCount++
	}
	return context.WithValue(stream.ctx, streamKey{}, stream), nil
}

func handleStream(_ any, grpcStream grpc.ServerStream) error {
	stream := grpcStream.Context().Value(streamKey{}).(*Stream)
	err := cmp.Or(stream.openError, context.Canceled)
	if stream.openError == nil && stream.startHandler(grpc.ServerTransportStreamFromContext(grpcStream.Context())) {
		err = stream.method.Handle(stream)
		stream.finishHandler(err == nil)
	}
	return stream.method.endCall(stream.startTime, err)
}

func (s *Server) getConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := make([]*connection, 0, len(s.connections))
	for connection := range s.connections {
		connections = append(connections, connection)
	}
	return connections
}

func (s *Server) closeConnections() {
	for _, connection := range s.getConnections() {
		connection.resetConnection()
	}
}

// handoffListener passes connections whose protocol is known to that protocol's server.
type handoffListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func newHandoffListener() *handoffListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &handoffListener{connections: make(chan net.Conn), ctx: ctx, cancel: cancel}
}

func (l *handoffListener) handOff(connection net.Conn) error {
	select {
	case l.connections <- connection:
		return nil
	case <-l.ctx.Done():
		return net.ErrClosed
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error   { l.cancel(); return nil }
func (l *handoffListener) Addr() net.Addr { return &net.TCPAddr{} }
