package rpc

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
)

const pacedMethodName = "/test.Service/Write"

// startRenewalServer treats the first stream of a connection as its renewal stream.
func startRenewalServer(t *testing.T) fixture {
	plan, err := budget.NewPlan(1<<30, maxMessageBytes)
	require.NoError(t, err)
	plan.Renewals.Streams, plan.Renewals.IdleStreams = budget.NewPool("streams", 1<<30), budget.NewPool("idle_streams", 1<<30)
	writePools := plan.Control
	writePools.Streams = budget.NewPool("writes", 1<<30)
	server := NewServer(Options{Plan: plan, MaxMessageBytes: maxMessageBytes, Logger: slog.New(slog.DiscardHandler), StallTimeout: testTimeout},
		[]Method{
			{FullName: methodName, Kind: Bidirectional, Pools: plan.Renewals, IsReservedPerConnection: true, Handle: waitForEnd},
			{FullName: pacedMethodName, Kind: Unary, Pools: writePools, Handle: waitForEnd},
		})
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.Serve(listener, Endpoint{ServesGRPC: true})
	t.Cleanup(func() { server.Stop(t.Context()) })
	return fixture{plan, listener.Addr().String(), server}
}

func TestUnreadCallsAreLimitedWhileARenewalStreamIsOpen(t *testing.T) {
	server := startRenewalServer(t)
	socket := server.dialTCP(t)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := newUnreadClient(t, socket)
	readStreamLimit := func() int {
		for {
			frame, err := client.ReadFrame()
			require.NoError(t, err)
			if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
				if streamCount, hasLimit := settings.Value(http2.SettingMaxConcurrentStreams); hasLimit {
					return int(streamCount)
				}
			}
		}
	}
	require.Equal(t, maxStreamHeadroomCount, readStreamLimit())
	const furtherCount = maxStreamHeadroomCount/2 + 1
	for range furtherCount {
		client.openStream("user-agent", "grpc-go/1")
	}
	require.Equal(t, furtherCount+maxStreamHeadroomCount, readStreamLimit())
	client.openStream("user-agent", "gun")
	require.Equal(t, unlimitedStreamCount, readStreamLimit())
}

func TestOpenStreamsDoNotExhaustTheStreamLimit(t *testing.T) {
	client := startRenewalServer(t).dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for range 3 * maxStreamHeadroomCount {
		openStream(ctx, t, client)
	}
}

func TestRenewalStreamCountsAfterTheConnectionsReservedOneHasEnded(t *testing.T) {
	server := startRenewalServer(t)
	client := server.dialUnread(t)
	firstID, secondID := client.openStream(), client.openStream()
	client.readWindowSettings()
	accepted := server.server.getConnections()[0]
	require.NoError(t, client.WriteRSTStream(firstID, http2.ErrCodeCancel))
	waitUntil(t, func() bool {
		accepted.mutex.Lock()
		defer accepted.mutex.Unlock()
		return len(accepted.usedMethodReservations) == 0
	})
	accepted.waitUntilLocked(t, func() bool { return accepted.getMaxPauseDelayLocked() == maxRenewalPauseDelay })
	require.NoError(t, client.WriteRSTStream(secondID, http2.ErrCodeCancel))
	accepted.waitUntilLocked(t, func() bool { return accepted.getMaxPauseDelayLocked() == maxPauseDelay })
}
