package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
)

// maxServerNameBytes is the limit of a DNS name.
const maxServerNameBytes = 255

// addHandshakeAdmission makes a gRPC client, which offers only "h2", pass admitGRPC before any cryptography is done for it.
// A few handshakes at a time then compute their answer. That reads certificate files, which takes descriptors and threads.
func addHandshakeAdmission(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	result := config.Clone()
	result.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// crypto/tls keeps the name for the life of the connection.
		if len(hello.ServerName) > maxServerNameBytes {
			return nil, fmt.Errorf("the server name has %d bytes, and the limit is %d", len(hello.ServerName), maxServerNameBytes)
		}
		connection := hello.Context().Value(connectionKey{}).(*connection)
		slots := connection.server.httpHandshakeSlots
		connection.offersHTTP1 = slices.Contains(hello.SupportedProtos, "http/1.1")
		connection.isDirect = slices.Contains(hello.SupportedProtos, DirectProtocol)
		if slices.Contains(hello.SupportedProtos, "h2") && !connection.offersHTTP1 && connection.endpoint.ServesGRPC {
			if err := connection.admitGRPC(hello.Context()); err != nil {
				return nil, err
			}
			slots = connection.server.grpcHandshakeSlots
		} else {
			connection.markProbe()
		}
		select {
		case slots <- struct{}{}:
			connection.handshakeSlots = slots
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
		if config.GetConfigForClient == nil {
			return config, nil
		}
		return config.GetConfigForClient(hello)
	}
	return result
}

// CloseUntrustedConnections closes each TLS connection for which isTrusted returns false.
func (s *Server) CloseUntrustedConnections(isTrusted func(net.Addr, *socketio.PeerChain) bool) {
	for _, connection := range s.getConnections() {
		if secure, isTLS := connection.Conn.(*socketio.TLSConn); isTLS && secure.GetPeerChain() != nil && !isTrusted(secure.RemoteAddr(), secure.GetPeerChain()) {
			connection.resetConnection()
		}
	}
}

type connectionKey struct{}

// recordWriter writes a connection's TLS records. A handshake does not wait for its client with a slot.
type recordWriter struct{ *connection }

func (w recordWriter) Write(records []byte) (int, error) {
	w.releaseHandshakeSlot()
	return w.socketWriter.Write(records)
}

func (c *connection) releaseHandshakeSlot() {
	if c.handshakeSlots != nil {
		<-c.handshakeSlots
		c.handshakeSlots = nil
	}
}

// admitGRPC waits until the server is ready for a gRPC connection, and has processor time to spare.
func (c *connection) admitGRPC(ctx context.Context) error {
	if c.isOnReserve.Load() {
		return budget.ErrExhausted
	}
	if ready := c.server.options.GRPCReady; ready != nil {
		select {
		case <-ready:
		case <-ctx.Done():
			return fmt.Errorf("the server is not ready for gRPC: %w", ctx.Err())
		}
	}
	c.server.waitForRedirectionEnd(ctx)
	c.delayReconnection(ctx)
	c.server.handshakes.yieldProcessor(ctx)
	return ctx.Err()
}

// largeHandshakeDivisor divides the budget to give the limit of Server.largeHandshakes. Their memory becomes
// garbage within milliseconds, so during one garbage collection they allocate several times that limit.
const largeHandshakeDivisor = 16

func (s *Server) newHandshakeMeter(clientID budget.ClientID) (meter *socketio.HandshakeMeter, releaseInput func()) {
	share, input := s.largeHandshakes.NewReservation(clientID), s.options.Plan.Connections.NewReservation(clientID)
	tryGrow := func(addedBytes int64) bool { return share.TryGrow(addedBytes) && input.TryGrow(addedBytes) }
	return &socketio.HandshakeMeter{TryGrow: tryGrow}, func() {
		share.Release()
		input.Release()
	}
}

// dispatchConnection reads the first bytes, and passes the connection to the gRPC or HTTP server.
func (s *Server) dispatchConnection(connection *connection) error {
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	cancelReset := context.AfterFunc(ctx, connection.resetConnection)
	defer cancelReset()
	if secure, isTLS := connection.Conn.(*socketio.TLSConn); isTLS {
		meter, releaseInput := s.newHandshakeMeter(connection.clientID)
		err := secure.RunMeteredHandshake(context.WithValue(ctx, connectionKey{}, connection), meter)
		releaseInput()
		if connection.releaseHandshakeSlot(); err != nil {
			if s.options.OnTLSError != nil {
				s.options.OnTLSError(connection.RemoteAddr(), err)
			}
			return err
		}
		secure.ReleaseMemory(socketio.NewPooledReader(connection.rawSocket, connection.getReadBufferBytes))
	}
	prefix := make([]byte, len(http2Prefix))
	if _, err := io.ReadFull(connection, prefix); err != nil {
		return err
	}
	if connection.prefix = prefix; string(prefix) != http2Prefix {
		connection.headerLines = &headerLineCounter{}
	}
	if string(prefix) != http2Prefix || connection.Conn != connection.socket && connection.isHTTPClient() {
		connection.markProbe()
		if err := connection.limitUnsentBytes(); err != nil {
			return err
		}
		listener := s.httpListener
		if connection.headerLines == nil {
			listener = s.http2Listener
			connection.openingRequests.Store(newOpeningRequests(s.options.Plan.WriteBuffers.NewReservation(connection.clientID)))
		}
		cancelReset() // A call can begin before handOff returns, and Stop must let it finish.
		return listener.handOff(connection)
	}
	if err := connection.admitGRPC(ctx); err != nil {
		return err
	}
	cancelReset()
	return connection.startTransport()
}
