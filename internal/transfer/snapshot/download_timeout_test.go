package snapshot_test

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"levee.example/levee/internal/transfer/snapshot"
)

// delayingServer sends one response after each of delays.
type delayingServer struct {
	pb.UnimplementedMaintenanceServer
	delays []time.Duration
}

func (s *delayingServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	for _, delay := range s.delays {
		select {
		case <-time.After(delay):
		case <-stream.Context().Done():
		}
		if err := stream.Send(&pb.SnapshotResponse{}); err != nil {
			return err
		}
	}
	return nil
}

func TestDownloadFailsOnlyIfItsMemberStallsAfterAResponse(t *testing.T) {
	t.Parallel()
	const timeout = snapshot.DownloadStallTimeout
	download := func(t *testing.T, clientDelay time.Duration, serverDelays ...time.Duration) error {
		listener, server := bufconn.Listen(1<<20), grpc.NewServer()
		pb.RegisterMaintenanceServer(server, &delayingServer{delays: serverDelays})
		go func() { _ = server.Serve(listener) }() // It returns at Stop.
		defer server.Stop()
		connection, err := grpc.NewClient("passthrough:///member", grpc.WithTransportCredentials(insecure.NewCredentials()), snapshot.LimitDownloadStalls(timeout),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close()) }()
		stream, err := pb.NewMaintenanceClient(connection).Snapshot(t.Context(), &pb.SnapshotRequest{})
		for ; err == nil; time.Sleep(clientDelay) {
			_, err = stream.Recv()
		}
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, download(t, 0, 10*timeout, timeout-time.Second, timeout-time.Second), io.EOF)
		require.ErrorIs(t, download(t, 2*timeout, 0, 0, 0), io.EOF)
		require.Equal(t, codes.DeadlineExceeded, status.Code(download(t, 0, 0, timeout+time.Second)))
	})
}
