package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile/etcdfiletest"
)

// simulatedEtcd sends its snapshot also while it is cut off, as etcd does.
type simulatedEtcd struct {
	pb.UnimplementedAuthServer
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	address  string
	database []byte
	isCutOff atomic.Bool
	// stallsSnapshot makes Snapshot omit its last part.
	stallsSnapshot atomic.Bool
	// readRevision is that of a Range, which a load balancer can send to another member.
	readRevision atomic.Int64
	// password is empty while Auth is off.
	password string
	// hasInvalidToken means that a call had a token which etcd would write to its log.
	hasInvalidToken atomic.Bool
}

const simulatedToken = "token"

func (s *simulatedEtcd) Authenticate(_ context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if s.password == "" {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	} else if request.Password != s.password {
		return nil, rpctypes.ErrGRPCAuthFailed
	}
	return &pb.AuthenticateResponse{Token: simulatedToken}, nil
}

func (s *simulatedEtcd) checkToken(ctx context.Context) error {
	switch tokens := metadata.ValueFromIncomingContext(ctx, "authorization"); {
	case len(tokens) > 0 && tokens[0] != simulatedToken:
		s.hasInvalidToken.Store(true)
		return rpctypes.ErrGRPCInvalidAuthToken
	case len(tokens) == 0 && s.password != "":
		return rpctypes.ErrGRPCUserEmpty
	default:
		return nil
	}
}

func (s *simulatedEtcd) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	if s.isCutOff.Load() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: s.readRevision.Load()}}, s.checkToken(ctx)
}

func (s *simulatedEtcd) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	if err := s.checkToken(stream.Context()); err != nil {
		return err
	}
	digest := sha256.Sum256(s.database)
	if s.stallsSnapshot.Load() {
		err := stream.Send(&pb.SnapshotResponse{Blob: s.database})
		return errors.Join(err, wait.SleepFor(stream.Context(), 2*snapshot.DownloadStallTimeout))
	}
	return stream.Send(&pb.SnapshotResponse{Blob: append(s.database, digest[:]...)})
}

// startSimulatedEtcd returns a function that saves the snapshot of member to path.
func startSimulatedEtcd(t *testing.T, password string) (member *simulatedEtcd, path string, saveSnapshot func(flags ...string) error) {
	database, err := os.ReadFile(etcdfiletest.CreateDatabase(t, 1, 1))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	member = &simulatedEtcd{address: listener.Addr().String(), database: database, password: password}
	server := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}))
	pb.RegisterAuthServer(server, member)
	pb.RegisterKVServer(server, member)
	pb.RegisterMaintenanceServer(server, member)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	path = filepath.Join(t.TempDir(), "etcd.db")
	return member, path, func(flags ...string) error {
		_, err := runCommand(t, append([]string{"snapshot", "save", path, "--endpoints", listener.Addr().String()}, flags...)...)
		return err
	}
}

func TestSnapshotOfAnEtcdWithAuthUsesAToken(t *testing.T) {
	t.Parallel()
	member, path, saveSnapshot := startSimulatedEtcd(t, "password")
	require.ErrorContains(t, saveSnapshot(), "user name is empty")
	require.ErrorContains(t, saveSnapshot("--user", "root:wrong"), "authentication failed")
	require.NoFileExists(t, path)
	require.NoError(t, saveSnapshot("--user", "root:password"))
	require.False(t, member.hasInvalidToken.Load())

	_, _, saveWithoutAuth := startSimulatedEtcd(t, "")
	require.NoError(t, saveWithoutAuth("--user", "root:password"))
}

func TestSnapshotOfACutOffEtcdNeedsAllowStale(t *testing.T) {
	member, path, saveSnapshot := startSimulatedEtcd(t, "")
	member.isCutOff.Store(true)
	require.ErrorContains(t, saveSnapshot(), "cannot confirm that it has the latest writes")
	require.NoFileExists(t, path)
	require.NoError(t, saveSnapshot("--allow-stale"))
	member.isCutOff.Store(false)
	require.NoError(t, saveSnapshot())
}

func TestSnapshotSaveEndsADownloadThatStalls(t *testing.T) {
	t.Parallel()
	member, path, saveSnapshot := startSimulatedEtcd(t, "")
	member.stallsSnapshot.Store(true)
	require.ErrorContains(t, saveSnapshot(), "has sent no part of the backup")
	require.NoFileExists(t, path)
}

func TestSnapshotOfAStaleEtcdBehindALoadBalancerNeedsAllowStale(t *testing.T) {
	t.Parallel()
	member, path, saveSnapshot := startSimulatedEtcd(t, "")
	member.readRevision.Store(1000)
	require.ErrorContains(t, saveSnapshot(), "the cluster had revision 1000")
	require.NoFileExists(t, path)
	require.NoError(t, saveSnapshot("--allow-stale"))
}
