package grpcproxy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
)

// The proxy would drop the refusal that clientv3 gets, so this also checks that the member distinguishes them.
func TestRevocationDoesNotSilenceAWatchBehindAProxy(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1, "--bcrypt-cost=4")
	_, anonymous := startProxy(t, members)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	logIn := func(endpoint, name string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Username: name, Password: "password", Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	for _, name := range []string{"root", "alice"} {
		requireSuccess(anonymous.UserAdd(ctx, name, "password"))
		requireSuccess(anonymous.RoleAdd(ctx, name))
		requireSuccess(anonymous.UserGrantRole(ctx, name, name))
	}
	requireSuccess(anonymous.RoleGrantPermission(ctx, "alice", "key", "", clientv3.PermissionType(clientv3.PermRead)))
	requireSuccess(anonymous.AuthEnable(ctx))

	responses := logIn(anonymous.Endpoints()[0], "alice").Watch(ctx, "key", clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	requireSuccess(logIn(members[0].ClientURL, "root").RoleRevokePermission(ctx, "alice", "key", ""))
	response := <-responses
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
}
