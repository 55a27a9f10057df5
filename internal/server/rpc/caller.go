package rpc

import (
	"net/http"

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
