package migration

import (
	"context"
	"errors"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
)

// authSuffix follows the name of a source that has Auth enabled.
const authSuffix = "-auth"

var (
	rootLogin = login{user: "root", password: "password"}
	// workloadLogin may use only workloadPrefix.
	workloadLogin = login{user: "workload", password: "password"}
	// removedLogin has the same role until removeUser.
	removedLogin = login{user: "removed", password: "password"}
)

// enableAuth must precede the first command.
func (o *operator) enableAuth() {
	t, ctx, client := o.t, o.t.Context(), o.source.client
	require.NoError(t, getError(client.RoleAdd(ctx, "workload")))
	require.NoError(t, getError(client.RoleGrantPermission(ctx, "workload", workloadPrefix, clientv3.GetPrefixRangeEnd(workloadPrefix), clientv3.PermissionType(clientv3.PermReadWrite))))
	for l, role := range map[login]string{rootLogin: "root", workloadLogin: "workload", removedLogin: "workload"} {
		require.NoError(t, errors.Join(getError(client.UserAdd(ctx, l.user, l.password)), getError(client.UserGrantRole(ctx, l.user, role))))
	}
	require.NoError(t, getError(client.AuthEnable(ctx)))
	for _, endpoint := range o.source.GetEndpoints() {
		// After this linearizable call, the member has enabled Auth.
		require.Error(t, getError(newClient(t, clientv3.Config{Endpoints: []string{endpoint}}).Get(ctx, workloadPrefix)))
	}
	o.login = rootLogin
	o.source.client = newClient(t, rootLogin.getConfig(o.source.GetEndpoints()))
}

// removeUser tries to delete removedLogin in the source, whatever its state.
func (o *operator) removeUser() {
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Second)
	defer cancel()
	o.isUserRemoved = getError(o.source.client.UserDelete(ctx, removedLogin.user)) == nil
	o.t.Logf("the source has acknowledged the deletion of a user: %t", o.isUserRemoved)
}

// checkUsers requires a target that serves.
func (o *operator) checkUsers() {
	users, err := newClient(o.t, rootLogin.getConfig(o.target.GetEndpoints())).UserList(o.t.Context())
	require.NoError(o.t, err)
	require.Subset(o.t, users.Users, []string{rootLogin.user, workloadLogin.user})
	if o.isUserRemoved {
		require.NotContains(o.t, users.Users, removedLogin.user, "an acknowledged deletion of a user is lost")
	}
}

// readWithoutLogin fails the test if client ever gets an answer.
func (c *faultClients) readWithoutLogin(ctx context.Context, client *clientv3.Client) {
	for wait.SleepFor(ctx, callInterval) == nil {
		readContext, cancel := context.WithTimeout(ctx, time.Second)
		if getError(client.Get(readContext, renewedKey, clientv3.WithSerializable())) == nil {
			c.t.Errorf("%s has answered a read without a token", client.Endpoints()[0])
		}
		cancel()
	}
}
