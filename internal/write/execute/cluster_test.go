package execute_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
)

func generateIncompressibleValue(sizeBytes int) string {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value) // It never fails.
	return string(value)
}

// The steps are those of etcd's maintenance guide.
func TestRecoveryFromExceededQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes, valueSizeBytes = 32 << 20, 256 << 10
	members := membertest.StartCluster(t, 3, fmt.Sprintf("--quota-backend-bytes=%d", quotaBytes))
	client := members[0].NewClient()
	var err error
	writtenBytes := 0
	for ; err == nil; writtenBytes += valueSizeBytes {
		require.LessOrEqual(t, writtenBytes, quotaBytes)
		_, err = client.Put(t.Context(), fmt.Sprint(writtenBytes), generateIncompressibleValue(valueSizeBytes))
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Greater(t, writtenBytes, quotaBytes/3)

	members[1].Stop()
	members[1].Start()
	members[1].WaitUntilReady()
	for _, member := range members {
		alarms, err := member.NewClient().AlarmList(t.Context())
		require.NoError(t, err)
		require.Equal(t, pb.AlarmType_NOSPACE, alarms.Alarms[0].Alarm)
		_, err = member.NewClient().Put(t.Context(), "a", "")
		require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	}

	deleted, err := client.Delete(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.Compact(t.Context(), deleted.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	for _, member := range members {
		_, err := client.Defragment(t.Context(), member.ClientURL)
		require.NoError(t, err)
	}
	for _, member := range members {
		require.Eventually(t, func() bool {
			status, err := client.Status(t.Context(), member.ClientURL)
			return err == nil && status.DbSize < quotaBytes/2
		}, time.Minute, 50*time.Millisecond)
	}
	_, err = client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{})
	require.NoError(t, err)
	_, err = members[2].NewClient().Put(t.Context(), "a", generateIncompressibleValue(valueSizeBytes))
	require.NoError(t, err)
}

func TestDefragmentReturnsAfterTheSpaceIsFree(t *testing.T) {
	t.Parallel()
	const writtenBytes, valueSizeBytes = 32 << 20, 256 << 10
	// The periodic deletion of the log runs every few heartbeats, which is too late here.
	member := membertest.StartCluster(t, 1, "--heartbeat-interval=5000", "--election-timeout=25000")[0]
	client := member.NewClient()
	for index := range writtenBytes / valueSizeBytes {
		_, err := client.Put(t.Context(), fmt.Sprint(index), generateIncompressibleValue(valueSizeBytes))
		require.NoError(t, err)
	}
	deleted, err := client.Delete(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.Compact(t.Context(), deleted.Header.Revision)
	require.NoError(t, err)
	_, err = client.Defragment(t.Context(), member.ClientURL)
	require.NoError(t, err)
	status, err := client.Status(t.Context(), member.ClientURL)
	require.NoError(t, err)
	require.Less(t, status.DbSize, int64(writtenBytes/2))
}

// The test fills the file system of $LEVEE_TEST_SMALL_DISK, which should have about 2 GiB and no other use.
func TestRecoveryFromFullDisk(t *testing.T) {
	directory := os.Getenv("LEVEE_TEST_SMALL_DISK")
	if directory == "" {
		t.Skip("LEVEE_TEST_SMALL_DISK does not name a directory whose file system may be filled")
	}
	dataDirectory := filepath.Join(directory, "levee-full-disk")
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dataDirectory)) })
	member := membertest.New(t, "m0")
	membertest.StartMembers([]*membertest.Member{member}, "--data-dir", dataDirectory, "--memory-budget=2GiB", "--log-segment-size=64MiB")
	client, value := member.NewClient(), generateIncompressibleValue(256<<10)
	var writers sync.WaitGroup
	var acknowledgedCount atomic.Int64
	for range 16 {
		writers.Go(func() {
			for {
				if _, err := client.Put(t.Context(), "key/"+rand.Text(), value); err != nil {
					assert.ErrorIs(t, err, rpctypes.ErrNoSpace)
					return
				}
				acknowledgedCount.Add(1)
			}
		})
	}
	writers.Wait()
	t.Logf("acknowledged %d MiB", acknowledgedCount.Load()*int64(len(value))>>20)

	// The member must survive its background work, and a restart, on the full disk.
	time.Sleep(2 * mvcc.DefaultCopyDelay)
	member.Stop()
	member.Start()
	member.WaitUntilReady()
	client = member.NewClient()
	deleted, err := client.Delete(t.Context(), "key/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Equal(t, acknowledgedCount.Load(), deleted.Deleted)
	_, err = client.Compact(t.Context(), deleted.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	_, err = client.Defragment(t.Context(), member.ClientURL)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		if _, err = client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}); err == nil {
			_, err = client.Put(t.Context(), "key", value)
		}
		return err == nil
	}, 30*time.Second, time.Second)
}

func TestAutoCompactionWaitsForListOnFollower(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3, "--auto-compaction-retention=2s")
	client := members[0].NewClient()
	status, err := client.Status(t.Context(), members[0].ClientURL)
	require.NoError(t, err)
	if status.Leader == status.Header.MemberId {
		client = members[1].NewClient()
	}
	putKey := func(key string, valueSizeBytes int) int64 {
		response, err := client.Put(t.Context(), key, generateIncompressibleValue(valueSizeBytes))
		require.NoError(t, err)
		return response.Header.Revision
	}
	for index := range 8 {
		putKey(fmt.Sprint("a", index), 64<<10) // A small page does not count as a list.
	}
	revision := putKey("b", 1)
	readPage := func() error {
		_, err := client.Get(t.Context(), "a", clientv3.WithFromKey(), clientv3.WithRev(revision), clientv3.WithLimit(8))
		return err
	}
	// The first page of a list that lasts three retention periods is read repeatedly.
	for startTime := time.Now(); time.Since(startTime) < 6*time.Second; time.Sleep(50 * time.Millisecond) {
		require.NoError(t, readPage())
		putKey("c", 1)
	}
	require.Eventually(t, func() bool {
		_, err := client.Get(t.Context(), "a", clientv3.WithRev(revision))
		return errors.Is(err, rpctypes.ErrCompacted)
	}, time.Minute, 50*time.Millisecond)
}
