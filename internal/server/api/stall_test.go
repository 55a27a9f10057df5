package api_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// openRawWatch returns a stream that does not resume by itself, and the error in place of its first response.
func openRawWatch(ctx context.Context, t *testing.T, m *membertest.Member) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(m.NewClient().ActiveConnection()).Watch(ctx)
	require.NoError(t, err)
	// Recv returns the cause of a failed Send.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}}})
	_, err = stream.Recv()
	return stream, err
}

// requireResumableError requires an error after which clientv3 resumes its watches.
func requireResumableError(t *testing.T, err error) {
	t.Helper()
	require.Equal(t, codes.Unavailable, status.Code(err), "error %v", err)
	require.NotErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
}

// startClusterWithSyncGate returns three members. The syncs of the first one block from blockSyncs until resume.
func startClusterWithSyncGate(t *testing.T) (members []*membertest.Member, blockSyncs func() (resume func())) {
	var syncGate sync.RWMutex
	members = []*membertest.Member{membertest.New(t, "hung"), membertest.New(t, "m1"), membertest.New(t, "m2")}
	members[0].LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			syncGate.RLock()
			defer syncGate.RUnlock()
		}
		return nil
	}))
	membertest.StartMembers(members)
	return members, func() func() {
		syncGate.Lock()
		return sync.OnceFunc(syncGate.Unlock)
	}
}

func TestMemberWithAHungDiskEndsItsWatchesUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	members, blockSyncs := startClusterWithSyncGate(t)
	hung := members[0]
	ctx := newWatchContext(t)
	raw, err := openRawWatch(ctx, t, hung)
	require.NoError(t, err)
	movingClient := hung.NewClient()
	moving := movingClient.Watch(clientv3.WithRequireLeader(ctx), "key/", clientv3.WithPrefix())
	staying := hung.NewClient().Watch(clientv3.WithRequireLeader(ctx), "key/", clientv3.WithPrefix())
	stayingErr := make(chan error, 1)
	go func() {
		response := <-staying
		stayingErr <- response.Err()
	}()
	movingClient.SetEndpoints(hung.ClientURL, members[1].ClientURL)

	resume := blockSyncs()
	defer resume()
	revision := putWatchedKeys(t, members[1].NewClient(), 1, 1)
	_, err = raw.Recv()
	requireResumableError(t, err)
	requireRevisions(t, moving, revision, revision)
	require.ErrorIs(t, <-stayingErr, rpctypes.ErrNoLeader)
	_, err = hung.NewClient().SnapshotWithVersion(ctx)
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "error %v", err)

	resume()
	for err != nil {
		require.NoError(t, ctx.Err())
		_, err = openRawWatch(ctx, t, hung)
	}
}

// checkSuccessiveWatchStreams opens one stream after another, with a stalled and a healthy endpoint.
func checkSuccessiveWatchStreams(t *testing.T, getRangeEnd func(index int) string) {
	members, blockSyncs := startClusterWithSyncGate(t)
	ctx, client := clientv3.WithRequireLeader(newWatchContext(t)), members[0].NewClient()
	client.SetEndpoints(members[0].ClientURL, members[1].ClientURL)
	raw, err := openRawWatch(ctx, t, members[0])
	require.NoError(t, err)
	defer blockSyncs()()
	revision := putWatchedKeys(t, members[1].NewClient(), 1, 1)
	_, err = raw.Recv()
	require.Error(t, err)
	for index := range 20 {
		watcher := clientv3.NewWatcher(client)
		response := <-watcher.Watch(ctx, "key/", clientv3.WithRange(getRangeEnd(index)), clientv3.WithRev(revision))
		require.NoError(t, response.Err(), "the watch did not move to a healthy endpoint")
		_ = watcher.Close() // It may return the cancellation of its stream.
	}
}

func TestSuccessiveStreamsOfDifferentWatchesAllLeaveAStalledMember(t *testing.T) {
	t.Parallel()
	checkSuccessiveWatchStreams(t, func(index int) string { return fmt.Sprint("key", index) })
}

func TestSuccessiveWatchStreamsAllLeaveAStalledMember(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the watch did not move to a healthy endpoint", func(t *testing.T) {
		checkSuccessiveWatchStreams(t, func(int) string { return clientv3.GetPrefixRangeEnd("key/") })
	})
}

func TestRebootedMemberWithoutLeaderRefusesStreamsWithAResumableError(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	for _, m := range members {
		m.Stop()
	}
	rebooted := members[0]
	rebooted.Arguments[slices.Index(rebooted.Arguments, "--witness-directory")+1] = t.TempDir()
	rebooted.Start()
	ctx, client := newWatchContext(t), rebooted.NewClient()
	_, err := client.Status(ctx, rebooted.ClientURL)
	require.NoError(t, err)

	_, err = openRawWatch(ctx, t, rebooted)
	requireResumableError(t, err)
	renewals, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	_, err = renewals.Recv()
	requireResumableError(t, err)
}

func TestBackupAndWatchOutlastTheRequestTimeoutDuringALongApply(t *testing.T) {
	t.Parallel()
	members, blockApply := membertest.StartClusterWithApplyGate(t, 1)
	ctx, client := newWatchContext(t), members[0].NewClient()
	watch, err := openRawWatch(clientv3.WithRequireLeader(ctx), t, members[0])
	require.NoError(t, err)
	resumeApply := blockApply()
	backup, err := pb.NewMaintenanceClient(client.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = client.Get(ctx, "key", clientv3.WithSerializable())
	require.NoError(t, err)
	// This request is later than the backup's, so its timeout is too.
	_, err = client.Put(ctx, "key/0", "")
	require.ErrorIs(t, err, rpctypes.ErrTimeout)
	resumeApply()

	for _, err = backup.Recv(); err == nil; {
		_, err = backup.Recv()
	}
	require.ErrorIs(t, err, io.EOF)
	response, err := watch.Recv()
	require.NoError(t, err)
	require.Len(t, response.Events, 1)
}
