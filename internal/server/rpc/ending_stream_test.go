package rpc

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// startBlockedEndings starts a server whose streams count themselves in endingCount, and then wait in their finish function until unblock.
func startBlockedEndings(t *testing.T) (_ fixture, endingCount *atomic.Int64, unblock func()) {
	endingCount = new(atomic.Int64)
	blocked, unblock := context.WithCancel(t.Context())
	return startServer(t, func(stream *Stream) error {
		return stream.ServeRequests(func() error { return echoMessage(stream) }, func(err error) error {
			if len(stream.GetMetadata("ends-at-once")) > 0 {
				return status.Error(codes.Aborted, "ended")
			}
			endingCount.Add(1)
			<-blocked.Done()
			return err
		})
	}), endingCount, unblock
}

// The end of a watch stream blocks until a sender has run.
func TestStacksOfEndingStreamsAreCharged(t *testing.T) {
	t.Parallel()
	const streamCount, stackBytes = 4 * maxEndingWorkerCount, 8 << 10
	server, endingCount, unblock := startBlockedEndings(t)
	client, pool := server.dial(t), server.plan.Writes.Streams
	for range streamCount {
		requireEcho(t, openStream(t.Context(), t, client))
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() == streamCount*streamBytes })
	require.NoError(t, client.Close())
	sweepCount := server.server.sweepCount.Load()
	waitUntil(t, func() bool {
		return endingCount.Load() >= maxEndingWorkerCount && server.server.sweepCount.Load() > sweepCount+2
	})
	require.GreaterOrEqual(t, pool.GetUsedBytes(), streamCount*streamBytes+(endingCount.Load()-maxEndingWorkerCount)*stackBytes,
		"the stacks of the ending streams exceed their charge")

	unblock()
	waitUntil(t, func() bool { return endingCount.Load() == streamCount && pool.GetUsedBytes() == 0 })
}

// A hung disk can block every worker of the endingQueue.
func TestInterruptedStreamGetsItsStatusBehindBlockedEndings(t *testing.T) {
	t.Parallel()
	server, endingCount, _ := startBlockedEndings(t)
	blockedClient := server.dial(t)
	for range maxEndingWorkerCount {
		requireEcho(t, openStream(t.Context(), t, blockedClient))
	}
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == maxEndingWorkerCount*streamBytes })
	require.NoError(t, blockedClient.Close())
	waitUntil(t, func() bool { return endingCount.Load() == maxEndingWorkerCount })

	stream := openStream(metadata.AppendToOutgoingContext(t.Context(), "ends-at-once", "1"), t, server.dial(t))
	requireEcho(t, stream)
	waitUntil(t, func() bool { return server.plan.Writes.Streams.GetUsedBytes() == (maxEndingWorkerCount+1)*streamBytes })
	for _, connection := range server.server.getConnections() {
		connection.mutex.Lock()
		streams := slices.Collect(maps.Values(connection.streams))
		connection.mutex.Unlock()
		for _, idle := range streams {
			idle.Interrupt()
		}
	}
	require.Equal(t, codes.Aborted, status.Code(stream.RecvMsg(new(wrapperspb.BytesValue))))
}
