package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

func echoBytes(t *testing.T, client *grpc.ClientConn, sizeBytes int) error {
	return client.Invoke(t.Context(), methodName, wrapperspb.Bytes(make([]byte, sizeBytes)), &wrapperspb.BytesValue{})
}

func (f fixture) dialWithSmallCalls(t *testing.T) *grpc.ClientConn {
	client := f.dial(t)
	for range minSmallCallCount {
		require.NoError(t, echoBytes(t, client, 100))
	}
	return client
}

// exhaustPool stands for calls that cannot be preempted, each on its own connection.
func exhaustPool(t *testing.T, pool *budget.Pool) {
	waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
	for client := budget.ClientID(1 << 32); ; client++ {
		reservation, isReserved := pool.TryReserve(client, streamBytes)
		if !isReserved {
			return
		}
		t.Cleanup(reservation.Release)
	}
}

func TestFullPoolAdmitsOnlyClientsWithSmallCalls(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	smallCallClient, largeCallClient := server.dialWithSmallCalls(t), server.dialWithSmallCalls(t)
	require.NoError(t, echoBytes(t, largeCallClient, maxSmallCallBytes))
	exhaustPool(t, server.plan.Writes.Streams)
	require.NoError(t, echoBytes(t, smallCallClient, 100))
	require.ErrorContains(t, echoBytes(t, largeCallClient, 100), budget.ErrExhausted.Error())
	require.ErrorContains(t, echoBytes(t, server.dial(t), 100), budget.ErrExhausted.Error())
}

// A queued write can start from SmallCallStreams while another goroutine preempts calls for it.
func TestPreemptionMovesNoMemoryBetweenPools(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, ServerStreaming, nil, echoMessage)
	pools := server.plan.Writes
	server.dialRaw(t)
	requester := server.waitForConnection(t)
	server.dialRaw(t).openStream()
	waitUntil(t, func() bool { return pools.Streams.GetUsedBytes() > 0 })
	target := charge{reservation: pools.SmallCallStreams.NewReservation(requester.clientID)}
	waitUntil(t, func() bool { return requester.preemptUntil(pools.Streams, &target, func() bool { return true }) })
	require.Zero(t, target.reservedBytes)
	target.reservation.Release()
	require.Zero(t, pools.Streams.GetUsedBytes())
	require.Zero(t, pools.SmallCallStreams.GetUsedBytes())
}
