package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/socketio"
)

const (
	// The heap, stack and kernel memory of an idle connection.
	plaintextConnectionBytes = 26 << 10
	tlsConnectionBytes       = 64 << 10

	handshakeTimeout = 10 * time.Second
	// overflowHandshakeTimeout applies to a connection on the reserve for probes.
	overflowHandshakeTimeout = time.Second
	acceptRetryInterval      = 100 * time.Millisecond
	// http2Prefix starts the HTTP/2 client preface, and no HTTP/1 method.
	http2Prefix = "PRI"
)

// Serve accepts connections in the background until Stop, which closes listener.
// With a tlsConfig, nothing is served before its handshake succeeds. The config
// should prefer "http/1.1" to "h2", which leaves HTTP/2 to gRPC clients.
func (s *Server) Serve(listener *net.TCPListener, tlsConfig *tls.Config) {
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close()
	})
	if rawListener, err := listener.SyscallConn(); err == nil {
		// A failure only lets silent connections take memory sooner.
		_ = rawListener.Control(func(descriptor uintptr) { _ = deferAccept(int(descriptor), handshakeTimeout) })
	}
	s.goroutines.Go(func() {
		for {
			socket, err := listener.AcceptTCP()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				s.options.Logger.Warn("cannot accept a client connection", "error", err)
				time.Sleep(acceptRetryInterval)
				continue
			}
			s.admitConnection(socket, tlsConfig)
		}
	})
}

// admitConnection charges a connection. When the pool is full, a reserve still
// admits HTTP, so that health probes are answered.
func (s *Server) admitConnection(socket *net.TCPConn, tlsConfig *tls.Config) {
	plan := s.options.Plan
	sizeBytes := int64(plaintextConnectionBytes)
	if tlsConfig != nil {
		sizeBytes = tlsConnectionBytes
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		_ = socket.Close()
		return
	}
	clientID := budget.ClientID(s.lastClientID.Add(1))
	reservation, isAdmitted := plan.Connections.TryReserve(clientID, sizeBytes)
	if !isAdmitted {
		s.options.Logger.Debug("connection pool is full", "error", plan.Connections.Refuse(sizeBytes))
		if peekPrefix(rawSocket) != http2Prefix {
			reservation = s.reserveProbeConnection(clientID, sizeBytes)
		}
	}
	if reservation == nil {
		_ = socket.Close()
		return
	}
	connection := &connection{
		Conn: socket, server: s, socket: socket, rawSocket: rawSocket, reservation: reservation,
		clientID: clientID,
	}
	if tlsConfig != nil {
		connection.Conn = socketio.NewTLSServer(socket, tlsConfig, plan.SocketBufferBytes)
	}
	connection.writer = socketio.NewWriter(connection.Conn)
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	if !isAdmitted {
		s.probeConnections = append(s.probeConnections, connection)
	}
	s.mutex.Unlock()
	s.goroutines.Go(func() {
		if err := s.dispatchConnection(connection, isAdmitted); err != nil {
			s.options.Logger.Debug("client connection rejected", "remote_address", socket.RemoteAddr(), "error", err)
			_ = connection.Close()
		}
	})
}

// peekPrefix returns the first bytes that have arrived, without consuming them or waiting.
func peekPrefix(rawSocket syscall.RawConn) (prefix string) {
	_ = rawSocket.Control(func(descriptor uintptr) {
		var buffer [len(http2Prefix)]byte
		if count, _, err := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil {
			prefix = string(buffer[:count])
		}
	})
	return prefix
}

// reserveProbeConnection makes room by closing an old connection on the reserve,
// preferably one that has not begun a request. A probe needs its connection only briefly.
func (s *Server) reserveProbeConnection(clientID budget.ClientID, sizeBytes int64) *budget.Reservation {
	pool := s.options.Plan.ProbeConnections
	for {
		if reservation, ok := pool.TryReserve(clientID, sizeBytes); ok {
			return reservation
		}
		s.mutex.Lock()
		candidates := slices.Clone(s.probeConnections[:(len(s.probeConnections)+1)/2])
		s.mutex.Unlock()
		if len(candidates) == 0 {
			return nil
		}
		s.options.Logger.Debug("closing a connection on the reserve", "error", pool.Refuse(sizeBytes))
		silentIndex := slices.IndexFunc(candidates, func(c *connection) bool { return !c.isDispatched.Load() && peekPrefix(c.rawSocket) == "" })
		candidates[max(0, silentIndex)].resetConnection()
	}
}

// dispatchConnection reads the first bytes, and passes the connection to the gRPC or HTTP server.
func (s *Server) dispatchConnection(connection *connection, isGRPCAllowed bool) error {
	timeout := handshakeTimeout
	if !isGRPCAllowed {
		timeout = overflowHandshakeTimeout
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, connection.resetConnection)
	prefix := make([]byte, len(http2Prefix))
	_, err := io.ReadFull(connection, prefix)
	stopTimeout()
	if err != nil {
		return err
	}
	connection.prefix = prefix
	connection.isDispatched.Store(true)
	isGRPC := string(prefix) == http2Prefix
	if isGRPC && !isGRPCAllowed {
		return budget.ErrExhausted
	}
	if isGRPC && s.options.GRPCReady != nil {
		select {
		case <-s.options.GRPCReady:
		case <-ctx.Done():
			return fmt.Errorf("the server is not ready for gRPC: %w", ctx.Err())
		}
	}
	// Without this option the kernel buffers 4 MiB for a client that does not read.
	controlErr := connection.rawSocket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, s.options.Plan.SocketBufferBytes)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	if !isGRPC {
		return s.httpListener.handOff(connection)
	}
	connection.yieldReader(ctx, s.handshakes, 0)
	return s.grpcListener.handOff(newFrameReader(connection))
}
