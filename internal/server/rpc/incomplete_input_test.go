package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
)

func (f fixture) getSocketBytes() int64 {
	return int64(testutil.ToFloat64(f.server.metrics.socketBytes))
}

func TestIncompleteFrameCountsAsSocketMemory(t *testing.T) {
	t.Parallel()
	const pingHeader = "\x00\x00\x08\x06\x00\x00\x00\x00\x00"
	server := startServer(t, waitForEnd)
	socket := server.dialTCP(t)
	newUnreadClient(t, socket).readUntilAcknowledgement()
	_, err := io.WriteString(socket, pingHeader)
	require.NoError(t, err)
	waitUntil(t, func() bool { return server.getSocketBytes() >= socketio.SmallBufferBytes })
	_, err = socket.Write(make([]byte, 8))
	require.NoError(t, err)
	waitUntil(t, func() bool { return server.getSocketBytes() == 0 })
}

func TestIncompleteTLSRecordsWithoutMemoryCloseTheirConnections(t *testing.T) {
	t.Parallel()
	const largestRecordHeader, excessCount = "\x17\x03\x03\x40\x00", 10
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", CurvePreferences: []tls.CurveID{tls.X25519}}
	config.RootCAs.AddCert(certificateSource.Certificate())
	server := startServerOfKind(t, Bidirectional, &tls.Config{Certificates: certificateSource.TLS.Certificates}, waitForEnd)
	otherBuffers := server.plan.WriteBuffers.NewReservation(0)
	defer otherBuffers.Release()
	for otherBuffers.TryGrow(socketio.SmallBufferBytes) {
		continue
	}
	idleClient := newUnreadClient(t, tls.Client(server.dialTCP(t), config))
	idleClient.readUntilAcknowledgement()
	for range server.plan.SocketBytes/socketio.GetTLSBufferBytes(0) + excessCount {
		socket := server.dialTCP(t)
		newUnreadClient(t, tls.Client(socket, config)).readUntilAcknowledgement()
		_, err := io.WriteString(socket, largestRecordHeader)
		require.NoError(t, err)
	}
	waitUntil(t, func() bool {
		return testutil.ToFloat64(server.server.metrics.closedConnections) > 0 && server.getSocketBytes() <= server.plan.SocketBytes+socketio.SmallBufferBytes
	})
	require.Empty(t, idleClient.readWindowSettings())
}
