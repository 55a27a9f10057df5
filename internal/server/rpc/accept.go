package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	// connectionBytes is the memory of a new connection, and of an idle HTTP connection. idleSocketBytes of
	// it are the kernel's and this package's. TLS adds tlsBytes, and retainedTLSBytes unless socketio.CanReleaseTLSMemory.
	connectionBytes  = 26 << 10
	idleSocketBytes  = 4 << 10
	tlsBytes         = 5 << 10
	retainedTLSBytes = 32 << 10

	handshakeTimeout    = 10 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// One acceptor would get one turn among thousands of runnable goroutines, and leave probes in the backlog.
	acceptorCount = 8
	// http2Prefix starts the HTTP/2 client preface, and no HTTP/1 method.
	http2Prefix = "PRI"
	// tlsPrefix is the type of a handshake record.
	tlsPrefix = "\x16"
)

// Endpoint describes what one listener serves.
type Endpoint struct {
	// With a TLSConfig, nothing is served before its handshake succeeds, unless AcceptsPlaintext.
	TLSConfig *tls.Config
	// AcceptsPlaintext applies TLSConfig only to the connections that begin with a TLS record.
	AcceptsPlaintext bool
	// HTTPHandler serves the connections that are not gRPC.
	HTTPHandler http.Handler
	// ServesHTTPCalls means that HTTPHandler uses StartHTTPCall. Without it or ServesGRPC, all connections are on the reserve for probes.
	ServesGRPC, ServesHTTPCalls bool
}

// Listener is a *net.TCPListener or a *net.UnixListener.
type Listener interface {
	net.Listener
	syscall.Conn
}

// Serve accepts connections in the background until Stop, which closes listener.
func (s *Server) Serve(listener Listener, endpoint Endpoint) {
	endpoint.TLSConfig = addHandshakeAdmission(endpoint.TLSConfig)
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close()
	})
	limitBacklogMemory(listener)
	acceptConnections := func() {
		for {
			socket, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				s.options.Logger.Warn("cannot accept a client connection", "error", err)
				time.Sleep(acceptRetryInterval)
				continue
			}
			s.admitConnection(socket, &endpoint)
		}
	}
	for range acceptorCount {
		s.goroutines.Go(acceptConnections)
	}
}

// limitBacklogMemory limits the kernel's memory for connections that are not yet accepted, and so not charged.
func limitBacklogMemory(listener Listener) {
	if rawListener, err := listener.SyscallConn(); err == nil {
		_ = rawListener.Control(func(descriptor uintptr) {
			// A failure only lets connections take memory sooner.
			_ = deferAccept(int(descriptor), handshakeTimeout)
			// A listener that the kernel does not tune would also fix the scale of its connections' windows.
			_ = setReceiveBuffer(int(descriptor), minReceiveBufferBytes, true)
		})
	}
}

// admitConnection charges a connection. When there is no memory or descriptor
// for it, a reserve still admits HTTP, so that health probes are answered.
func (s *Server) admitConnection(socket net.Conn, endpoint *Endpoint) {
	rawSocket, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		_ = socket.Close()
		return
	}
	clientID, sizeBytes := budget.ClientID(s.lastClientID.Add(1)), connectionBytes+s.methodReservationBytes
	outputBytes := getUnixOutputCharge(socket)
	usesTLS := endpoint.TLSConfig != nil && (!endpoint.AcceptsPlaintext || startsWithTLS(rawSocket))
	if usesTLS {
		if sizeBytes += tlsBytes; !socketio.CanReleaseTLSMemory() {
			sizeBytes += retainedTLSBytes
		}
	}
	var reservation *budget.Reservation
	if endpoint.ServesGRPC || endpoint.ServesHTTPCalls {
		reservation = s.reserveConnection(clientID, sizeBytes+outputBytes)
	}
	isOnReserve := reservation == nil
	var protocolPreface string
	if isOnReserve {
		if protocolPreface = peekInput(rawSocket); !isGRPCProtocolPreface(protocolPreface) {
			reservation = s.reserveProbeConnection(clientID, sizeBytes+outputBytes, protocolPreface != "")
		}
	}
	if reservation == nil {
		_ = socket.Close()
		return
	}
	if local, isUnix := socket.(*net.UnixConn); isUnix {
		socket = s.newUnixSocket(local, rawSocket, reservation.Split(outputBytes))
	}
	connection := &connection{
		Conn: socket, server: s, endpoint: endpoint, socket: socket, rawSocket: rawSocket, socketWriter: socketio.NewWriter(rawSocket),
		clientID: clientID, readerWakeup: wait.NewSignal(),
		streams: map[uint32]*Stream{}, activeTime: s.getRunningTime(),
		callDurations: s.newCallDurations(), streamLimit: streamLimit{streamCount: s.transportOptions.InitialStreamLimit},
	}
	connection.memory = connectionMemory{
		resident: charge{reservation: reservation, reservedBytes: sizeBytes}, baseBytes: sizeBytes - connectionBytes + idleSocketBytes,
		buffers: charge{reservation: s.options.Plan.WriteBuffers.NewReservation(clientID)},
	}
	connection.isOnReserve.Store(isOnReserve)
	if protocolPreface != "" {
		connection.markProbe()
	}
	if usesTLS {
		connection.Conn = socketio.NewTLSServer(socket, recordWriter{connection}, endpoint.TLSConfig, s.options.Plan.SocketBufferBytes)
	}
	connection.resizeReceiveBufferLocked(minReceiveBufferBytes)
	s.addConnection(connection)
	s.goroutines.Go(func() {
		if err := s.dispatchConnection(connection); err != nil {
			s.options.Logger.Debug("client connection rejected", "remote_address", socket.RemoteAddr(), "error", err)
			_ = connection.Close()
		}
	})
}

