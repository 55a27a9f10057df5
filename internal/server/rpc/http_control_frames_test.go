package rpc

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// net/http closes a connection only after it has queued 10,000 answers, which no reservation covers.
func TestHTTP2ClientThatDoesNotReadQueuesNoAnswers(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AddCert(certificateSource.Certificate())
	server := startServerOfKind(t, Unary, &tls.Config{Certificates: certificateSource.TLS.Certificates}, echoMessage)
	rawSocket := server.dialTCP(t).(*net.TCPConn)
	require.NoError(t, rawSocket.SetReadBuffer(16<<10))
	require.NoError(t, rawSocket.SetWriteBuffer(16<<10))
	socket := tls.Client(rawSocket, config)
	_, err := io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(socket, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}))
	// The block is GET, https and / from HPACK's static table.
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82, 0x87, 0x84}, EndHeaders: true, EndStream: true}))

	var pings bytes.Buffer
	for range 100 {
		require.NoError(t, http2.NewFramer(&pings, nil).WritePing(false, [8]byte{}))
	}
	for err == nil {
		require.NoError(t, socket.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = socket.Write(pings.Bytes())
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Len(t, server.server.getConnections(), 1)
	require.Nil(t, server.server.getConnections()[0].transport.Load(), "the connection is served as gRPC")
}
