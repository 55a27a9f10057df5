package migration

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestUsersAndRolesMoveFromLeveeToEtcdAndBack(t *testing.T) {
	t.Parallel()
	ctx, binary, original := t.Context(), membertest.BuildBinary(t), membertest.StartCluster(t, 1, "--bcrypt-cost=4")[0]
	client := original.NewClient()
	for _, name := range []string{"root", "dns"} {
		require.NoError(t, errors.Join(getError(client.UserAdd(ctx, name, "password")), getError(client.RoleAdd(ctx, name)), getError(client.UserGrantRole(ctx, name, name))))
	}
	require.NoError(t, getError(client.RoleGrantPermission(ctx, "dns", "/skydns/", "/skydns0", clientv3.PermissionType(clientv3.PermWrite))))
	require.NoError(t, getError(client.AuthEnable(ctx)))
	saveBackup := func(m *membertest.Member) string {
		path := filepath.Join(t.TempDir(), "backup")
		runProgram(t, "etcdctl", "snapshot", "save", path, "--user=root:password", "--dial-timeout=1m", "--endpoints", m.ClientURL)
		return path
	}
	exported := startEtcd(t, exportBackup(t, binary, saveBackup(original)))
	imported := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: saveBackup(exported)})[0]
	for _, m := range []*membertest.Member{exported, imported} {
		user := newClient(t, clientv3.Config{Endpoints: []string{m.ClientURL}, Username: "dns", Password: "password"})
		require.NoError(t, getError(user.Put(ctx, "/skydns/a", "")), m.Name)
		require.ErrorIs(t, getError(user.Get(ctx, "/skydns/a")), rpctypes.ErrPermissionDenied, m.Name)
		require.ErrorIs(t, getError(m.NewClient().Put(ctx, "/skydns/a", "")), rpctypes.ErrUserEmpty, m.Name)
	}
}
