package follow

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"

	"levee.example/levee/internal/transfer/snapshot"
)

// stallingSnapshotServer sends only the first response of a backup.
type stallingSnapshotServer struct {
	pb.UnimplementedMaintenanceServer
}

func (stallingSnapshotServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	err := stream.Send(&pb.SnapshotResponse{})
	<-stream.Context().Done()
	return err
}

func TestConnectionEndsADownloadThatStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}))
		pb.RegisterMaintenanceServer(server, stallingSnapshotServer{})
		go func() { _ = server.Serve(listener) }() // It returns at Stop.
		defer server.Stop()
		c, err := openConnection(sourceRole, Cluster{Endpoints: []string{"member"}}, &reporter{output: t.Output()},
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		defer c.close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*snapshot.DownloadStallTimeout)
		defer cancel()
		stream, err := pb.NewMaintenanceClient(c.clients[0].ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
		for err == nil {
			_, err = stream.Recv()
		}
		require.ErrorContains(t, err, "has sent no part of the backup")
	})
}
