package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

func TestHoldingClientsDoNotExcludeANewOne(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount, streamCount int
		sendsRequests                bool
	}{
		"few connections withhold requests":  {connectionCount: 20, streamCount: 100},
		"many connections withhold requests": {connectionCount: 400, streamCount: 1},
		"responses are not read":             {connectionCount: 20, streamCount: 100, sendsRequests: true},
		"many connections read no response":  {connectionCount: 400, streamCount: 1, sendsRequests: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServerOfKind(t, ServerStreaming, nil, echoMessage)
			pool := server.plan.Writes.Streams
			for range test.connectionCount {
				client := server.dialRaw(t)
				require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
				for range test.streamCount {
					if streamID := client.openStream(); test.sendsRequests {
						require.NoError(t, client.WriteData(streamID, true, make([]byte, messageHeaderBytes)))
					}
				}
			}
			// If the clients connect slowly, each one replaces a stalled call of the full pool, and none is refused.
			waitUntil(t, func() bool {
				return pool.GetStatus().RefusalCount > 0 || testutil.ToFloat64(server.server.metrics.resetStreams) > 0
			})
			startTime := server.server.getRunningTime()
			waitUntil(t, func() bool { return server.server.getRunningTime()-startTime > 4*preemptionStallTimeout })
			rest, _ := pool.TryReserve(0, pool.GetAvailableBytes())
			defer rest.Release()
			require.NoError(t, server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}))
		})
	}
}

func TestOnlyCallsWithoutAnEffectArePreempted(t *testing.T) {
	for _, isReadOnly := range []bool{false, true} {
		const callCount = 20
		received := make(chan struct{}, callCount)
		server := startServerOfKind(t, ServerStreaming, nil, func(stream *Stream) error {
			if len(stream.GetMetadata("blocks")) == 0 {
				return echoMessage(stream)
			}
			reservation, _ := stream.Receive(&wrapperspb.BytesValue{})
			reservation.Release()
			received <- struct{}{}
			return waitForEnd(stream)
		})
		server.server.methodsByName[methodName].IsReadOnly = isReadOnly
		server.dialRaw(t).sendBlockingCalls(callCount)
		waitUntil(t, func() bool { return len(received) == callCount })
		pool := server.plan.Writes.Streams
		rest, _ := pool.TryReserve(0, pool.GetAvailableBytes())
		err := server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})
		rest.Release()
		require.Equal(t, isReadOnly, err == nil, err)
	}
}

func TestLongReadOnlyCallsDoNotExcludeAClientWithShortCalls(t *testing.T) {
	t.Parallel()
	const connectionCount = 20
	received := make(chan struct{}, connectionCount)
	server := startServerOfKind(t, ServerStreaming, nil, func(stream *Stream) error {
		if len(stream.GetMetadata("blocks")) == 0 {
			return echoMessage(stream)
		}
		reservation, _ := stream.Receive(&wrapperspb.BytesValue{})
		reservation.Release()
		stream.MarkReadOnly()
		received <- struct{}{}
		return waitForEnd(stream)
	})
	pool, longCallClient := server.plan.Writes.Streams, server.dial(t)
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "blocks", "true"))
	defer cancel()
	require.NoError(t, openStream(ctx, t, longCallClient).SendMsg(wrapperspb.Bytes(nil)))
	for range connectionCount - 1 {
		server.dialRaw(t).sendBlockingCalls(1)
	}
	waitUntil(t, func() bool { return len(received) == connectionCount })
	server.server.sweepCount.Add(int64(time.Minute / sweepInterval))
	cancel()
	waitUntil(t, func() bool { return pool.GetUsedBytes() == (connectionCount-1)*callBytes })
	rest, _ := pool.TryReserve(0, pool.GetAvailableBytes())
	defer rest.Release()

	err := longCallClient.Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})
	require.ErrorContains(t, err, budget.ErrExhausted.Error())
	require.NoError(t, server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}))
}

func TestOlderHalfOfLongCallsIsNotPreempted(t *testing.T) {
	var candidates []preemptionCandidate
	for openTime := range time.Duration(6) {
		candidates = append(candidates, preemptionCandidate{stream: &Stream{openTime: openTime}})
	}
	queue := preemptionQueue{longCalls: selectLongCalls(candidates)}
	require.Same(t, candidates[4].stream, queue.takeLongCall(4))
	require.Same(t, candidates[3].stream, queue.takeLongCall(4))
	require.Nil(t, queue.takeLongCall(4))
}
