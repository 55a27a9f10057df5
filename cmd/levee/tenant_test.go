package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/snapshot"
)

// tenantOperator runs commands against one member.
type tenantOperator struct {
	t      *testing.T
	member *membertest.Member
	flags  string
}

func (o tenantOperator) runCommand(line string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(strings.Fields(line + " --endpoints " + o.member.ClientURL + " " + o.flags))
	err := root.ExecuteContext(o.t.Context())
	return output.String(), err
}

func (o tenantOperator) requireCommand(line string) string {
	o.t.Helper()
	output, err := o.runCommand(line)
	require.NoError(o.t, err)
	return output
}

func (o tenantOperator) getOnlyStatus() tenant.Status {
	var statuses []tenant.Status
	require.NoError(o.t, json.Unmarshal([]byte(o.requireCommand("tenant list -w json")), &statuses))
	require.Len(o.t, statuses, 1)
	return statuses[0]
}

func getError(_ any, err error) error { return err }

func TestTenantLeasesAndQuotaSurviveRestartAndRestore(t *testing.T) {
	t.Parallel()
	members, ctx := membertest.StartCluster(t, 3, "--bcrypt-cost=4"), t.Context()
	operator, client := tenantOperator{t, members[0], ""}, members[0].NewClient()
	for _, user := range []string{"root", "ci"} {
		require.NoError(t, getError(client.UserAdd(ctx, user, "secret")))
		require.NoError(t, getError(client.UserGrantRole(ctx, user, "root")))
	}
	require.NoError(t, getError(client.AuthEnable(ctx)))
	require.ErrorContains(t, getError(operator.runCommand("tenant set ci")), "user name is empty")
	operator.flags = "--user root:secret"
	operator.requireCommand("tenant set ci --priority low --max-leases 2")
	operator.requireCommand("tenant set ci --prefix /ci/ --quota 100")
	for arguments, expected := range map[string]string{
		"set other --prefix /c": "overlaps", "set other --quota 1": "needs a prefix", "set ci --weight 0": "at least 1",
		"set ci --priority urgent": "must be one of", "delete other": "not found", "set " + strings.Repeat("n", 257): "257 bytes",
	} {
		require.ErrorContains(t, getError(operator.runCommand("tenant "+arguments)), expected)
	}
	connectTenant := func(member *membertest.Member) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Username: "ci", Password: "secret", Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	client = connectTenant(members[0])
	granted, err := client.Grant(ctx, 3600)
	require.NoError(t, err)
	require.NoError(t, getError(client.Grant(ctx, 3600)))
	require.NoError(t, getError(client.Put(ctx, "/ci/a", strings.Repeat("v", 95), clientv3.WithLease(granted.ID))))
	requireLimits := func(member *membertest.Member) {
		member.WaitUntilReady()
		operator.member, client = member, connectTenant(member)
		status := operator.getOnlyStatus()
		require.Equal(t, tenant.Settings{Name: "ci", Priority: fairqueue.Low, Weight: 1, MaxLeaseCount: 2, Prefix: []byte("/ci/"), QuotaBytes: 100}, status.Settings)
		require.ErrorContains(t, getError(client.Grant(ctx, 60)), `tenant "ci" has 2 leases`)
		require.ErrorContains(t, getError(client.Put(ctx, "/ci/b", "")), "holds 100 bytes, the request adds 5")
		require.NoError(t, getError(client.Put(ctx, "/ci/a", strings.Repeat("w", 95), clientv3.WithIgnoreLease())))
		require.NoError(t, getError(client.Put(ctx, "/other", "v")))
	}
	members[0].Stop()
	requireLimits(members[1])
	members[0].Start()
	requireLimits(members[0])

	path := t.TempDir() + "/backup"
	operator.requireCommand("snapshot save " + path)
	restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})
	requireLimits(restored[0])
	require.NoError(t, getError(client.Revoke(ctx, granted.ID)))
	require.NoError(t, getError(client.Put(ctx, "/ci/b", "")))
	granted, err = client.Grant(ctx, 3600)
	require.NoError(t, err)

	operator.requireCommand("tenant delete ci")
	operator.requireCommand("tenant set ci")
	require.NoError(t, getError(client.Revoke(ctx, granted.ID)))
	require.Zero(t, operator.getOnlyStatus().LeaseCount)
}

