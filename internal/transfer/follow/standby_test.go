package follow_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

func newOptions(t *testing.T, source, target *membertest.Member) follow.CutoverOptions {
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	return follow.CutoverOptions{FenceTimeout: time.Minute, Options: follow.Options{
		Source: follow.Cluster{Endpoints: []string{source.ClientURL}}, Target: follow.Cluster{Endpoints: []string{target.ClientURL}},
		WorkDirectory: t.TempDir(), Plan: plan, Output: t.Output(),
	}}
}

func putKey(t *testing.T, client *clientv3.Client, key string, options ...clientv3.OpOption) (revision int64) {
	response, err := client.Put(t.Context(), key, "value", options...)
	require.NoError(t, err)
	return response.Header.Revision
}

// startFollowing returns a function that waits until target has a revision, and one that stops the follower.
func startFollowing(t *testing.T, options follow.Options, target *membertest.Member) (waitForRevision func(int64), stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var follower errgroup.Group
	follower.Go(func() error {
		_, err := follow.Follow(ctx, options)
		return err
	})
	client := target.NewClient()
	waitForRevision = func(revision int64) {
		require.Eventually(t, func() bool {
			response, err := client.Get(t.Context(), "key", clientv3.WithSerializable())
			return err == nil && response.Header.Revision == revision
		}, time.Minute, 10*time.Millisecond)
	}
	return waitForRevision, func() {
		cancel()
		require.ErrorIs(t, follower.Wait(), context.Canceled)
	}
}

func sendRequest(t *testing.T, client *clientv3.Client, request changes.Request) (changes.Status, error) {
	response := &wrapperspb.BytesValue{}
	if err := client.ActiveConnection().Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response); err != nil {
		return changes.Status{}, err
	}
	return changes.DecodeStatus(response.Value)
}

func requireClientsRefused(t *testing.T, m *membertest.Member, expectedText string) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Logger: zap.NewNop(), MaxUnaryRetries: 1})
	require.NoError(t, err)
	_, err = client.Get(t.Context(), "first")
	require.ErrorContains(t, err, expectedText)
	_, err = client.Grant(t.Context(), 10)
	require.ErrorContains(t, err, expectedText)
	_, err = client.Delete(t.Context(), "first")
	require.ErrorContains(t, err, "there is no connection available")
	require.NoError(t, client.Close())
}

func TestPlannedSwitchKeepsHistoryGapsAndLeases(t *testing.T) {
	t.Parallel()
	original := membertest.StartCluster(t, 1)[0]
	beforeGap := putKey(t, original.NewClient(), "first")
	source := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: original.SaveBackup(), Member: consensus.RestoreOptions{KeepsRevisions: true}})[0]
	// The first standby gets the gap from the watch, and the second from the snapshot.
	for index := range 2 {
		target, client := membertest.StartCluster(t, 1)[0], source.NewClient()
		options := newOptions(t, source, target)
		waitForRevision, stop := startFollowing(t, options.Options, target)
		current, err := client.Get(t.Context(), "first")
		require.NoError(t, err)
		waitForRevision(current.Header.Revision)
		crossing, err := client.Delete(t.Context(), "missing")
		require.NoError(t, err)
		waitForRevision(crossing.Header.Revision)
		stop()
		grant, err := client.Grant(t.Context(), 1000)
		require.NoError(t, err)
		last := putKey(t, client, fmt.Sprint("leased", index), clientv3.WithLease(grant.ID))
		watch, err := pb.NewWatchClient(client.ActiveConnection()).Watch(t.Context())
		require.NoError(t, err)
		require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
		_, err = watch.Recv()
		require.NoError(t, err)
		result, err := follow.CutOver(t.Context(), options)
		require.NoError(t, err)
		require.EqualValues(t, last, result.Revision)
		_, err = watch.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
		requireClientsRefused(t, source, "has fenced")

		source, client = target, target.NewClient()
		history, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(beforeGap))
		require.NoError(t, err)
		require.Len(t, history.Kvs, 1)
		_, err = client.Get(t.Context(), "first", clientv3.WithRev(beforeGap+1))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
		lease, err := client.TimeToLive(t.Context(), grant.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		require.Equal(t, []int{1000, 1}, []int{int(lease.GrantedTTL), len(lease.Keys)})
	}
}

