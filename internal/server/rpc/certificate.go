package rpc

import (
	"net/http"

	"levee.example/levee/internal/base/socketio"
)

func (c *connection) getCertificateName() string {
	if secure, isTLS := c.Conn.(*socketio.TLSConn); isTLS {
		return secure.GetPeerName()
	}
	return ""
}

// GetCertificateName returns the common name of the client's verified certificate, or "".
func (s *Stream) GetCertificateName() string { return s.connection.getCertificateName() }

// GetCertificateName is Stream.GetCertificateName for a request that an Endpoint's HTTPHandler has received.
func GetCertificateName(request *http.Request) string {
	return request.Context().Value(httpClientKey{}).(*httpClient).connection.getCertificateName()
}
