package main

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestOverlappingSavesShareNoTemporaryFile(t *testing.T) {
	t.Parallel()
	source := membertest.StartCluster(t, 1)[0]
	client, directory := clientv3.Config{Endpoints: []string{source.ClientURL}}, t.TempDir()
	path := filepath.Join(directory, "backup.db")
	saveSecondBackup := sync.OnceFunc(func() {
		_, err := source.NewClient().Put(t.Context(), "key", "value")
		require.NoError(t, err)
		_, err = saveVerifiedBackup(t.Context(), client, path, nil)
		require.NoError(t, err)
	})
	expected, err := saveVerifiedBackup(t.Context(), client, path, func(string, int64, int64) { saveSecondBackup() })
	require.NoError(t, err)

	actual, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestSaveTriesEachEndpointAndWritesToStandardOutput(t *testing.T) {
	t.Parallel()
	stopped, source := membertest.New(t, "stopped"), membertest.StartCluster(t, 1)[0]
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	var log strings.Builder
	command := newRootCommand()
	command.SetOut(output)
	command.SetErr(&log)
	command.SetArgs([]string{"snapshot", "save", "-", "--endpoints", stopped.ClientURL + "," + source.ClientURL})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.NoError(t, output.Close())

	status, err := snapshot.GetStatus(t.Context(), output.Name(), nil)
	require.NoError(t, err)
	require.True(t, status.IsHashVerified)
	require.Regexp(t, "(?s)connection refused.*"+status.SHA256, log.String())
}

// hungSnapshotServer never begins a backup, like a member whose disk hangs.
type hungSnapshotServer struct {
	pb.UnimplementedMaintenanceServer
}

func (hungSnapshotServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestStaleSaveLimitsTheWaitForEachEndpointButTheLast(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	pb.RegisterMaintenanceServer(server, hungSnapshotServer{})
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	client := clientv3.Config{Endpoints: []string{"http://" + listener.Addr().String(), membertest.StartCluster(t, 1)[0].ClientURL}}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), api.AllowStaleBackupKey, "true"), time.Minute)
	defer cancel()
	var log strings.Builder
	// No member begins a backup within this timeout.
	_, err = saveFirstValidBackup(ctx, client, credentialFlags{}, time.Microsecond, filepath.Join(t.TempDir(), "backup.db"), &log)
	require.NoError(t, err)
	require.Contains(t, log.String(), "the member has not begun the backup")
}

func TestSaveWithAuthUsesTheCertificateOrThePassword(t *testing.T) {
	t.Parallel()
	member, authority := membertest.New(t, "a"), membertest.NewAuthority(t)
	member.RequireTLS(authority.Issue("root"))
	membertest.StartMembers([]*membertest.Member{member}, "--peer-cert-allowed-cn=root", "--bcrypt-cost=4")
	client := member.NewClient()
	_, addErr := client.UserAdd(t.Context(), "root", "password")
	_, grantErr := client.UserGrantRole(t.Context(), "root", "root")
	_, enableErr := client.AuthEnable(t.Context())
	require.NoError(t, errors.Join(addErr, grantErr, enableErr))
	// Only several endpoints are probed for their cluster.
	for _, endpoints := range []string{member.ClientURL, member.ClientURL + "," + member.ClientURL} {
		saveBackup := func(certificateName string, flags ...string) error {
			files := authority.Issue(certificateName)
			_, err := runCommand(t, append([]string{"snapshot", "save", filepath.Join(t.TempDir(), "backup.db"), "--endpoints", endpoints,
				"--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile}, flags...)...)
			return err
		}
		require.NoError(t, saveBackup("root"), endpoints)
		require.NoError(t, saveBackup("alice", "--user", "root:password"), endpoints)
		require.Error(t, saveBackup("alice"), endpoints)
	}
}
