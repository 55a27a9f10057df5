package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestFirstWriteOfAConnectionWaitsBeforeItsRefusal(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	pool := server.plan.Writes.Streams
	everything, _ := pool.TryReserve(0, pool.GetLimitBytes())
	defer everything.Release()
	startTime := time.Now()
	require.Error(t, server.dial(t).Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}))
	require.GreaterOrEqual(t, time.Since(startTime), maxPauseDelay)
}

func TestWriteIsNotPreemptedBeforeTheMaximumDelay(t *testing.T) {
	t.Parallel()
	const callCount = 10
	server := startServerOfKind(t, Unary, nil, echoMessage)
	client, pool, startTime := server.dialRaw(t), server.plan.Writes.Streams, server.server.getRunningTime()
	for range callCount {
		client.openStream()
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() == callCount*callBytes })
	remainder, _ := pool.TryReserve(0, pool.GetLimitBytes()-pool.GetUsedBytes())
	defer remainder.Release()
	other := server.dial(t)
	waitUntil(t, func() bool {
		return other.Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{}) == nil
	})
	require.GreaterOrEqual(t, server.server.getRunningTime()-startTime, maxPauseDelay)
}

func TestBurstWhoseHeadersPrecedeItsDataWaits(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	server.setPauseTimeout(testTimeout)
	refusalCount, _ := runBurstWithHeadersFirst(t, server)
	require.Zero(t, refusalCount, "calls of the burst were refused")
}

// A machine that takes maxPauseDelay for the burst may refuse its last calls. Only such a burst is repeated.
func TestBurstWhoseHeadersPrecedeItsDataNeedsOnlyTheDefaultPause(t *testing.T) {
	for startTime := time.Now(); ; {
		refusalCount, duration := runBurstWithHeadersFirst(t, startServerOfKind(t, Unary, nil, echoMessage))
		if refusalCount == 0 {
			return
		}
		require.GreaterOrEqual(t, duration, maxPauseDelay, "calls of the burst were refused without their wait")
		require.Less(t, time.Since(startTime), 4*testTimeout, "calls of every burst were refused")
	}
}

// runBurstWithHeadersFirst sends twice a connection's share of calls. It returns at their end, or at the first refusal.
func runBurstWithHeadersFirst(t *testing.T, server fixture) (refusalCount uint64, duration time.Duration) {
	client, pool, startTime := server.dialRaw(t), server.plan.Writes.Streams, time.Now()
	var streamIDs []uint32
	for range pool.GetLimitBytes() / callBytes {
		streamIDs = append(streamIDs, client.openStream())
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() > 0 })
	for _, streamID := range streamIDs {
		require.NoError(t, client.WriteData(streamID, true, make([]byte, messageHeaderBytes)))
	}
	waitUntil(t, func() bool {
		return server.getFinishedCount() == int64(len(streamIDs)) || pool.GetStatus().RefusalCount > 0
	})
	return pool.GetStatus().RefusalCount, time.Since(startTime)
}

func TestLargeNestedTxnWaitsForTheMemoryOfItsOperations(t *testing.T) {
	t.Parallel()
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: newPuts(100)}}}
	requireTxnWaits(t, &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{nested}, 16)}, 256<<10)
}

// setPauseTimeout must precede the first connection, which the server's mutex then orders after it.
func (f fixture) setPauseTimeout(timeout time.Duration) {
	f.server.mutex.Lock()
	defer f.server.mutex.Unlock()
	f.server.pauseTimeout = timeout
}
