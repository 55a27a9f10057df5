package follow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// putRandomValues writes keyCount incompressible values of 100,000 bytes, and returns the last revision.
func putRandomValues(t *testing.T, client *clientv3.Client, prefix string, keyCount int, seed byte) (revision int64) {
	random, value := rand.NewChaCha8([32]byte{seed}), make([]byte, 100_000)
	for index := range keyCount {
		_, _ = random.Read(value)
		response, err := client.Put(t.Context(), fmt.Sprint(prefix, index), string(value))
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return revision
}

// describeKeys returns every field of every key at revision, with a prefix of the value.
func describeKeys(t *testing.T, client *clientv3.Client, revision int64) (descriptions []string) {
	response, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision), clientv3.WithSerializable())
	require.NoError(t, err)
	for _, k := range response.Kvs {
		descriptions = append(descriptions, fmt.Sprintf("%s %d %d %d %d %.8x", k.Key, k.CreateRevision, k.ModRevision, k.Version, k.Lease, k.Value))
	}
	return descriptions
}

// beginTargetSnapshot sends the first batch of a reload.
func (p *clusterPair) beginTargetSnapshot() {
	p.appendTargetBatch(changes.Batch(nil).Append(changes.Change{Kind: changes.BeginSnapshot}))
}

func (p *clusterPair) appendTargetBatch(batch changes.Batch) {
	status := p.readTargetStatus()
	request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: status.Session, BatchIndex: status.BatchCount}, Batch: batch}
	require.NoError(p.t, getError(sendRequest(p.t, p.targetClient, request)))
}

func TestInterruptedReloadFinishesWithoutTheSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putRandomValues(t, p.sourceClient, "deleted/", 3, 1)
	putRandomValues(t, p.sourceClient, "kept/", 3, 2)
	p.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "deleted/", clientv3.WithPrefix())))
	compacted := putRandomValues(t, p.sourceClient, "added/", 20, 3)
	p.compactSource(compacted)
	last := putKey(t, p.sourceClient, "deleted/0")
	expectedBase, expectedLast := describeKeys(t, p.sourceClient, compacted), describeKeys(t, p.sourceClient, last)

	// The command ends after its first batch, and the source is lost.
	p.followUntil("loading the snapshot")
	p.beginTargetSnapshot()
	p.source.Stop()
	require.ErrorContains(t, getError(follow.ForcePromotion(t.Context(), p.options.Target, t.Output(), nil)), "same --work-dir")

	p.followUntil("can be promoted")
	p.promoteTarget()
	require.Equal(t, expectedBase, describeKeys(t, p.targetClient, compacted))
	require.Equal(t, expectedLast, describeKeys(t, p.targetClient, last))
	files, err := os.ReadDir(p.options.WorkDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestWaitingFollowerFinishesTheReloadOfAnotherCommand(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "first")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var last int64
	options := p.getOptionsWithHook("waiting, because", func() {
		putKey(t, p.sourceClient, "first")
		putKey(t, p.sourceClient, "second")
		last = putKey(t, p.sourceClient, "third")
		p.compactSource(last)
		p.followUntil("loading the snapshot")
		p.beginTargetSnapshot()
		p.source.Stop()
	})
	options.Output = outputHook{Writer: options.Output, text: "following the source", run: func() {
		require.NoError(t, follow.AbortCutover(t.Context(), p.options.Options))
	}}
	options.Output = outputHook{Writer: options.Output, text: "can be promoted", run: cancel}
	require.ErrorIs(t, getError(follow.Follow(ctx, options.Options)), context.Canceled)
	p.promoteTarget()
	require.EqualValues(t, last, p.readTargetStatus().Revision)
}

func TestReloadEndsAlthoughTheSourceHasCompactedItsSnapshot(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	putKey(t, p.sourceClient, "second")
	p.compactSource(putKey(t, p.sourceClient, "third"))
	var last int64
	options := p.getOptionsWithHook("the snapshot of revision", func() {
		putKey(t, p.sourceClient, "fourth")
		last = putKey(t, p.sourceClient, "fifth")
		p.compactSource(last - 1)
	})
	downloadCount := 0
	options.Output = outputHook{Writer: options.Output, text: "downloading a snapshot", run: func() { downloadCount++ }}
	result, err := follow.CutOver(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, last, result.Revision)
	require.Equal(t, 1, downloadCount)
}

