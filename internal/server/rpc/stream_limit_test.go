package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// runBurst sends one write, from which the client learns the limit, and then callCount at once.
func runBurst(t *testing.T, server fixture, callCount, valueBytes int) error {
	server.setPauseTimeout(4 * testTimeout)
	client := server.dial(t)
	require.NoError(t, echoBytes(t, client, 0))
	return sendConcurrentCalls(t, client, callCount, valueBytes)
}

func sendConcurrentCalls(t *testing.T, client *grpc.ClientConn, callCount, valueBytes int) error {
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

func TestBurstThatOpensItsConnectionWaitsInTheClient(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	server.setPauseTimeout(4 * testTimeout)
	// The first responses of the member arrive late, as on a long path, so the client opens all streams that it may.
	client, err := grpc.NewClient(server.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return &delayedSocket{Conn: server.dialTCP(t)}, nil }))
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	require.NoError(t, sendConcurrentCalls(t, client, 4000, 1000))
}

// delayedSocket delays its second read, which follows the server's first SETTINGS frame.
type delayedSocket struct {
	net.Conn
	readCount int
}

func (s *delayedSocket) Read(buffer []byte) (int, error) {
	if s.readCount++; s.readCount == 2 {
		time.Sleep(2 * sweepInterval)
	}
	return s.Conn.Read(buffer)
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
