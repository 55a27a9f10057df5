package main

import (
	"context"
	"crypto/sha256"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"levee.example/levee/internal/transfer/snapshot/etcdfile/etcdfiletest"
)

// simulatedEtcd sends its snapshot also while it is cut off, as etcd does.
type simulatedEtcd struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	database []byte
	isCutOff atomic.Bool
}

func (s *simulatedEtcd) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	if s.isCutOff.Load() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return &pb.RangeResponse{}, nil
}

func (s *simulatedEtcd) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	digest := sha256.Sum256(s.database)
	return stream.Send(&pb.SnapshotResponse{Blob: append(s.database, digest[:]...)})
}

func TestSnapshotOfACutOffEtcdNeedsAllowStale(t *testing.T) {
	database, err := os.ReadFile(etcdfiletest.CreateDatabase(t, 1, 1))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	member, server := &simulatedEtcd{database: database}, grpc.NewServer()
	pb.RegisterKVServer(server, member)
	pb.RegisterMaintenanceServer(server, member)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	path := filepath.Join(t.TempDir(), "etcd.db")
	saveSnapshot := func(flags ...string) error {
		_, err := runCommand(t, append([]string{"snapshot", "save", path, "--endpoints", listener.Addr().String()}, flags...)...)
		return err
	}
	member.isCutOff.Store(true)
	require.ErrorContains(t, saveSnapshot(), "cannot confirm that it has the latest writes")
	require.NoFileExists(t, path)
	require.NoError(t, saveSnapshot("--allow-stale"))
	member.isCutOff.Store(false)
	require.NoError(t, saveSnapshot())
}
