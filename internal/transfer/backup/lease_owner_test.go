package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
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

func connectAsRoot(t *testing.T, m *membertest.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Username: "root", Password: "secret", Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) changeTenant(change string) {
	require.NoError(f.t, f.client.ActiveConnection().Invoke(f.t.Context(), tenant.ChangeMethodName, wrapperspb.String(change), &wrapperspb.StringValue{}))
}

// newFixtureWithRootTenant applies tenantChange, enables Auth, and connects as root.
func newFixtureWithRootTenant(t *testing.T, tenantChange string) *fixture {
	f, ctx := newFixture(t), t.Context()
	f.options.Cluster.User, f.options.Cluster.Password = "root", "secret"
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	f.changeTenant(tenantChange)
	requireSuccess(f.client.UserAdd(ctx, "root", "secret"))
	requireSuccess(f.client.UserGrantRole(ctx, "root", "root"))
	requireSuccess(f.client.AuthEnable(ctx))
	f.client = connectAsRoot(t, f.member)
	return f
}

func TestLeaseOwnerIsArchivedWithItsKey(t *testing.T) {
	t.Parallel()
	f := newFixtureWithRootTenant(t, `{"name":"root","max_leases":1}`)
	f.startRecording()
	grant, err := f.client.Grant(t.Context(), 3600)
	require.NoError(t, err)
	f.putKey("leased", "value", clientv3.WithLease(grant.ID))
	f.waitUntilArchived()
	_, err = connectAsRoot(t, restorePoint(t, f.options.Store, backup.Point{})).Grant(t.Context(), 3600)
	require.ErrorContains(t, err, "--max-leases is 1", "the restored lease has no owner")
}

func TestArchivedLeaseCountsTowardItsTenant(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithRootTenant(t, `{"name":"root"}`), t.Context()
	// The snapshot has this lease, which must outlast a later change of the tenant.
	_, err := f.client.Grant(ctx, 3600)
	require.NoError(t, err)
	f.startRecording()
	f.waitUntilArchived()
	f.changeTenant(`{"name":"root","max_leases":2}`)
	grant, err := f.client.Grant(ctx, 3600)
	require.NoError(t, err)
	f.putKey("leased", "value", clientv3.WithLease(grant.ID))
	f.waitUntilArchived()
	// Periodic reads record the tenants and the owners, so one segment may lack them.
	const expectedError = "has 2 leases, and --max-leases is 2"
	endTime := time.Now().Add(30 * time.Second)
	f.waitUntilRestored(func(t *testing.T, restored *membertest.Member) bool {
		_, err = connectAsRoot(t, restored).Grant(ctx, 3600)
		return strings.Contains(fmt.Sprint(err), expectedError) || time.Now().After(endTime)
	})
	require.ErrorContains(t, err, expectedError)
}

// A segment must not end between the read of a lease's TTL and that of its owner.
func TestLastLeasesOfABusyArchiveCountTowardTheirTenant(t *testing.T) {
	t.Parallel()
	const writerCount, minRevision = 4, 100
	f := newFixtureWithRootTenant(t, `{"name":"root"}`)
	stopRecording := f.startRecording()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				if grant, err := f.client.Grant(ctx, 3600); err == nil {
					_, _ = f.client.Put(ctx, fmt.Sprint(grant.ID), "", clientv3.WithLease(grant.ID)) // Only the archived leases count.
				}
			}
		})
	}
	f.waitUntil(func() bool { return f.getMetric("levee_backup_revision") >= minRevision })
	stopRecording()
	cancel()
	writers.Wait()
	// After a kill, any segment can be the last.
	count, err := backup.CountLeasesWithoutOwner(t.Context(), f.options.Store, t.TempDir())
	require.NoError(t, err)
	require.Zero(t, count, "a segment has a lease without its owner")
	f.client = connectAsRoot(t, restorePoint(t, f.options.Store, backup.Point{}))
	listed, err := f.client.Leases(t.Context())
	require.NoError(t, err)
	f.changeTenant(fmt.Sprintf(`{"name":"root","max_leases":%d}`, len(listed.Leases)))
	_, err = f.client.Grant(t.Context(), 3600)
	require.Error(t, err, "a restored lease has no owner")
	require.ErrorContains(t, err, fmt.Sprintf("has %d leases", len(listed.Leases)))
}

func TestRecreatedTenantIsRestoredWithoutTheLeasesOfItsPredecessor(t *testing.T) {
	t.Parallel()
	f := newFixtureWithRootTenant(t, `{"name":"other"}`)
	f.startRecording()
	f.changeTenant(`{"name":"root","max_leases":1}`)
	f.grantLeaseWithKeys()
	f.waitUntilArchived()
	for _, change := range []string{`{"name":"root","delete":true}`, `{"name":"root","max_leases":1}`} {
		f.changeTenant(change)
		f.waitUntilArchived()
	}
	restored := connectAsRoot(t, restorePoint(t, f.options.Store, backup.Point{}))
	_, err := restored.Grant(t.Context(), 3600)
	require.NoError(t, err)
	_, err = restored.Grant(t.Context(), 3600)
	require.ErrorContains(t, err, "--max-leases is 1")
}
