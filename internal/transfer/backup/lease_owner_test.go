package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/backup"
)

func TestArchivedLeaseCountsTowardItsTenant(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the restored lease has no owner", func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		f.options.Cluster.User, f.options.Cluster.Password = "root", "secret"
		requireSuccess := func(_ any, err error) { require.NoError(t, err) }
		connectAsRoot := func(m *membertest.Member) *clientv3.Client {
			client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Username: "root", Password: "secret", Logger: zap.NewNop()})
			require.NoError(t, err)
			t.Cleanup(func() { _ = client.Close() })
			return client
		}
		require.NoError(t, f.client.ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(`{"name":"root","max_leases":1}`), &wrapperspb.StringValue{}))
		requireSuccess(f.client.UserAdd(ctx, "root", "secret"))
		requireSuccess(f.client.UserGrantRole(ctx, "root", "root"))
		requireSuccess(f.client.AuthEnable(ctx))
		f.client = connectAsRoot(f.member)
		f.startRecording()
		f.waitUntilArchived()
		grant, err := f.client.Grant(ctx, 3600)
		require.NoError(t, err)
		f.putKey("leased", "value", clientv3.WithLease(grant.ID))
		f.waitUntilArchived()
		_, err = connectAsRoot(restorePoint(t, f.options.Store, backup.Point{})).Grant(ctx, 3600)
		require.ErrorContains(t, err, "--max-leases is 1", "the restored lease has no owner")
	})
}
