package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/backup"
)

func TestArchivedLeaseCountsTowardItsTenant(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.options.Cluster.User, f.options.Cluster.Password = "root", "secret"
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	connectAsRoot := func(m *membertest.Member) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Username: "root", Password: "secret", Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	changeTenant := func(change string) {
		require.NoError(t, f.client.ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(change), &wrapperspb.StringValue{}))
	}
	changeTenant(`{"name":"root"}`)
	requireSuccess(f.client.UserAdd(ctx, "root", "secret"))
	requireSuccess(f.client.UserGrantRole(ctx, "root", "root"))
	requireSuccess(f.client.AuthEnable(ctx))
	f.client = connectAsRoot(f.member)
	// The snapshot has this lease, which must outlast a later change of the tenant.
	requireSuccess(f.client.Grant(ctx, 3600))
	f.startRecording()
	f.waitUntilArchived()
	changeTenant(`{"name":"root","max_leases":2}`)
	grant, err := f.client.Grant(ctx, 3600)
	require.NoError(t, err)
	f.putKey("leased", "value", clientv3.WithLease(grant.ID))
	f.waitUntilArchived()
	// Periodic reads record the tenants and the owners, so one segment may lack them.
	const expectedError = "has 2 leases, and --max-leases is 2"
	for endTime := time.Now().Add(30 * time.Second); !strings.Contains(fmt.Sprint(err), expectedError) && time.Now().Before(endTime); f.waitUntilArchived() {
		restored := restorePoint(t, f.options.Store, backup.Point{})
		_, err = connectAsRoot(restored).Grant(ctx, 3600)
		restored.Stop()
	}
	require.ErrorContains(t, err, expectedError)
}
