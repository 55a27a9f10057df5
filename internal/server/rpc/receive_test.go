package rpc

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

func TestHalfCloseInsideAMessageFailsTheStream(t *testing.T) {
	results := make(chan error, 1)
	server := startServer(t, func(stream *Stream) error {
		return stream.ServeRequests(func() error {
			if _, err := stream.Receive(&wrapperspb.BytesValue{}); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		}, func(err error) error { results <- err; return err })
	})
	client, message := server.dialRaw(t), []byte{0, 0, 0, 0, 2, 0x0a, 0}
	for sizeBytes := 1; sizeBytes < len(message); sizeBytes++ {
		require.NoError(t, client.WriteData(client.openStream(), true, message[:sizeBytes]))
		waitUntil(t, func() bool { return len(results) > 0 })
		require.Equal(t, codes.Internal, status.Code(<-results), "after %d bytes", sizeBytes)
	}
}

func newPuts(valueBytes int) []*pb.RequestOp {
	return slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Value: make([]byte, valueBytes)}}}}, maxTxnOperationCount)
}

func TestLargeTxnWaitsForTheMemoryOfItsOperations(t *testing.T) {
	requireTxnWaits(t, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{}}, maxTxnOperationCount), Success: newPuts(1000), Failure: newPuts(1000)}, 0)
}

// requireTxnWaits sends request while the pool has room only for its data and spareBytes.
func requireTxnWaits(t *testing.T, request *pb.TxnRequest, spareBytes int64) {
	server := startServer(t, func(stream *Stream) error {
		reservation, err := stream.Receive(&pb.TxnRequest{})
		if err != nil {
			return err
		}
		defer reservation.Release()
		return stream.Send(&pb.TxnResponse{})
	})
	pool := server.plan.Writes.LargeMessages
	remainder, _ := pool.TryReserve(0, pool.GetLimitBytes()-spareBytes-int64(proto.Size(request))*budget.RequestExpansionFactor)
	defer remainder.Release()
	client, result := server.dial(t), make(chan error, 1)
	go func() { result <- client.Invoke(t.Context(), methodName, request, &pb.TxnResponse{}) }()
	waitUntil(t, func() bool { return pool.HasWaiters() || len(result) > 0 })
	remainder.Release()
	require.NoError(t, <-result)
}

func TestRequestThatKeepsArrivingHasNoTimeout(t *testing.T) {
	t.Parallel()
	const frameCount, frameBytes = int(receiveTimeout/sweepInterval) + 8, 1 << 10
	results := make(chan error, 1)
	server := startServer(t, func(stream *Stream) error {
		results <- echoMessage(stream)
		return nil
	})
	body, err := proto.Marshal(wrapperspb.Bytes(make([]byte, frameCount*frameBytes)))
	require.NoError(t, err)
	client := server.dialRaw(t)
	streamID, sweepCount := client.openStream(), server.server.sweepCount.Load()
	for frame := range slices.Chunk(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...), frameBytes) {
		require.NoError(t, client.WriteData(streamID, false, frame))
		sweepCount++
		waitUntil(t, func() bool { return server.server.sweepCount.Load() >= sweepCount })
	}
	require.NoError(t, <-results)
}

func TestRequestBehindOthersOfItsConnectionHasNoTimeout(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	client, startTime := server.dialRaw(t), server.server.getRunningTime()
	var streamCount int
	for sweepCount := server.server.sweepCount.Load(); server.server.getRunningTime()-startTime < receiveTimeout+8*sweepInterval; sweepCount++ {
		frame := binary.BigEndian.AppendUint32(make([]byte, 1, 8<<10), 10<<10)
		require.NoError(t, client.WriteData(client.openStream(), false, frame[:cap(frame)]))
		streamCount++
		waitUntil(t, func() bool { return server.server.sweepCount.Load() > sweepCount })
	}
	accepted := server.server.getConnections()[0]
	accepted.mutex.Lock()
	defer accepted.mutex.Unlock()
	require.NotNil(t, accepted.streams[1], "the first of %d requests was refused", streamCount)
}
