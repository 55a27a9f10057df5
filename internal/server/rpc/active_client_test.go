package rpc

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The holders' writes have been received, so none can be preempted.
func TestManyHoldingClientsDoNotExcludeAnActiveOne(t *testing.T) {
	t.Parallel()
	var holderCount atomic.Int64
	server := startServerOfKind(t, Unary, nil, func(stream *Stream) error {
		if len(stream.GetMetadata("blocks")) == 0 {
			return echoMessage(stream)
		}
		reservation, _ := stream.Receive(&wrapperspb.BytesValue{})
		reservation.Release()
		holderCount.Add(1)
		return waitForEnd(stream)
	})
	active, pool := server.dialWithSmallCalls(t), server.plan.Writes.Streams
	waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
	maxCallCount := pool.GetLimitBytes() / callBytes
	for range maxCallCount + 10 {
		server.dialRaw(t).sendBlockingCalls(1)
	}
	waitUntil(t, func() bool { return holderCount.Load() >= maxCallCount && pool.GetStatus().RefusalCount > 0 })
	require.NoError(t, echoBytes(t, active, 100))
}
