package rpc

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionWithARunningHTTPRequestIsNotIdle(t *testing.T) {
	t.Parallel()
	server, started := startServer(t, echoMessage), make(chan struct{})
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.address = listener.Addr().String()
	server.server.Serve(listener, Endpoint{ServesGRPC: true, HTTPHandler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(started)
		<-t.Context().Done()
	})})
	_, err = io.WriteString(server.dialTCP(t), "GET /readyz HTTP/1.1\r\nHost: member\r\n\r\n")
	require.NoError(t, err)
	<-started
	server.server.sweepCount.Add(int64(2 * unusedTimeout / sweepInterval))
	server.server.closeIdleConnections()
	require.Len(t, server.server.getConnections(), 1)
}