func TestReloadKeepsTheHistoryFromTheCompactionOn(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "key")
	p.followUntil("following the source")
	// The target lacks only the revision of the compaction.
	deletion, err := p.sourceClient.Delete(t.Context(), "key")
	require.NoError(t, err)
	compacted := deletion.Header.Revision
	p.compactSource(compacted)
	last := putKey(t, p.sourceClient, "key")
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))

	var events []string
	for response := range p.targetClient.Watch(t.Context(), "key", clientv3.WithRev(compacted)) {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			events = append(events, fmt.Sprint(event.Type, event.Kv.ModRevision))
		}
		if response.Events[len(response.Events)-1].Kv.ModRevision == last {
			break
		}
	}
	require.Equal(t, []string{fmt.Sprint(mvccpb.Event_DELETE, compacted), fmt.Sprint(mvccpb.Event_PUT, last)}, events)
}

func TestReloadStartsOnlyIfTheSnapshotFitsTheQuota(t *testing.T) {
	t.Parallel()
	// The quota holds 40 values.
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=4100000")[0])
	putRandomValues(t, p.sourceClient, "old/", 28, 1)
	p.followUntil("following the source")
	// The added keys precede the revisions that shrink the old ones.
	putRandomValues(t, p.sourceClient, "new/", 28, 2)
	var last int64
	for index := range 28 {
		last = putKey(t, p.sourceClient, fmt.Sprint("old/", index))
	}
	p.compactSource(last)
	p.followUntil("following the source")
	expected := describeKeys(t, p.sourceClient, last)
	require.Equal(t, expected, describeKeys(t, p.targetClient, last))

	p.compactSource(putRandomValues(t, p.sourceClient, "excess/", 20, 3))
	require.ErrorContains(t, getError(follow.Follow(t.Context(), p.options.Options)), "database space exceeded")
	p.promoteTarget()
	require.Equal(t, expected, describeKeys(t, p.targetClient, last))
}

func TestReloadFreesTheQuotaOfItsTombstones(t *testing.T) {
	t.Parallel()
	// The quota holds 130 keys, and a tombstone counts as much as its key.
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=530000")[0])
	putLongKeys := func(prefix string) (revision int64) {
		for index := range 100 {
			revision = putKey(t, p.sourceClient, fmt.Sprintf("%s%04000d", prefix, index))
		}
		return revision
	}
	putLongKeys("old/")
	p.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "old/", clientv3.WithPrefix())))
	last := putLongKeys("new/")
	p.compactSource(last)
	p.followUntil("following the source")
	require.Equal(t, describeKeys(t, p.sourceClient, last), describeKeys(t, p.targetClient, last))
}

// raiseSpaceAlarmInReload acts like a member that measures its data between the deletions and their compaction.
func (p *clusterPair) raiseSpaceAlarmInReload() {
	p.options = p.getOptionsWithHook("loading the snapshot", p.raiseSpaceAlarm)
}

func (p *clusterPair) raiseSpaceAlarm() {
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
	require.NoError(p.t, getError(pb.NewMaintenanceClient(p.targetClient.ActiveConnection()).Alarm(p.t.Context(), request)))
}

func TestReloadFreesTombstonesThatExceedItsAddedKeys(t *testing.T) {
	t.Parallel()
	// The added values need two batches, and fit beside the old keys, but not beside their tombstones too.
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=4000000")[0])
	for txnIndex := range 6 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("old/%d%04000d", txnIndex, index), ""))
		}
		require.NoError(t, getError(p.sourceClient.Txn(t.Context()).Then(puts...).Commit()))
	}
	p.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "old/", clientv3.WithPrefix())))
	last := putRandomValues(t, p.sourceClient, "new/", 7, 1)
	p.compactSource(last)
	p.raiseSpaceAlarmInReload()
	p.followUntil("following the source")
	require.Equal(t, describeKeys(t, p.sourceClient, last), describeKeys(t, p.targetClient, last))
}

func TestReloadDisarmsTheAlarmOfItsTombstones(t *testing.T) {
	t.Parallel()
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=1300000")[0])
	putRandomValues(t, p.sourceClient, "key/", 10, 1)
	p.followUntil("following the source")
	last := putRandomValues(t, p.sourceClient, "key/", 10, 2)
	p.compactSource(last)
	p.raiseSpaceAlarmInReload()
	p.followUntil("following the source")
	require.Equal(t, describeKeys(t, p.sourceClient, last), describeKeys(t, p.targetClient, last))
	require.Empty(t, listAlarms(t, p.targetClient))
}

