package rpc

import (
	"net/http"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
)

func (c *connection) getCertificateName() string {
	if secure, isTLS := c.Conn.(*socketio.TLSConn); isTLS {
		return secure.GetPeerName()
	}
	return ""
}

// GetCertificateName returns the common name of the client's verified certificate, or "".
func (s *Stream) GetCertificateName() string { return s.connection.getCertificateName() }

// GetTimeout returns the time that remained until the deadline when the client sent the call, or 0 if it has none.
func (s *Stream) GetTimeout() time.Duration { return s.transport.GetTimeout() }

// getHTTPConnection takes a request that an Endpoint's HTTPHandler has received.
func getHTTPConnection(request *http.Request) *connection {
	return request.Context().Value(httpClientKey{}).(*httpClient).connection
}

// GetCertificateName is Stream.GetCertificateName for an HTTP request.
func GetCertificateName(request *http.Request) string {
	return getHTTPConnection(request).getCertificateName()
}

// GetClientID is Stream.GetClientID for an HTTP request.
func GetClientID(request *http.Request) budget.ClientID { return getHTTPConnection(request).clientID }

// DirectProtocol is the ALPN protocol that a client offers, beside a real one, to state that it sends only its own requests.
// Unlike a header, it cannot be supplied by the clients of a proxy.
const DirectProtocol = "levee-direct"

// IsDirect reports whether the connection of request has offered DirectProtocol.
func IsDirect(request *http.Request) bool { return getHTTPConnection(request).isDirect }