func TestForcedPromotionNamesItsRevisionAndReusesNone(t *testing.T) {
	t.Parallel()
	source, target := membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1)[0]
	client, options := source.NewClient(), newOptions(t, source, target)
	_, err := follow.ForcePromotion(t.Context(), options.Target, t.Output(), nil)
	require.ErrorContains(t, err, "follows no other cluster")
	waitForRevision, stop := startFollowing(t, options.Options, target)
	waitForRevision(putKey(t, client, "first"))
	grant, err := client.Grant(t.Context(), 1000)
	require.NoError(t, err)
	copied := putKey(t, client, "leased", clientv3.WithLease(grant.ID))
	waitForRevision(copied)
	_, err = client.Compact(t.Context(), copied)
	require.NoError(t, err)
	targetClient := target.NewClient()
	require.Eventually(t, func() bool {
		_, err := targetClient.Get(t.Context(), "first", clientv3.WithSerializable(), clientv3.WithRev(copied-1))
		return errors.Is(err, rpctypes.ErrCompacted)
	}, time.Minute, 10*time.Millisecond)
	stop()
	lost := putKey(t, client, "lost")
	source.Stop()
	target.Stop()
	target.Start()

	client = target.NewClient()
	waitForRevision(copied)
	requireClientsRefused(t, target, "follows another")
	marked := metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, "true")
	_, err = pb.NewKVClient(client.ActiveConnection()).Put(marked, &pb.PutRequest{Key: []byte("first")})
	require.ErrorContains(t, err, "follows another")
	// The backup of a standby founds an ordinary cluster.
	putKey(t, membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: target.SaveBackup()})[0].NewClient(), "key")

	revision, err := follow.ForcePromotion(t.Context(), options.Target, t.Output(), nil)
	require.NoError(t, err)
	require.EqualValues(t, copied, revision)
	require.Greater(t, putKey(t, client, "new"), lost)
	require.ErrorIs(t, new(<-client.Watch(t.Context(), "new", clientv3.WithRev(lost+1))).Err(), rpctypes.ErrCompacted)
	_, err = client.KeepAliveOnce(t.Context(), grant.ID)
	require.NoError(t, err)
}

func TestForcedPromotionIsRefusedBesideARunningSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	waitForRevision, stop := startFollowing(t, p.options.Options, p.target)
	waitForRevision(putKey(t, p.sourceClient, "first"))
	require.ErrorIs(t, getError(follow.ForcePromotion(t.Context(), p.options.Target, t.Output(), nil)), follow.ErrSourceAnswers)
	waitForRevision(putKey(t, p.sourceClient, "second"))
	stop()

	refusal := errors.New("the operator has declined")
	require.ErrorIs(t, getError(follow.ForcePromotion(t.Context(), p.options.Target, t.Output(), func() error { return refusal })), refusal)
	require.Equal(t, changes.Streaming, p.readTargetStatus().Phase)
}

func TestForcedPromotionSucceedsWhileTheCopyWaitsForALostSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	var follower errgroup.Group
	follower.Go(func() error { return getError(follow.Follow(ctx, p.options.Options)) })
	p.waitForTargetStatus(func(status changes.Status) bool { return status.CompleteMicroseconds > 0 })
	p.source.Stop()
	p.promoteTarget()
	putKey(t, p.targetClient, "key")
	cancel()
	_ = follower.Wait() // It has either seen the promotion or the cancellation.
}

