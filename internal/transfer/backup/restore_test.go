package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

var serveInterval = flag.Int("serve-interval", 25, "Start restored members for one in this many random revisions. The others are read from the extracted file")

func TestRandomRevisionsEqualReads(t *testing.T) {
	t.Parallel()
	runRandomRestores(t, newFixture(t))
}

func runRandomRestores(t *testing.T, f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	first := f.writeRandomly(random, 60)
	stopRecording := f.startRecording()
	f.writeRandomly(random, 150)
	stopRecording()
	f.writeRandomly(random, 60)
	// This session catches up while it takes snapshots.
	f.options.SnapshotInterval = 300 * time.Millisecond
	stopRecording = f.startRecording()
	f.writeRandomly(random, 100)
	f.waitUntil(func() bool { return len(f.listObjects("snapshots")) > 1 })
	last := f.writeRandomly(random, 100)
	f.waitUntilArchived()
	stopRecording()
	intervals, err := f.verifyArchive()
	require.NoError(t, err)
	require.Len(t, intervals, 1)
	require.Equal(t, []mvcc.Revision{first, last}, []mvcc.Revision{intervals[0].FirstRevision, intervals[0].LastRevision})
	f.requireExtractError(backup.Point{Revision: first - 1}, fmt.Sprint("it starts with revision ", first))
	f.requireExtractError(backup.Point{Revision: last + 1}, fmt.Sprint("it ends with revision ", last))

	revisions := []mvcc.Revision{first, last}
	for _, offset := range random.Perm(int(last - first - 1))[:100] {
		revisions = append(revisions, first+1+mvcc.Revision(offset))
	}
	snapshotPath := f.member.SaveBackup()
	const workerCount = 8
	for workerIndex := range workerCount {
		t.Run(fmt.Sprint("worker ", workerIndex), func(t *testing.T) {
			t.Parallel()
			for index := workerIndex; index < len(revisions); index += workerCount {
				revision := revisions[index]
				t.Run(fmt.Sprint("revision ", revision), func(t *testing.T) {
					path, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision})
					require.NoError(t, err)
					require.Equal(t, readKeys(t, f.client, revision), readFileKeys(t, path))
					if index%5 == 1 {
						selectivePath, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision}, (*backup.ExtractOptions).DenySnapshotCopy)
						require.NoError(t, err)
						require.Equal(t, readFileKeys(t, path), readFileKeys(t, selectivePath))
					}
					if index%*serveInterval != 0 {
						return
					}
					for _, options := range []snapshot.RestoreOptions{{SnapshotPath: path}, {SnapshotPath: snapshotPath, Revision: revision}} {
						restored := membertest.StartRestoredCluster(t, 1, options)[0]
						requireRestored(t, f.client, restored.NewClient(), revision, last)
						restored.Stop()
					}
				})
			}
		})
	}
}

// isTimeRestorable requires that point gives expected. It reports false for a refusal that names expected, because a read on a busy machine can take over 0.1 s.
func (f *fixture) isTimeRestorable(point time.Time, expected mvcc.Revision) bool {
	f.waitUntilArchived()
	_, status, err := extractPoint(f.t, f.options.Store, backup.Point{Time: point})
	if err != nil {
		require.ErrorContains(f.t, err, fmt.Sprintf("(revision %d)", expected))
		return false
	}
	require.Equal(f.t, expected, status.Revision)
	return true
}

func TestTimeExcludesLaterWritesAndUnobservedIntervals(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	beforeStart := time.Now()
	stopRecording := f.startRecording()
	var times []time.Time
	var revisions []mvcc.Revision
	f.waitUntil(func() bool {
		revision := f.putKey("key", "value")
		f.waitUntilArchived()
		point := time.Now()
		// The last point precedes the unobserved write.
		if len(times) < 2 {
			f.putKey("key", "later")
		}
		if f.isTimeRestorable(point, revision) {
			times, revisions = append(times, point), append(revisions, revision)
		}
		return len(times) == 3
	})
	stopRecording()
	f.requireExtractError(backup.Point{Time: time.Now()}, "complete only until")
	f.requireExtractError(backup.Point{Time: beforeStart}, "it starts with revision 1")
	last := f.putKey("key", "unobserved")
	unobserved := time.Now().Add(5*time.Second + time.Millisecond)
	for index, revision := range revisions {
		require.Equal(t, revision, f.extractRevision(backup.Point{Time: times[index]}))
	}
	time.Sleep(time.Until(unobserved))
	f.startRecording()
	f.requireExtractError(backup.Point{Time: unobserved}, "did not reach the cluster")
	require.Equal(t, revisions[2], f.extractRevision(backup.Point{Time: times[2]}))
	f.waitUntil(func() bool { return f.isTimeRestorable(time.Now(), last) })
}

