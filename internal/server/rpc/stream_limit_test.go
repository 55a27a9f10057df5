package rpc

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// runBurst sends one write, from which the client learns the limit, and then callCount at once.
func runBurst(t *testing.T, server fixture, callCount, valueBytes int) error {
	server.setPauseTimeout(4 * testTimeout)
	client := server.dial(t)
	require.NoError(t, echoBytes(t, client, 0))
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return echoBytes(t, client, valueBytes) })
	}
	return calls.Wait()
}

func TestBurstLargerThanTheWriteQueueWaitsInTheClient(t *testing.T) {
	t.Parallel()
	require.NoError(t, runBurst(t, startServerOfKind(t, Unary, nil, echoMessage), 3000, 3000))
}

func TestWritesThatWaitForEachOtherDoNotExhaustTheStreamLimit(t *testing.T) {
	t.Parallel()
	const headroomCount, callCount = 20, 90
	var startedCount atomic.Int64
	allStarted := make(chan struct{})
	server := startServerOfKind(t, Unary, nil, func(stream *Stream) error {
		reservation, _ := stream.Receive(&wrapperspb.BytesValue{})
		reservation.Release()
		if index := startedCount.Add(1); index > callCount {
			close(allStarted)
		} else if index > 1 {
			<-allStarted
		}
		return stream.Send(wrapperspb.Bytes(nil))
	})
	server.plan.TotalBytes = headroomCount * bytesPerHeadroomStream
	require.NoError(t, runBurst(t, server, callCount, 0))
}
