package grpcproxy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// startSharedStream adds the users root, alice and bob. alice and bob may read the key with their name. firstUser then opens
// the proxy's stream with a watch of "alice". It returns a direct client of root, and a proxy client of bob.
func startSharedStream(t *testing.T, firstUser string) (ctx context.Context, root, bob *clientv3.Client) {
	members := membertest.StartCluster(t, 1, "--bcrypt-cost=4")
	_, anonymous := startProxy(t, members)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	logIn := func(endpoint, name string) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Username: name, Password: "password", Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	for _, name := range []string{"root", "alice", "bob"} {
		requireSuccess(anonymous.UserAdd(ctx, name, "password"))
		requireSuccess(anonymous.RoleAdd(ctx, name))
		requireSuccess(anonymous.UserGrantRole(ctx, name, name))
		requireSuccess(anonymous.RoleGrantPermission(ctx, name, name, "", clientv3.PermissionType(clientv3.PermRead)))
	}
	requireSuccess(anonymous.AuthEnable(ctx))
	require.True(t, (<-logIn(anonymous.Endpoints()[0], firstUser).Watch(ctx, "alice", clientv3.WithCreatedNotify())).Created)
	return ctx, logIn(members[0].ClientURL, "root"), logIn(anonymous.Endpoints()[0], "bob")
}

// The member authorizes bob's watch with alice's token.
func TestAllowedWatchOfASecondUserGetsEventsBehindAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "required revision has been compacted", func(t *testing.T) {
		ctx, root, bob := startSharedStream(t, "alice")
		put, err := root.Put(ctx, "bob", "")
		require.NoError(t, err)
		response := <-bob.Watch(ctx, "bob", clientv3.WithRev(put.Header.Revision))
		require.NoError(t, response.Err())
		require.Len(t, response.Events, 1)
	})
}

// The member authorizes bob's watch with root's token.
func TestRevocationEndsTheWatchOfASecondUserBehindAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "bob got a write that followed the revocation", func(t *testing.T) {
		ctx, root, bob := startSharedStream(t, "root")
		responses := bob.Watch(ctx, "bob", clientv3.WithCreatedNotify())
		require.True(t, (<-responses).Created)
		_, err := root.UserRevokeRole(ctx, "bob", "bob")
		require.NoError(t, err)
		_, err = root.Put(ctx, "bob", "")
		require.NoError(t, err)
		require.Empty(t, (<-responses).Events, "bob got a write that followed the revocation")
	})
}