func TestFailedCutoverLeavesTheSourceServing(t *testing.T) {
	t.Parallel()
	source, target := membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1)[0]
	client, targetClient, options := source.NewClient(), target.NewClient(), newOptions(t, source, target)
	putKey(t, client, "first")
	_, err := follow.CutOver(t.Context(), newOptions(t, target, source))
	require.ErrorContains(t, err, "only a new cluster")
	_, err = follow.CutOver(t.Context(), newOptions(t, target, target))
	require.ErrorContains(t, err, "the same cluster")

	// Another command takes over just before the promotion.
	var current changes.Status
	options.StopSource = func(context.Context) error {
		previous, statusErr := sendRequest(t, targetClient, changes.Request{})
		var err error
		current, err = sendRequest(t, targetClient, changes.Request{Header: changes.Header{Action: changes.AbortCutover, Session: previous.Session, SourceClusterID: previous.SourceClusterID}})
		return errors.Join(statusErr, err)
	}
	_, err = follow.CutOver(t.Context(), options)
	require.ErrorContains(t, err, "has taken over the target")
	require.Empty(t, listAlarms(t, client))

	appendChanges := func(list ...changes.Change) (changes.Status, error) {
		request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: current.Session}}
		for _, change := range list {
			request.Batch = request.Batch.Append(change)
		}
		return sendRequest(t, targetClient, request)
	}
	next := current.Revision + 1
	wrongPut := changes.Change{Kind: changes.Put, Key: []byte("second"), Value: []byte("wrong"), Revision: next, CreateRevision: next, Version: 1}
	for _, invalid := range []changes.Change{
		{Kind: 99}, {Kind: changes.Put, Revision: next}, {Kind: changes.Delete, Key: []byte("first"), Revision: next - 1}, {Kind: changes.DeleteStagedKeys, Revision: next},
		{Kind: changes.StageKeys, Key: []byte{9}}, {Kind: changes.Compact, Revision: next + 1}, {Kind: changes.SkipRevisions, Revision: next},
		{Kind: changes.EndSnapshot}, {Kind: changes.SetLease}, {Kind: changes.SetAuth, Value: []byte(`{"Users":[null]}`)},
		{Kind: changes.SetTenants, Value: []byte(`[{"name":"ci","weight":0}]`)},
	} {
		_, err := appendChanges(wrongPut, invalid)
		require.Equal(t, codes.InvalidArgument, status.Code(err), "kind %d", invalid.Kind)
	}
	for range 2 {
		after, err := appendChanges(wrongPut)
		require.NoError(t, err)
		require.EqualValues(t, 1, after.BatchCount)
	}
	putKey(t, client, "second")
	_, err = follow.CutOver(t.Context(), newOptions(t, source, target))
	require.ErrorIs(t, err, follow.ErrContentsDiffer)
	putKey(t, client, "third")
}

func changeTenant(t *testing.T, client *clientv3.Client, change string) {
	require.NoError(t, client.ActiveConnection().Invoke(t.Context(), tenant.ChangeMethodName, wrapperspb.String(change), &wrapperspb.StringValue{}))
}

func listTenants(t *testing.T, client *clientv3.Client) string {
	var response wrapperspb.StringValue
	require.NoError(t, client.ActiveConnection().Invoke(t.Context(), tenant.ListMethodName, wrapperspb.Bool(true), &response))
	return response.Value
}

func TestStandbyHasTheTenantsAndTheirStoredBytes(t *testing.T) {
	t.Parallel()
	source, target := membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1)[0]
	client, targetClient, options := source.NewClient(), target.NewClient(), newOptions(t, source, target)
	// "Y2kv" is the prefix "ci/". The target measures it while the snapshot is loaded.
	changeTenant(t, targetClient, `{"name":"replaced","prefix":"Y2kv"}`)
	changeTenant(t, client, `{"name":"ci","prefix":"Y2kv","quota_bytes":100,"priority":"low"}`)
	for _, key := range []string{"ci/a", "ci/a", "ci/b", "other"} {
		_, err := client.Compact(t.Context(), putKey(t, client, key))
		require.NoError(t, err)
	}
	waitForRevision, stop := startFollowing(t, options.Options, target)
	waitForRevision(putKey(t, client, "ci/b"))
	_, err := client.Delete(t.Context(), "ci/a")
	require.NoError(t, err)
	waitForRevision(putKey(t, client, "ci/c"))
	require.Eventually(t, func() bool { return strings.Contains(listTenants(t, targetClient), `"ci"`) }, time.Minute, 10*time.Millisecond)
	require.Equal(t, listTenants(t, client), listTenants(t, targetClient))
	stop()

	changeTenant(t, client, `{"name":"ci","quota_bytes":18}`)
	changeTenant(t, client, `{"name":"scheduler","priority":"high"}`)
	expected := listTenants(t, client)
	_, err = follow.CutOver(t.Context(), options)
	require.NoError(t, err)
	target.Stop()
	target.Start()
	target.WaitUntilReady()
	client = target.NewClient()
	require.Equal(t, expected, listTenants(t, client))
	_, err = client.Put(t.Context(), "ci/d", "")
	require.ErrorContains(t, err, "holds 18 bytes")
}
