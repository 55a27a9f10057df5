package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDropBeforeAPauseOfTheReaderIsNoLoss(t *testing.T) {
	t.Parallel()
	server := startServer(t, echoMessage)
	client := server.dialRaw(t)
	waitUntil(t, func() bool { return len(server.server.getConnections()) == 1 })
	// This view of the socket has no sweeper, and a reader that does not read.
	paused := &connection{rawSocket: server.server.getConnections()[0].rawSocket}
	dropDataSegments(t, paused)
	client.openStream()
	waitForInputSample(t, paused, func(sample inputSample) bool { return sample.dropCount > 0 })
	require.NoError(t, paused.rawSocket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	// On a slow machine, a sweep can miss the first second of the pause, or a late retransmission can add a drop.
	for attemptCount := 1; ; attemptCount++ {
		require.NoError(t, client.WriteWindowUpdate(0, 1))
		paused.receiveBuffer.loss.backlogReadTime.Store(nil)
		paused.checkInputLoss(false)
		waitForInputSample(t, paused, func(sample inputSample) bool { return sample.idleDuration > minBacklogAge+sweepInterval })
		if paused.receiveBuffer.loss.backlogReadTime.Store(new(time.Now())); !paused.checkInputLoss(false) {
			return
		}
		require.Less(t, attemptCount, 5, "the earlier drop counts as a loss")
	}
}

func TestPartOfATLSRecordIsABacklog(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	connections := make(chan *connection, 1)
	server := startServerOfKind(t, Bidirectional, &tls.Config{Certificates: certificateSource.TLS.Certificates}, func(stream *Stream) error {
		connections <- stream.connection
		return waitForEnd(stream)
	})
	socket := server.dialTCP(t)
	newRawClient(t, tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})).openStream()
	accepted := <-connections
	waitUntil(t, accepted.isWaitingForInput)
	// The mutex keeps the sweeper from clearing backlogReadTime.
	accepted.mutex.Lock()
	defer accepted.mutex.Unlock()
	require.Nil(t, accepted.receiveBuffer.loss.backlogReadTime.Load())
	const largestRecordHeader = "\x17\x03\x03\x40\x00"
	_, err := socket.Write(append([]byte(largestRecordHeader), make([]byte, 2*minBacklogBytes)...))
	require.NoError(t, err)
	waitUntil(t, func() bool { return accepted.receiveBuffer.loss.backlogReadTime.Load() != nil })
}
