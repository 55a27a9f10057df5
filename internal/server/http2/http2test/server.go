// Package http2test has a listener for package http2, and a client that exchanges single frames.
package http2test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
)

// Timeout fails a test whose condition never holds.
const Timeout = time.Minute

// Server serves each connection of a listener.
type Server struct {
	Options http2.Options
	Handler http2.Handler
	// TLSConfig is nil for plaintext.
	TLSConfig            *tls.Config
	Connections, Streams *budget.Pool
	// Accepted receives the first connection, and Results the first result of Serve.
	Accepted chan *http2.Connection
	Results  chan error
	// ReadBytes is the input of all sockets.
	ReadBytes atomic.Int64
}

// NewServer returns a Server without a Handler. Its fields may change until it starts.
func NewServer() *Server {
	return &Server{
		Options:     http2.Options{StreamWindowBytes: 4 << 10, MaxBatchBytes: 1 << 20, FrameTimeout: 2 * Timeout},
		Connections: budget.NewPool("connections", 1<<30), Streams: budget.NewPool("streams", 1<<30),
		Accepted: make(chan *http2.Connection, 1), Results: make(chan error, 1),
	}
}

// NewStreamMemory returns an account in s.Streams.
func (s *Server) NewStreamMemory() http2.StreamMemory { return http2.NewPoolMemory(s.Streams, 1) }

// StartOnLoopback serves until the end of the test, and then checks that all memory is released.
func (s *Server) StartOnLoopback(t testing.TB) (address string) {
	require.NoError(t, s.Options.Validate())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	ctx := t.Context()
	goroutines.Go(func() { s.ServeListener(ctx, listener) })
	t.Cleanup(func() {
		goroutines.Wait()
		require.Zero(t, s.Connections.GetUsedBytes())
		WaitUntil(t, func() bool { return s.Streams.GetUsedBytes() == 0 })
	})
	return listener.Addr().String()
}

// ServeListener closes listener and its connections when ctx ends, and waits for them.
func (s *Server) ServeListener(ctx context.Context, listener net.Listener) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		network, err := listener.Accept()
		if err != nil {
			return
		}
		goroutines.Go(func() {
			connection, err := s.openConnection(ctx, network.(http2.NetworkConnection))
			if err != nil {
				_ = network.Close()
				trySend(s.Results, err)
				return
			}
			trySend(s.Accepted, connection)
			// A new goroutine lacks the large stack of a handshake.
			goroutines.Go(func() {
				defer context.AfterFunc(ctx, connection.Close)()
				trySend(s.Results, connection.Serve())
			})
		})
	}
}

func (s *Server) openConnection(ctx context.Context, network http2.NetworkConnection) (*http2.Connection, error) {
	socket, err := http2.NewSocket(network, nil)
	if err != nil {
		return nil, err
	}
	if s.TLSConfig != nil {
		rawSocket, err := network.SyscallConn()
		if err != nil {
			return nil, err
		}
		recordWriter := socketio.NewWriter(rawSocket)
		connection := socketio.NewTLSServer(network, recordWriter, s.TLSConfig, s.Options.MaxBatchBytes)
		if err := connection.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		socket.UseTLS(connection, recordWriter)
	}
	socket.ObserveReads(func(sizeBytes int) { s.ReadBytes.Add(int64(sizeBytes)) })
	return http2.NewConnection(socket, &s.Options, http2.NewPoolMemory(s.Connections, 1), s.Handler)
}

func trySend[Value any](channel chan Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

// WaitUntil fails the test unless isTrue holds within Timeout.
func WaitUntil(t testing.TB, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, Timeout, time.Millisecond)
}

// ReceiveValue fails the test unless channel has a value within Timeout.
func ReceiveValue[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(Timeout):
		t.Fatalf("no value of type %T within %s", value, Timeout)
	}
	return value
}