func (s *Server) addConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[c] = struct{}{}
	if c.isOnReserve.Load() {
		s.probeConnections = append(s.probeConnections, c)
	}
	s.metrics.connections.Set(float64(len(s.connections)))
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.removeFromReserveLocked(c)
	s.metrics.connections.Set(float64(len(s.connections)))
}

func (s *Server) removeFromReserveLocked(c *connection) {
	if c.isOnReserve.Load() {
		s.probeConnections = slices.DeleteFunc(s.probeConnections, func(other *connection) bool { return other == c })
	}
}

func (s *Server) countClientConnectionsLocked() int {
	return len(s.connections) - len(s.probeConnections) + int(s.unixSockets.lingeringCount.Load())
}

// reserveConnection returns nil if the connection exceeds the memory or the descriptors of clients.
func (s *Server) reserveConnection(clientID budget.ClientID, sizeBytes int64) *budget.Reservation {
	plan := s.options.Plan
	s.mutex.Lock()
	connectionCount := s.countClientConnectionsLocked()
	s.mutex.Unlock()
	if connectionCount < plan.Descriptors.ClientConnectionCount {
		if reservation, isReserved := plan.Connections.TryReserve(clientID, sizeBytes); isReserved {
			return reservation
		}
		if reservation := s.reserveAfterEviction(clientID, sizeBytes); reservation != nil {
			return reservation
		}
	}
	err := plan.Connections.Refuse(sizeBytes)
	if connectionCount >= plan.Descriptors.ClientConnectionCount {
		err = errNoDescriptor
	}
	s.refusalLog.Do(func() {
		s.options.Logger.Warn("refusing new gRPC connections", "connection_count", connectionCount, "error", err)
	})
	s.hasRefusedConnection.Store(true)
	return nil
}

var errNoDescriptor = errors.New("clients use their whole share of the limit of open files (ulimit -n)")

// isGRPCProtocolPreface recognizes HTTP/2's preface, and a TLS ClientHello whose ALPN extension has only "h2".
// Refusing these at once keeps reconnecting clients from displacing the probes on the reserve.
func isGRPCProtocolPreface(input string) bool {
	return strings.HasPrefix(input, http2Prefix) || strings.Contains(input, "\x00\x10\x00\x05\x00\x03\x02h2")
}

// startsWithTLS relies on deferAccept. Where that has no effect, it waits briefly for the first byte.
func startsWithTLS(rawSocket syscall.RawConn) bool {
	if runtime.GOOS != "linux" {
		_ = rawSocket.Control(func(descriptor uintptr) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(firstRequestTimeout.Milliseconds()))
		})
	}
	return strings.HasPrefix(peekInput(rawSocket), tlsPrefix)
}

// peekInput returns the first bytes that have arrived, without consuming them or waiting.
func peekInput(rawSocket syscall.RawConn) (prefix string) {
	_ = rawSocket.Control(func(descriptor uintptr) {
		var buffer [4 << 10]byte
		if count, _, err := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil {
			prefix = string(buffer[:count])
		}
	})
	return prefix
}
