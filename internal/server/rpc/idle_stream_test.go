package rpc

import (
	"context"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func serveEchoes(stream *Stream) error {
	return stream.ServeRequests(func() error { return echoMessage(stream) }, func(err error) error { return status.Error(codes.Aborted, err.Error()) })
}

func requireEcho(t *testing.T, stream grpc.ClientStream) {
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes([]byte{1})))
	require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
}

func TestIdleStreamsHaveNoGoroutineAndAreNotSwept(t *testing.T) {
	const streamCount = 100
	server := startServer(t, serveEchoes)
	client, initialCount := server.dial(t), runtime.NumGoroutine()
	var streams []grpc.ClientStream
	for index := range streamCount {
		streams = append(streams, openStream(t.Context(), t, client))
		requireEcho(t, streams[index])
	}
	waitUntil(t, func() bool {
		return runtime.NumGoroutine() < initialCount+streamCount+20 && // The client has one for each stream.
			server.plan.Writes.Streams.GetUsedBytes() == streamCount*streamBytes && !server.server.getConnections()[0].isSweepRequested.Load()
	})
	for _, stream := range streams {
		requireEcho(t, stream)
		require.NoError(t, stream.CloseSend())
		require.ErrorIs(t, stream.RecvMsg(&wrapperspb.BytesValue{}), status.Error(codes.Aborted, io.EOF.Error()))
	}
}

func TestIdleStreamWaitsForMemoryInsteadOfEnding(t *testing.T) {
	server := startServer(t, serveEchoes)
	stream, pool := openStream(t.Context(), t, server.dial(t)), server.plan.Writes.Streams
	requireEcho(t, stream)
	waitUntil(t, func() bool { return pool.GetUsedBytes() == streamBytes })
	rest, _ := pool.TryReserve(0, pool.GetAvailableBytes())
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(nil)))
	startTime := server.server.getRunningTime()
	waitUntil(t, func() bool { return server.server.getRunningTime() > startTime+sweepInterval })
	rest.Release()
	require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
}

func TestHalfClosedStreamStaysOpenUntilItIsCanceled(t *testing.T) {
	results := make(chan error, 2)
	server := startServer(t, func(stream *Stream) error {
		return stream.ServeRequests(func() error {
			results <- echoMessage(stream)
			return nil
		}, func(err error) error {
			results <- err
			return err
		})
	})
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, openStream(ctx, t, server.dial(t)).CloseSend())
	require.ErrorIs(t, <-results, io.EOF)
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == streamBytes })
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
}