func addTenant(t *testing.T, client *clientv3.Client) {
	require.NoError(t, client.ActiveConnection().Invoke(t.Context(), tenant.ChangeMethodName, wrapperspb.String(`{"name":"ci","priority":"low"}`), &wrapperspb.StringValue{}))
}

func hasTenant(t *testing.T, client *clientv3.Client) bool {
	var response wrapperspb.StringValue
	require.NoError(t, client.ActiveConnection().Invoke(t.Context(), tenant.ListMethodName, wrapperspb.Bool(true), &response))
	return strings.Contains(response.Value, `"ci"`)
}

func TestLeasesUsersRolesAndTenantsSurvive(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.options.Cluster.User, f.options.Cluster.Password = "root", "secret"
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	grantLease := func(ttlSeconds int64) clientv3.LeaseID {
		grant, err := f.client.Grant(ctx, ttlSeconds)
		require.NoError(t, err)
		return grant.ID
	}
	old := grantLease(1001)
	f.startRecording()
	keyless, revoked := grantLease(1002), grantLease(1003)
	leasedRevision := f.putKey("leased", "value", clientv3.WithLease(revoked))
	f.waitUntilArchived()
	requireSuccess(f.client.Revoke(ctx, revoked))
	addTenant(t, f.client)
	requireSuccess(f.client.UserAdd(ctx, "root", "secret"))
	requireSuccess(f.client.UserGrantRole(ctx, "root", "root"))
	requireSuccess(f.client.RoleAdd(ctx, "reader"))
	requireSuccess(f.client.AuthEnable(ctx))
	getTTL := func(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) int64 {
		response, err := client.TimeToLive(ctx, id)
		require.NoError(t, err)
		return response.GrantedTTL
	}

	earlier := restorePoint(t, f.options.Store, backup.Point{Revision: leasedRevision}).NewClient()
	require.Equal(t, []int64{1001, 1003}, []int64{getTTL(t, earlier, old), getTTL(t, earlier, revoked)})
	// The listings that find these changes are periodic.
	f.waitUntilRestored(func(t *testing.T, m *membertest.Member) bool {
		client := connectAsRoot(t, m)
		status, err := client.AuthStatus(ctx)
		require.NoError(t, err)
		if !status.Enabled || getTTL(t, client, revoked) != 0 || getTTL(t, client, keyless) != 1002 || !hasTenant(t, client) {
			return false
		}
		_, err = client.RoleGet(ctx, "reader")
		require.NoError(t, err)
		return true
	})
	require.Len(t, f.listObjects("snapshots"), 1)

	f.options.Cluster.User, f.options.WorkDirectory = "", t.TempDir()
	require.ErrorContains(t, backup.Record(ctx, f.options), "user name is empty")
}

func TestEarlierRevisionOfOneSnapshot(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.putKey("compacted", "value")
	first := f.putKey("compacted", "value")
	_, err := f.client.Compact(ctx, int64(first))
	require.NoError(t, err)
	grant, err := f.client.Grant(ctx, 1000)
	require.NoError(t, err)
	revision := f.putKey("leased", "value", clientv3.WithLease(grant.ID))
	_, err = f.client.Revoke(ctx, grant.ID)
	require.NoError(t, err)
	_, err = f.client.RoleAdd(ctx, "reader")
	require.NoError(t, err)
	addTenant(t, f.client)
	last, path := f.putKey("later", "value"), f.member.SaveBackup()
	expected := readKeys(t, f.client, revision)
	f.member.Stop()

	// The members must agree on the restored state.
	members := membertest.StartRestoredCluster(t, 3, snapshot.RestoreOptions{SnapshotPath: path, Revision: revision, Member: consensus.RestoreOptions{KeepsRevisions: true}})
	for _, m := range members {
		require.Equal(t, expected, readKeys(t, m.NewClient(), 0))
	}
	f.useMember(members[0])
	require.Greater(t, f.putKey("new", "value"), last)
	require.ErrorIs(t, new(<-f.client.Watch(ctx, "new", clientv3.WithRev(int64(last)+1))).Err(), rpctypes.ErrCompacted)
	lease, err := f.client.TimeToLive(ctx, grant.ID)
	require.NoError(t, err)
	require.EqualValues(t, snapshot.UnknownLeaseTTLSeconds, lease.GrantedTTL)
	_, err = f.client.RoleGet(ctx, "reader")
	require.NoError(t, err)
	require.True(t, hasTenant(t, f.client))
	for _, outside := range []mvcc.Revision{first - 1, last + 1} {
		err := snapshot.ReadContents(ctx, path, outside, nil, nil)
		require.ErrorContains(t, err, fmt.Sprintf("it has revisions %d to %d", first, last))
	}
}

func TestSkippedRevisionsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	beforeGap := f.putKey("before", "value")
	f.useMember(membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: f.member.SaveBackup(), Member: consensus.RestoreOptions{KeepsRevisions: true}})[0])
	f.startRecording()
	afterGap := f.putKey("after", "value")
	f.waitUntilArchived()
	f.requireExtractError(backup.Point{Revision: beforeGap + 1}, "the cluster has skipped")
	require.ErrorContains(t, snapshot.ReadContents(t.Context(), f.member.SaveBackup(), beforeGap+1, nil, nil), "the cluster has skipped")
	for _, revision := range []mvcc.Revision{beforeGap, afterGap - 1, afterGap} {
		path, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision})
		require.NoError(t, err)
		require.Equal(t, readKeys(t, f.client, revision), readFileKeys(t, path), "revision %d", revision)
	}
}

func TestRevisionLargerThanAWatchResponse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()
	var full mvcc.Revision
	for txnIndex := range 6 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/", txnIndex, "/", index, strings.Repeat("k", 4000)), ""))
		}
		response, err := f.client.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
		full = mvcc.Revision(response.Header.Revision)
	}
	_, err := f.client.Delete(t.Context(), "/", clientv3.WithPrefix())
	require.NoError(t, err)
	f.putKey("later", "value")
	f.waitUntilArchived()
	for revision, expectedKeyCount := range map[mvcc.Revision]int64{full: 600, full + 1: 0, 0: 1} {
		_, status, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision})
		require.NoError(t, err)
		require.Equal(t, expectedKeyCount, status.KeyCount, "revision %d", revision)
	}
}

func TestPrefixIsRestoredAsNewWrites(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	readValues := func(revision mvcc.Revision) (values []string) {
		response, err := f.client.Get(ctx, "/a/", clientv3.WithPrefix(), clientv3.WithRev(int64(revision)))
		require.NoError(t, err)
		for _, kv := range response.Kvs {
			values = append(values, fmt.Sprintf("%q=%q lease=%x", kv.Key, kv.Value, kv.Lease))
		}
		return values
	}
	putKeys := func(format string, keyCount int) {
		var puts []clientv3.Op
		for index := range keyCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf(format, index), fmt.Sprint(index)))
		}
		_, err := f.client.Txn(ctx).Then(puts...).Commit()
		require.NoError(t, err)
	}
	putKeys("/a/deleted/%d", 100)
	putKeys("/a/equal/%d", 100)
	f.putKey("/a/changed", "before")
	grant, err := f.client.Grant(ctx, 1000)
	require.NoError(t, err)
	revision := f.putKey("/a/leased", "value", clientv3.WithLease(grant.ID))
	_, err = f.client.Delete(ctx, "/a/deleted/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = f.client.Revoke(ctx, grant.ID)
	require.NoError(t, err)
	putKeys("/a/equal/%d/new", 70)
	f.putKey("/a/\xff", "new")
	f.putKey("/a/changed", "after")
	before := f.putKey("/a0", "outside")
	options := backup.PrefixOptions{Client: f.client, BackupPath: f.member.SaveBackup(), Revision: revision, Prefix: "/a/"}
	requireResult := func(keepsNewKeys, isDryRun bool, writtenCount, deletedCount, equalCount int64) {
		options.KeepsNewKeys, options.IsDryRun = keepsNewKeys, isDryRun
		result, err := backup.RestorePrefix(ctx, options)
		require.NoError(t, err)
		require.Equal(t, backup.PrefixResult{Revision: revision, WrittenCount: writtenCount, DeletedCount: deletedCount, EqualCount: equalCount}, result)
	}

	refused := options
	refused.Prefix = "/a0"
	_, err = backup.RestorePrefix(ctx, refused)
	require.ErrorContains(t, err, `no key with prefix "/a0"`)
	refused = options
	refused.BackupPath = f.member.SaveBackup()
	flipMiddleByte(t, refused.BackupPath)
	_, err = backup.RestorePrefix(ctx, refused)
	require.ErrorIs(t, err, snapshot.ErrDamaged)
	requireResult(false, true, 102, 71, 100)
	require.Equal(t, readKeys(t, f.client, before), readKeys(t, f.client, 0))

	requireResult(true, false, 102, 0, 100)
	requireResult(false, false, 0, 71, 202)
	require.Equal(t, readValues(revision), readValues(0))
	require.Contains(t, strings.Join(readKeys(t, f.client, 0), "\n"), `"/a0"="outside"`)
}