func TestResumedReloadDisarmsTheAlarmOfItsTombstones(t *testing.T) {
	t.Parallel()
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=1300000")[0])
	putRandomValues(t, p.sourceClient, "old/", 10, 1)
	p.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "old/", clientv3.WithPrefix())))
	last := putRandomValues(t, p.sourceClient, "new/", 10, 2)
	p.compactSource(last)
	expected := describeKeys(t, p.sourceClient, last)

	// The command ends after its deletions, and the source is lost.
	p.followUntil("loading the snapshot")
	p.beginTargetSnapshot()
	var deletions changes.Batch
	for index, revision := 0, p.readTargetStatus().Revision+1; index < 10; index++ {
		deletions = deletions.Append(changes.Change{Kind: changes.Delete, Revision: revision, Key: fmt.Append(nil, "old/", index)})
	}
	p.appendTargetBatch(deletions)
	p.raiseSpaceAlarm()
	p.source.Stop()

	p.followUntil("can be promoted")
	p.promoteTarget()
	require.Equal(t, expected, describeKeys(t, p.targetClient, last))
	require.Empty(t, listAlarms(t, p.targetClient))
}

func TestReloadNeedsTheSpaceOfAMajorityOfTheTarget(t *testing.T) {
	t.Parallel()
	// No member listens at the advertised URL.
	members := membertest.StartCluster(t, 3, "--advertise-client-urls="+membertest.New(t, "unused").ClientURL)
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], members[0])
	putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	putKey(t, p.sourceClient, "second")
	p.compactSource(putKey(t, p.sourceClient, "third"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorContains(t, getError(follow.Follow(ctx, p.getOptionsWithHook("following the source", cancel).Options)), "add their addresses to --endpoints")
	require.Equal(t, changes.Streaming, p.readTargetStatus().Phase)

	p.options.Target.Endpoints = []string{members[0].ClientURL, members[1].ClientURL}
	p.followUntil("following the source")
}

// loseSourceAndWorkDirectoryInReload ends a reload before its last batch. The source must have added at least 2 MB.
func (p *clusterPair) loseSourceAndWorkDirectoryInReload() {
	// The command reports its progress at most once in 2 s.
	p.options = p.getOptionsWithHook("loading the snapshot", func() { time.Sleep(2 * time.Second) })
	p.followUntil("loaded .* up to revision|following the source")
	require.Equal(p.t, changes.Loading, p.readTargetStatus().Phase)
	p.source.Stop()
	require.NoError(p.t, os.RemoveAll(p.options.WorkDirectory))
}

func TestStandbyIsPromotedAfterLosingItsSourceAndItsWorkDirectoryInAReload(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	grant, err := p.sourceClient.Grant(t.Context(), 600)
	require.NoError(t, err)
	require.NoError(t, getError(p.sourceClient.Put(t.Context(), "deleted", "value", clientv3.WithLease(grant.ID))))
	putRandomValues(t, p.sourceClient, "replaced/", 2, 1)
	base := putRandomValues(t, p.sourceClient, "kept/", 25, 2)
	p.followUntil("following the source")
	expected, err := p.sourceClient.Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), grant.ID)))
	putRandomValues(t, p.sourceClient, "replaced/", 2, 3)
	last := putRandomValues(t, p.sourceClient, "added/", 20, 4)
	p.compactSource(last)
	p.loseSourceAndWorkDirectoryInReload()
	require.Greater(t, p.readTargetStatus().Revision, mvcc.Revision(base+3))

	require.ErrorContains(t, getError(follow.ForcePromotion(t.Context(), p.options.Target, t.Output(), nil)), "--discard-reload")
	revision, err := follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)
	require.NoError(t, err)
	require.EqualValues(t, base, revision)
	// A command that is killed before its promotion is repeated too.
	revision, err = follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)
	require.NoError(t, err)
	require.EqualValues(t, base, revision)
	actual, err := p.targetClient.Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Len(t, actual.Kvs, len(expected.Kvs))
	for index, keyValue := range actual.Kvs {
		if !strings.HasPrefix(string(keyValue.Key), "kept/") {
			require.Greater(t, keyValue.ModRevision, last)
			keyValue.ModRevision = expected.Kvs[index].ModRevision
		}
		require.True(t, proto.Equal(expected.Kvs[index], keyValue), string(keyValue.Key))
	}
	require.ErrorIs(t, getError(p.targetClient.Get(t.Context(), "deleted", clientv3.WithRev(base+1))), rpctypes.ErrCompacted)
	require.NoError(t, getError(p.targetClient.KeepAliveOnce(t.Context(), grant.ID)))
	require.Greater(t, putKey(t, p.targetClient, "later"), actual.Header.Revision)
}

