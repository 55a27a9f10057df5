package member_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

func newFullSyncFS(isFull func() bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && isFull() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestRunningMemberServesReadsAndAcknowledgesNothingAfterASyncFindsNoSpace(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	var failureCount atomic.Int64
	m := membertest.New(t, "a")
	m.LogFileSystem = newFullSyncFS(func() bool { return isFull.Load() && failureCount.Add(1) > 0 })
	membertest.StartMembers([]*membertest.Member{m})
	putValue(t, m, "key", "value")
	client, putResult := m.NewClient(), make(chan error, 1)
	isFull.Store(true)
	go func() {
		// Unlike clientv3, this does not wait for another connection.
		_, err := pb.NewKVClient(client.ActiveConnection()).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: []byte("unsynced")})
		putResult <- err
	}()
	require.Eventually(t, func() bool { return failureCount.Load() >= 3 }, time.Minute, time.Millisecond, "the log's sync and two probes must fail")
	response, err := client.Get(t.Context(), "key", clientv3.WithSerializable())
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))

	isFull.Store(false)
	require.ErrorIs(t, m.WaitForFailure(), syscall.ENOSPC, "a later sync must not stand for the failed one")
	require.Error(t, <-putResult)
	m.Start()
	putValue(t, m, "key", "synced")
}

func TestMemberServesReadsWhileSyncsFindNoSpace(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "no space left on device", func(t *testing.T) {
		m := membertest.StartCluster(t, 1)[0]
		putValue(t, m, "key", "value")
		m.Stop()
		m.LogFileSystem = newFullSyncFS(func() bool { return true })
		m.Start()
		response, err := m.NewClient().Get(t.Context(), "key", clientv3.WithSerializable())
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
	})
}
