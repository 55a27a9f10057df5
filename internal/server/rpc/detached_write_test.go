package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"math"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestStalledResponseInABlockedSocketLeavesItsConnectionOpen(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "TLS": {Certificates: certificateSource.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const valueBytes, releasedByte = 2 << 20, 0xee
			server := startServerOfKind(t, Bidirectional, tlsConfig, func(stream *Stream) error {
				reservation, err := stream.ReservePiece(valueBytes)
				if err != nil {
					return err
				}
				value := make([]byte, valueBytes)
				return writeValue(stream, value, 1, func() {
					copy(value, bytes.Repeat([]byte{releasedByte}, valueBytes))
					reservation.Release()
				})
			})
			socket := server.dialTCP(t)
			require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(64<<10))
			require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
			if tlsConfig != nil {
				socket = tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
			}
			client := newUnreadClient(t, socket)
			require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
			require.NoError(t, client.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes))
			client.openStream()
			accepted, pool := server.waitForConnection(t), server.plan.Writes.Responses
			accepted.waitUntilLocked(t, func() bool { return accepted.isWriteBlocked })

			wholePool, err := pool.Reserve(t.Context(), 0, pool.GetLimitBytes()-valueBytes/2)
			require.NoError(t, err)
			wholePool.Release()
			waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == 0 })
			require.Len(t, server.server.getConnections(), 1, "the whole connection is closed")

			for isReset := false; !isReset; {
				frame, err := client.ReadFrame()
				require.NoError(t, err)
				if data, isData := frame.(*http2.DataFrame); isData {
					require.Equal(t, -1, bytes.IndexByte(data.Data(), releasedByte), "the write has read a released buffer")
				}
				isReset = frame.Header().Type == http2.FrameRSTStream
			}
			client.openStream()
			dataBytes, _ := client.readCall()
			require.Greater(t, dataBytes, valueBytes)
		})
	}
}

func TestBlockedWriteWithoutMemoryForItsCopyClosesItsConnection(t *testing.T) {
	t.Parallel()
	server, _, accepted := dialBlockedClient(t)
	server.plan.SetWithheldBytes(server.plan.TotalBytes)
	server.server.endStalledCalls("list_send", stalledHolder{connection: accepted}, func(*Stream) bool { return true })
	require.Empty(t, server.server.getConnections())
}

func TestCopyOfABlockedWriteYieldsItsMemoryToOthers(t *testing.T) {
	t.Parallel()
	server, _, accepted := dialBlockedClient(t)
	server.server.endStalledCalls("list_send", stalledHolder{connection: accepted}, func(*Stream) bool { return true })
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == 0 })
	pool := server.plan.WriteBuffers
	require.Positive(t, pool.GetHeldBytes(accepted.clientID))
	require.Len(t, server.server.getConnections(), 1)

	server.plan.SetWithheldBytes(server.plan.TotalBytes)
	waitUntil(t, func() bool {
		_, isReserved := pool.TryReserve(0, 1)
		return !isReserved && len(server.server.getConnections()) == 0
	})
}

// The other lists of a paused client get their memory later than the first, and so stall later.
func TestDetachedWriteLeavesItsConnectionOpenWhileAnotherCallHoldsMemory(t *testing.T) {
	t.Parallel()
	const heldBytes = 3 << 20
	var callCount atomic.Int32
	server := startServer(t, func(stream *Stream) error {
		if callCount.Add(1) > 1 {
			return writeValue(stream, make([]byte, 64<<10), 10_000, nil)
		}
		reservation, err := stream.ReservePiece(heldBytes)
		if err != nil {
			return err
		}
		defer reservation.Release()
		return waitForEnd(stream)
	})
	client, pool := server.dialWithLargeWindows(t), server.plan.Writes.Responses
	client.openStream()
	waitUntil(t, func() bool { return pool.GetUsedBytes() >= heldBytes })
	client.openStream()
	accepted := server.waitForConnection(t)
	accepted.waitUntilLocked(t, func() bool { return accepted.isWriteBlocked })

	ctx, cancel := context.WithCancel(t.Context())
	var waiter sync.WaitGroup
	defer waiter.Wait()
	defer cancel()
	waiter.Go(func() {
		if reservation, err := pool.ReserveWithoutTimeout(ctx, 0, pool.GetLimitBytes()-heldBytes/2); err == nil {
			reservation.Release()
		}
	})
	accepted.waitUntilLocked(t, func() bool { return len(accepted.streams) < 2 })
	sweepCount := server.server.sweepCount.Load()
	waitUntil(t, func() bool { return server.server.sweepCount.Load() >= sweepCount+3 })
	require.Len(t, server.server.getConnections(), 1, "the whole connection is closed")
}