func TestStandbyIsPromotedAfterLosingAReloadThatReplacesItsData(t *testing.T) {
	t.Parallel()
	// The quota holds 25 values.
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=2600000")[0])
	putRandomValues(t, p.sourceClient, "key/", 20, 1)
	p.followUntil("following the source")
	expected := readValues(t, p.sourceClient)
	p.compactSource(putRandomValues(t, p.sourceClient, "key/", 20, 2))
	p.loseSourceAndWorkDirectoryInReload()
	p.raiseSpaceAlarm()
	require.NoError(t, getError(follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)))
	require.Equal(t, expected, readValues(t, p.targetClient))
	require.Empty(t, listAlarms(t, p.targetClient))

	// The quota applies again.
	putRandomValues(t, p.targetClient, "later/", 4, 3)
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{4}).Read(value)
	require.ErrorIs(t, getError(p.targetClient.Put(t.Context(), "excess", string(value))), rpctypes.ErrNoSpace)
}

func TestReloadThatResumesUnderAnAlarmCanBeDiscarded(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putRandomValues(t, p.sourceClient, "key/", 5, 1)
	p.followUntil("following the source")
	expected := readValues(t, p.sourceClient)
	p.compactSource(putRandomValues(t, p.sourceClient, "key/", 30, 2))
	p.beginTargetSnapshot()
	p.raiseSpaceAlarm()
	p.loseSourceAndWorkDirectoryInReload()
	require.NoError(t, getError(follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)))
	require.Equal(t, expected, readValues(t, p.targetClient))
}

// readValues returns each key with a prefix of its value.
func readValues(t *testing.T, client *clientv3.Client) (descriptions []string) {
	response, err := client.Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	for _, k := range response.Kvs {
		descriptions = append(descriptions, fmt.Sprintf("%s %.8x", k.Key, k.Value))
	}
	return descriptions
}

func TestDiscardedReloadMayExceedTheQuotaUntilItsCompaction(t *testing.T) {
	t.Parallel()
	// The quota holds 100 values.
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=10100000")[0])
	putRandomValues(t, p.sourceClient, "old/", 55, 1)
	p.followUntil("following the source")
	expected := readValues(t, p.sourceClient)
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "old/", clientv3.WithPrefix())))
	p.compactSource(putRandomValues(t, p.sourceClient, "new/", 20, 2))
	p.loseSourceAndWorkDirectoryInReload()
	require.NoError(t, getError(follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)))
	require.Equal(t, expected, readValues(t, p.targetClient))
	putKey(t, p.targetClient, "later")
}

func TestReloadNearTheQuotaKeepsTheHistoryThatTheSourceHas(t *testing.T) {
	t.Parallel()
	p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--quota-backend-bytes=2600000")[0])
	putRandomValues(t, p.sourceClient, "old/", 10, 1)
	p.followUntil("following the source")
	putRandomValues(t, p.sourceClient, "new/", 10, 2)
	// The next command reloads, although the source has not compacted.
	p.beginTargetSnapshot()
	p.followUntil("following the source")
	require.Equal(t, describeKeys(t, p.sourceClient, 2), describeKeys(t, p.targetClient, 2))
}

func TestReloadThatEndsWithoutItsSourceHasItsTenants(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "first")
	p.followUntil("following the source")
	changeTenant(t, p.sourceClient, `{"name":"ci","prefix":"Y2kv","quota_bytes":100}`)
	putKey(t, p.sourceClient, "ci/a")
	p.compactSource(putKey(t, p.sourceClient, "ci/b"))
	expected := listTenants(t, p.sourceClient)
	p.options = p.getOptionsWithHook("loading the snapshot", p.source.Stop)
	p.followUntil("following the source")
	p.promoteTarget()
	require.Equal(t, expected, listTenants(t, p.targetClient))
}

func TestSecondStandbyFollowsAStandbyThatHasDiscardedItsReload(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	putKey(t, p.sourceClient, "key")
	p.followUntil("following the source")
	second := newClusterPair(t, p.target, membertest.StartCluster(t, 1)[0])
	second.followUntil("following the source")
	p.beginTargetSnapshot()
	p.appendTargetBatch(changes.Batch(nil).Append(changes.Change{Kind: changes.Delete, Revision: p.readTargetStatus().Revision + 1, Key: []byte("key")}))
	require.NoError(t, getError(follow.DiscardReload(t.Context(), p.options.Target, t.Output(), nil)))
	second.followUntil("following the source")
	require.Equal(t, describeKeys(t, p.targetClient, 0), describeKeys(t, second.targetClient, 0))
}
