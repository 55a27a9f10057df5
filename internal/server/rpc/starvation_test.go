package rpc

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// sendLargeMessages sends messages that exceed the window of a client from fixture.dial.
func sendLargeMessages(stream *Stream) (err error) {
	for index := 0; index < 8 && err == nil; index++ {
		err = stream.Send(wrapperspb.Bytes(make([]byte, 1<<20)))
	}
	return err
}

func TestUnreadStreamsDoNotStarveTheirConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, sendLargeMessages)
	client, pool := server.dial(t), server.plan.Writes.Responses
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for !pool.HasWaiters() {
		usedBytes := pool.GetUsedBytes()
		openStream(ctx, t, client).Context() // It disables the retries of grpc-go.
		waitUntil(t, func() bool { return pool.GetUsedBytes() > usedBytes || pool.HasWaiters() })
	}
	stream, err := openStream(ctx, t, client), error(nil)
	for err == nil {
		err = stream.RecvMsg(&wrapperspb.BytesValue{})
	}
	require.ErrorIs(t, err, io.EOF)
}

func TestStalledStreamsStayWhileNoneIsStarved(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(stream *Stream) error {
		// The queued data leaves the stream writable, so that it waits for memory.
		return errors.Join(writeValue(stream, make([]byte, 80<<10), 1, nil), sendLargeMessages(stream))
	})
	client := server.dial(t)
	for range 30 {
		openStream(t.Context(), t, client)
	}
	waitUntil(t, server.plan.Writes.Responses.HasWaiters)
	startTime := server.server.getRunningTime()
	waitUntil(t, func() bool {
		return server.server.getRunningTime()-startTime > server.server.options.StallTimeout+starvationTimeout
	})
	require.Zero(t, testutil.ToFloat64(server.server.metrics.resetStreams))
}

func TestLargeWaiterEndsStalledStreamsOfAMostlyFreePool(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(stream *Stream) error {
		pool := stream.method.Pools.Responses
		sizeBytes, isLarge := pool.GetLimitBytes()/3, len(stream.GetMetadata("large")) > 0
		if isLarge {
			sizeBytes = pool.GetLimitBytes() * 3 / 4
		}
		reservation, err := stream.ReservePiece(sizeBytes)
		if err != nil {
			return err
		}
		defer reservation.Release()
		return writeValue(stream, make([]byte, 100<<10), 10, nil)
	})
	openStream(t.Context(), t, server.dial(t)).Context()
	waitUntil(t, func() bool { return server.plan.Writes.Responses.GetUsedBytes() > 0 })
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "large", "true"), testTimeout)
	defer cancel()
	require.NoError(t, openStream(ctx, t, server.dial(t)).RecvMsg(&wrapperspb.BytesValue{}))
}