func TestCertificateNameIsLimitedAcrossConnections(t *testing.T) {
	t.Parallel()
	authority, member, ctx := membertest.NewAuthority(t), membertest.New(t, "a"), t.Context()
	files := authority.Issue("operator")
	member.RequireTLS(files)
	membertest.StartMembers([]*membertest.Member{member}, "--client-cert-auth")
	operator := tenantOperator{t, member, fmt.Sprintf("--cacert %s --cert %s --key %s", files.TrustedCAFile, files.CertFile, files.KeyFile)}
	other := member.NewClient()
	var err error
	member.ClientTLS, err = authority.Issue("ci").ClientConfig()
	require.NoError(t, err)
	first, second := member.NewClient(), member.NewClient()
	createWatch := func(ctx context.Context, client *clientv3.Client) error {
		response := <-client.Watch(ctx, "key", clientv3.WithCreatedNotify())
		return response.Err()
	}
	waitForWatcherCount := func(expected int64) {
		require.Eventually(t, func() bool { return operator.getOnlyStatus().WatcherCount == expected }, time.Minute, 10*time.Millisecond)
	}
	require.NoError(t, createWatch(ctx, first))
	operator.requireCommand("tenant set ci --max-watchers 2 --max-request-rate 1 --priority high")
	watchContext, cancelWatch := context.WithCancel(ctx)
	require.NoError(t, createWatch(watchContext, first))
	require.ErrorContains(t, createWatch(ctx, second), "--max-watchers is 2")
	require.NoError(t, createWatch(ctx, other))
	cancelWatch()
	waitForWatcherCount(1)
	require.NoError(t, createWatch(ctx, member.NewClient()))
	require.Regexp(t, `ci +high +0.0 +0.0 +2 +0`, operator.requireCommand("top --interval 10ms"))
	_ = first.Close()
	waitForWatcherCount(1)

	require.NoError(t, getError(second.Put(ctx, "key", "")))
	for index := 0; index < 100 && err == nil; index++ {
		require.NoError(t, getError(other.Put(ctx, "key", "")))
		_, err = second.Put(ctx, "key", "")
	}
	require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
	require.NoError(t, getError(other.Put(ctx, "key", "")))
	require.EqualValues(t, 2, operator.getOnlyStatus().RefusalCount)
	operator.requireCommand("tenant set ci --max-request-rate 0")
	require.NoError(t, getError(second.Put(ctx, "key", "")))

	// A Lock uses the only token of the rate. It still waits, and removes its key when it is canceled.
	require.NoError(t, getError(other.Put(ctx, "lock/holder", "")))
	granted, err := other.Grant(ctx, 3600)
	require.NoError(t, err)
	operator.requireCommand("tenant set ci --max-request-rate 1")
	lockContext, cancelLock := context.WithCancel(ctx)
	defer cancelLock()
	go func() {
		_, _ = v3lockpb.NewLockClient(second.ActiveConnection()).Lock(lockContext, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(granted.ID)})
	}()
	waitForWatcherCount(2)
	cancelLock()
	require.Eventually(t, func() bool {
		response, err := other.Get(ctx, "lock/", clientv3.WithPrefix())
		return err == nil && response.Count == 1
	}, time.Minute, 10*time.Millisecond)
}

func TestStoredBytesOfTenantMatchAList(t *testing.T) {
	t.Parallel()
	member, ctx, random := membertest.StartCluster(t, 1)[0], t.Context(), rand.New(rand.NewPCG(1, 2))
	operator, client := tenantOperator{t, member, ""}, member.NewClient()
	operator.requireCommand("tenant set ci --prefix /1/ --quota 1GiB")
	for roundIndex := range 12 {
		// In the first round the keys are long enough for the deletion to become pending.
		suffix := strings.Repeat("k", 6000>>(4*roundIndex))
		for range 8 {
			var puts []clientv3.Op
			for _, index := range random.Perm(1000)[:100] {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("/%d/%d%s", index%3, index, suffix), strings.Repeat("v", random.IntN(200))))
			}
			require.NoError(t, getError(client.Txn(ctx).Then(puts...).Commit()))
		}
		response, err := client.Txn(ctx).Then(clientv3.OpDelete(fmt.Sprint("/1/", 2+roundIndex%8), clientv3.WithFromKey()), clientv3.OpPut("/1/last", "v")).Commit()
		require.NoError(t, err)
		require.NoError(t, getError(client.Compact(ctx, response.Header.Revision)))
		listed, err := client.Get(ctx, "/1/", clientv3.WithPrefix())
		require.NoError(t, err)
		expectedBytes := 0
		for _, pair := range listed.Kvs {
			expectedBytes += len(pair.Key) + len(pair.Value)
		}
		require.EqualValues(t, expectedBytes, operator.getOnlyStatus().StoredBytes, "round %d", roundIndex)
	}
}

func TestAuditLogNamesTheCallerAndOmitsPasswords(t *testing.T) {
	t.Parallel()
	member, ctx := membertest.New(t, "a"), t.Context()
	readLog := member.CaptureLog()
	membertest.StartMembers([]*membertest.Member{member}, "--bcrypt-cost=4", "--log-level=info")
	client := member.NewClient()
	require.NoError(t, getError(client.Delete(ctx, "/single")))
	require.NoError(t, getError(client.Delete(ctx, "/range/", clientv3.WithPrefix())))
	require.NoError(t, getError(client.UserAdd(ctx, "root", "secret")))
	require.NoError(t, getError(client.UserGrantRole(ctx, "root", "root")))
	require.NoError(t, getError(client.AuthEnable(ctx)))
	require.Error(t, getError(client.Compact(ctx, 1)))
	tenantOperator{t, member, "--user root:secret"}.requireCommand("tenant set ci")
	for _, expected := range []string{`DeleteRangeRequest.*/range/.*127\.`, `AuthUserAddRequest.*root`, `CompactionRequest.*user name is empty`, `TenantChangeRequest.*ci.*user\W+root`} {
		require.Regexp(t, expected, readLog())
	}
	require.NotRegexp(t, `audit.*(secret|\$2a\$|/single)`, readLog())
}
