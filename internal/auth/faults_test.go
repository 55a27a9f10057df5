package auth_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestTokensAndPermissionsSurviveLeaderChangesAndRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	alice := c.authenticateUser(c.members[0], "alice")
	// One of the members is the leader when it stops.
	for index, member := range c.members {
		member.Stop()
		c.requireEnforcement(alice, c.members[(index+1)%len(c.members)])
		member.Start()
		c.requireEnforcement(alice, member)
	}
	for _, member := range c.members {
		member.Stop()
	}
	for _, member := range c.members {
		member.Start()
	}
	for _, member := range c.members {
		c.requireEnforcement(alice, member)
	}
}

func TestSnapshotCarriesTheChangesThatAMemberMissed(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 3, "--bcrypt-cost=4", "--log-segment-size=1MiB", "--log-retention-limit=1MiB", "--value-copy-delay=10ms", "--log-level=info"))
	lagging := c.members[2]
	lagging.Stop()
	c.members[0].WaitUntilReady()
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	c.revokePrefix("/b/")
	alice := c.authenticateUser(c.members[0], "alice")
	for index := range 64 {
		response, err := c.root.Put(c.ctx, "/filler", newIncompressibleValue(index))
		require.NoError(t, err)
		c.requireSuccess(c.root.Compact(c.ctx, response.Header.Revision))
	}
	for _, member := range c.members[:2] {
		c.requireSuccess(c.root.Defragment(c.ctx, member.ClientURL))
	}
	readLog := lagging.CaptureLog()
	lagging.Start()
	c.requireEnforcement(alice, lagging)
	c.requireDenial(pb.NewKVClient(c.dialMember(lagging)).Range(alice, &pb.RangeRequest{Key: []byte("/b/key")}))
	require.Contains(t, readLog(), "installed a snapshot")
}

func TestBackupRestoreExportAndImportKeepUsersAndRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	backupPath, exportPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "etcd.db")
	earlierToken := c.authenticateUser(c.members[0], "alice")
	c.requireSuccess(etcdsnapshot.SaveWithVersion(c.ctx, zap.NewNop(), newClientConfig(c.members[0], "root"), backupPath))
	c.requireSuccess(snapshot.Export(c.ctx, snapshot.ExportOptions{BackupPath: backupPath, OutputPath: exportPath, IndexBytes: 32 << 20, ValueStoreBytes: 16 << 20, BufferBytes: 16 << 20}))
	for _, path := range []string{backupPath, exportPath} {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, strings.Contains(string(contents), testPassword), "%s has a password", path)
		restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0]
		c.requireEnforcement(c.authenticateUser(restored, "alice"), restored)
		_, err = pb.NewKVClient(c.dialMember(restored)).Range(earlierToken, &pb.RangeRequest{Key: []byte("/a/key")})
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
	}
}

func TestOnlyRootTakesABackupWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.members[1].Stop()
	connection := c.dialMember(c.members[0])
	startBackup := func(credentials string) error {
		ctx := metadata.AppendToOutgoingContext(c.ctx, api.AllowStaleBackupKey, "true", "authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(credentials)))
		return callMethod(ctx, connection, pb.Maintenance_Snapshot_FullMethodName)
	}
	require.NoError(t, startBackup("root:"+testPassword))
	require.ErrorIs(t, startBackup("root:wrong"), rpctypes.ErrGRPCAuthFailed)
	require.ErrorIs(t, startBackup("alice:"+testPassword), rpctypes.ErrGRPCPermissionDenied)
}

func TestLeaseWithAForbiddenKeyIsProtectedAndStillExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice := c.newClient(c.members[0], "alice")
	lease, err := alice.Grant(c.ctx, 3600)
	require.NoError(t, err)
	c.requireSuccess(alice.Put(c.ctx, "/a/first", "", clientv3.WithLease(lease.ID)))
	c.requireSuccess(c.root.Put(c.ctx, "/secret", "", clientv3.WithLease(lease.ID)))
	c.requireDenial(alice.Put(c.ctx, "/a/second", "", clientv3.WithLease(lease.ID)))
	c.requireDenial(alice.Revoke(c.ctx, lease.ID))
	c.requireDenial(alice.KeepAliveOnce(c.ctx, lease.ID))
	c.requireDenial(alice.TimeToLive(c.ctx, lease.ID, clientv3.WithAttachedKeys()))
	c.requireSuccess(c.root.Delete(c.ctx, "/secret"))
	c.requireSuccess(alice.Revoke(c.ctx, lease.ID))

	c.requireSuccess(alice.Grant(c.ctx, 1))
	require.Eventually(t, func() bool {
		listed, err := c.root.Leases(c.ctx)
		return err == nil && len(listed.Leases) == 0
	}, testTimeout, 50*time.Millisecond)
}
