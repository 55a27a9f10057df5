package peer

import (
	"crypto/tls"
	"maps"
	"net"
	"slices"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
)

// handshakePoolBytes limits the memory of a listener's unusually large TLS handshakes.
const handshakePoolBytes = 4 << 20

// NewTLSListener is tls.NewListener with a limit on the memory of the handshakes.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(&meteredListener{Listener: listener, pool: budget.NewPool("peer_handshakes", handshakePoolBytes)}, config)
}

// meteredListener is for one accepting goroutine.
type meteredListener struct {
	net.Listener
	pool         *budget.Pool
	lastClientID budget.ClientID
}

func (l *meteredListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.lastClientID++
	reservation := l.pool.NewReservation(l.lastClientID)
	meter := &socketio.HandshakeMeter{TryGrow: reservation.TryGrow}
	return &meteredSocket{Conn: socket, reservation: reservation, checkInput: meter.RecordInput}, nil
}

type meteredSocket struct {
	net.Conn
	reservation *budget.Reservation
	// checkInput, if not nil, can fail a read after its bytes have arrived.
	checkInput func(sizeBytes int) error
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if s.checkInput != nil && err == nil {
		err = s.checkInput(count)
	}
	return count, err
}

// acceptTLS completes the handshake of an accepted connection.
func (t *Transport) acceptTLS(connection *tls.Conn) error {
	err := connection.HandshakeContext(t.ctx)
	if socket, isMetered := connection.NetConn().(*meteredSocket); isMetered {
		socket.reservation.Release()
		socket.checkInput = socketio.NewPostHandshakeCheck(connection)
	}
	if err != nil && t.options.OnTLSError != nil {
		t.options.OnTLSError(connection.RemoteAddr(), err)
	}
	return err
}

// CloseUntrustedConnections closes each accepted or dialed TLS connection for which isTrusted returns false.
func (t *Transport) CloseUntrustedConnections(isTrusted func(net.Addr, *socketio.PeerChain) bool) {
	t.mutex.RLock()
	remotes := slices.Collect(maps.Values(t.remotes))
	t.mutex.RUnlock()
	for _, r := range remotes {
		r.mutex.Lock()
		connections := slices.Collect(maps.Keys(r.connections))
		r.mutex.Unlock()
		for _, connection := range connections {
			if secure, isTLS := connection.(*tls.Conn); isTLS && !isTrusted(secure.RemoteAddr(), socketio.NewPeerChain(secure.ConnectionState())) {
				closeConnection(connection)
			}
		}
	}
}
