package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// A timer that net/http does not stop keeps about 100 kB of a connection, which no pool covers after its close.
func TestClosedHTTP2ConnectionIsGarbage(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", NextProtos: []string{"h2", "http/1.1"}}
	config.RootCAs.AddCert(certificateSource.Certificate())
	for name, resetsStream := range map[string]bool{"with an open call": false, "after a canceled call": true} {
		server, accepted := startServer(t, echoMessage), make(chan weak.Pointer[connection], 1)
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		server.server.Serve(listener, Endpoint{TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates}, ServesHTTPCalls: true,
			HTTPHandler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				defer close(accepted)
				if call, err := StartHTTPCall(request, methodName); err == nil {
					_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // The gateway does this too.
					accepted <- weak.Make(call.connection)
					<-call.Context().Done()
					call.End(writer)
				}
			})})
		socket, err := tls.Dial("tcp", listener.Addr().String(), config)
		require.NoError(t, err)
		_, err = io.WriteString(socket, http2.ClientPreface)
		require.NoError(t, err)
		framer := http2.NewFramer(socket, nil)
		require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}))
		// The block is POST, https and / from HPACK's static table.
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83, 0x87, 0x84}, EndHeaders: true}))
		pointer, isStarted := <-accepted
		require.True(t, isStarted)
		if resetsStream {
			// net/http applies the deadline asynchronously.
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
			<-accepted
		}
		require.NoError(t, socket.Close())
		require.Eventually(t, func() bool {
			runtime.GC()
			return pointer.Value() == nil
		}, testTimeout, 200*time.Millisecond, name)
	}
}
