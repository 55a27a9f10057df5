package rpc

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"levee.example/levee/internal/resource/budget"
)

func TestInputIsPendingWhileAWriteOfTheConnectionWaitsForMemory(t *testing.T) {
	const renewalMethod = "/test.Lease/Renew"
	plan, err := budget.NewPlan(budget.MinimumBytes, maxMessageBytes)
	require.NoError(t, err)
	plan.Writes.Streams, plan.Writes.PausedInput = budget.NewPool("full", 0), budget.NewPool("full", 0)
	opened := make(chan *Stream, 1)
	server := NewServer(Options{Plan: plan, MaxMessageBytes: maxMessageBytes, Logger: slog.New(slog.DiscardHandler), StallTimeout: testTimeout}, []Method{
		{FullName: methodName, Kind: Unary, Pools: plan.Writes},
		{FullName: renewalMethod, Kind: Bidirectional, Pools: plan.Watches, Handle: func(stream *Stream) error {
			opened <- stream
			return waitForEnd(stream)
		}},
	})
	server.pauseTimeout = testTimeout
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server.Serve(listener, Endpoint{ServesGRPC: true})
	t.Cleanup(func() { server.Stop(t.Context()) })
	client := fixture{plan, listener.Addr().String(), server}.dial(t)
	_, err = client.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, renewalMethod)
	require.NoError(t, err)
	stream := <-opened
	waitUntil(t, func() bool { return !stream.HasPendingInput() })

	openStream(t.Context(), t, client)
	waitUntil(t, plan.Writes.PausedInput.IsContended)
	require.True(t, stream.HasPendingInput())
}
