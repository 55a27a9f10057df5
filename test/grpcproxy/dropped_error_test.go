package grpcproxy

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
)

// requirePutEvent writes "key", and requires that responses delivers its event.
func requirePutEvent(t *testing.T, member *membertest.Member, responses clientv3.WatchChan) {
	_, err := member.NewClient().Put(t.Context(), "key", "")
	require.NoError(t, err)
	select {
	case response := <-responses:
		require.Len(t, response.Events, 1, "the watch ended with %v", response.Err())
	case <-time.After(2 * testTimeout):
		require.FailNow(t, "the watch got neither an event nor an error")
	}
}

// startMemberProcess runs a member without the race detector, under which gigabytes of writes take too long.
func startMemberProcess(t *testing.T) *membertest.Member {
	member := membertest.New(t, "m0")
	process := exec.CommandContext(t.Context(), membertest.BuildBinary(t), append([]string{"serve"}, member.Arguments...)...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	member.WaitUntilReady()
	return member
}

// The proxy would drop the status of an eviction, and no watch gets fragments that it has not requested. So the member cancels only that watch, as compacted.
func TestOversizedRevisionDoesNotSilenceAProxy(t *testing.T) {
	t.Parallel()
	// The proxy adds prev_kv, so the revision of the deletion holds all values. They compress to a few MiB on disk.
	const valueSizeBytes = 1 << 20
	const valueCount = math.MaxInt32/valueSizeBytes + 1
	members := []*membertest.Member{startMemberProcess(t)}
	writer, value := members[0].NewClient(), string(make([]byte, valueSizeBytes))
	puts, ctx := errgroup.WithContext(t.Context())
	puts.SetLimit(8)
	for index := range valueCount {
		puts.Go(func() error {
			_, err := writer.Put(ctx, fmt.Sprint("large/", index), value)
			return err
		})
	}
	require.NoError(t, puts.Wait())
	_, client := startProxy(t, members)
	deletions := client.Watch(t.Context(), "large/", clientv3.WithPrefix())
	responses := client.Watch(t.Context(), "key")

	deleted, err := writer.Delete(t.Context(), "large/", clientv3.WithPrefix())
	require.NoError(t, err)
	// A stream that is not shared is evicted instead.
	writer.Watch(t.Context(), "large/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
	waitForMetric(t, members, `levee_watch_evictions_total{reason="oversized_revision"}`, 1)
	requirePutEvent(t, members[0], responses)
	require.Equal(t, deleted.Header.Revision+1, (<-deletions).CompactRevision)

	// This stream has the metadata of clientv3, but does not reassemble fragments.
	stream, err := pb.NewWatchClient(writer.ActiveConnection()).Watch(t.Context())
	require.NoError(t, err)
	for _, request := range []*pb.WatchCreateRequest{
		{Key: []byte("key")}, {Key: []byte("large/"), RangeEnd: []byte("large0"), PrevKv: true, StartRevision: deleted.Header.Revision},
	} {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	canceled, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, canceled.Canceled && canceled.WatchId == 1 && len(canceled.Events) == 0, "fragment=%t", canceled.Fragment)
	require.Contains(t, canceled.CancelReason, fmt.Sprint("fragment=true; last_delivered_revision=", deleted.Header.Revision-1))
	_, err = writer.Put(t.Context(), "key", "")
	require.NoError(t, err)
	next, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, next.Events, 1)
}

// createWatchesUntilBlocked creates watches of "key" with a range end of 1 MiB until one waits for memory.
// It cancels the others, and returns a channel with the first response of that one.
func createWatchesUntilBlocked(t *testing.T, member *membertest.Member, client *clientv3.Client) clientv3.WatchChan {
	for index, deadline := 0, time.Now().Add(2*testTimeout); ; index++ {
		ctx, cancel := context.WithCancel(t.Context())
		created, firstResponse := make(chan struct{}), make(chan clientv3.WatchResponse, 1)
		t.Cleanup(cancel)
		go func() {
			// The range ends differ, because the proxy merges watches of the same range. Watch returns once it is created.
			responses := client.Watch(ctx, "key", clientv3.WithRange(fmt.Sprint(strings.Repeat("z", 1<<20), index)), clientv3.WithRev(1))
			close(created)
			firstResponse <- <-responses
		}()
		for isCreated := false; !isCreated; {
			select {
			case <-created:
				isCreated = true
				defer cancel()
			case <-time.After(200 * time.Millisecond):
				if getMetric(t, member, `levee_pool_waiters{pool="watchers"}`) > 0 {
					time.Sleep(budget.QueueTimeout + time.Second)
					return firstResponse
				}
			}
			require.True(t, time.Now().Before(deadline), "the member has delayed none of %d watches", index+1)
		}
	}
}

// The watch waits beyond budget.QueueTimeout, because the proxy would drop a refusal.
func TestWatchWithLargeKeysWaitsForMemoryBehindAProxy(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1, "--memory-budget=128MiB")
	_, client := startProxy(t, members)
	requirePutEvent(t, members[0], createWatchesUntilBlocked(t, members[0], client))
}
