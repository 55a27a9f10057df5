package regression

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/tools/localcluster"
)

const watchEvictionsMetric = "levee_watch_evictions_total"

// requireNoStalledWatchStream also fails for a false stall of a stream that is exempt from eviction.
func (f *fixture) requireNoStalledWatchStream() {
	require.Zero(f.t, f.getMetric(watchEvictionsMetric))
	require.Zero(f.t, f.getMetric("levee_watch_stalls_total"))
}

// putWatchedKeys writes keyCount keys under "/k/" concurrently, until ctx ends.
func (f *fixture) putWatchedKeys(ctx context.Context, putsPerSecond rate.Limit, keyCount int, value string) {
	client, limiter := f.newClient(f.address), rate.NewLimiter(putsPerSecond, keyCount)
	var writers sync.WaitGroup
	for index := range keyCount {
		writers.Go(func() {
			for limiter.Wait(ctx) == nil {
				_, _ = client.Put(ctx, fmt.Sprint("/k/", index), value)
			}
		})
	}
	f.t.Cleanup(writers.Wait)
}

// The watchers catch up through slow links and never stop reading. The member is paused for longer than the stall timeout.
func TestMemberPauseEvictsNoWatcher(t *testing.T) {
	eventCount, stallTimeout := chooseSize(800, 6000), chooseSize(3*time.Second, 30*time.Second)
	f := startMember(t, chooseSize(512, 2048), fmt.Sprint("--watch-stall-timeout=", stallTimeout))
	f.putKeys("/k/", eventCount, 3000, 10)
	var watchers sync.WaitGroup
	for range 20 {
		client := f.newClient(f.startProxy(chooseSize[rate.Limit](300_000, 2_000_000)).address)
		watchers.Go(func() {
			receivedCount := 0
			for response := range client.Watch(t.Context(), "/k/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
				assert.NoError(t, response.Err())
				if receivedCount += len(response.Events); receivedCount == eventCount {
					return
				}
			}
		})
		time.Sleep(7 * time.Millisecond)
	}
	for range chooseSize(2, 4) {
		time.Sleep(1060 * time.Millisecond)
		require.NoError(t, f.Pause())
		time.Sleep(stallTimeout + time.Second)
		require.NoError(t, f.Resume())
		time.Sleep(250 * time.Millisecond)
	}
	watchers.Wait()
	f.requireNoStalledWatchStream()
}

// eventDiscardingCodec decodes only responses that are too small to have an event, so that the client is faster than the member.
type eventDiscardingCodec struct{}

func (eventDiscardingCodec) Name() string { return "proto" }

func (eventDiscardingCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if data.Len() > 100 {
		return nil
	}
	return proto.Unmarshal(data.Materialize(), message.(proto.Message))
}

func (eventDiscardingCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(message.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// The member has two threads and no AES instructions, which limits the fan-out. The clients discard responses at once, and have large windows.
func TestCPULimitedMemberEvictsNoWatcher(t *testing.T) {
	requireNoEvictionByCPULimitedMember(t, 16*mebibyte)
}

func TestCPULimitedMemberEvictsNoWatcherWithASmallWindow(t *testing.T) {
	requireNoEvictionByCPULimitedMember(t, 64<<10)
}

func requireNoEvictionByCPULimitedMember(t *testing.T, windowBytes int32) {
	const connectionCount, streamsPerConnection = 20, 20
	f := startCluster(t, localcluster.Options{
		MemberCount: 1, UsesTLS: true, ExtraEnvironment: []string{"GOMAXPROCS=2", "GODEBUG=cpu.aes=off"},
		ExtraArguments: []string{
			"--tls-max-version=TLS1.2", "--cipher-suites=TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384", chooseSize("--watch-stall-timeout=6s", "--watch-stall-timeout=30s"),
		},
	}, 2048)
	ctx, cancel := context.WithTimeout(t.Context(), chooseSize(12*time.Second, 200*time.Second))
	defer cancel()
	var readers sync.WaitGroup
	for range connectionCount {
		client := pb.NewWatchClient(f.newConnection(f.address, grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(256*mebibyte)))
		for range streamsPerConnection {
			stream, err := client.Watch(ctx, grpc.ForceCodecV2(eventDiscardingCodec{}))
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
				CreateRequest: &pb.WatchCreateRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0")},
			}}))
			readers.Go(func() {
				for err == nil {
					_, err = stream.Recv()
				}
			})
		}
	}
	f.putWatchedKeys(ctx, chooseSize[rate.Limit](80, 40), chooseSize(20, 200), strings.Repeat("v", 30_000))
	readers.Wait()
	f.requireNoStalledWatchStream()
}

// A watch needs 6% of a link. Fifty lists use the same connection.
func TestListsOnTheSameConnectionEvictNoWatcher(t *testing.T) {
	f := startMember(t, 2048, chooseSize("--watch-stall-timeout=5s", "--watch-stall-timeout=10s"))
	f.putKeys("/list/", chooseSize(2000, 10_000), 3000, 100)
	client := f.newClient(f.startProxy(chooseSize[rate.Limit](10_000_000, 50_000_000)).address)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(chooseSize(10*time.Second, time.Minute), cancel).Stop()
	var lists sync.WaitGroup
	defer lists.Wait()
	defer cancel()
	for range 50 {
		lists.Go(func() {
			for ctx.Err() == nil {
				stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/list/"), RangeEnd: []byte("/list0")})
				for err == nil {
					_, err = stream.Recv()
				}
			}
		})
	}
	f.putWatchedKeys(ctx, chooseSize[rate.Limit](200, 1000), 20, newRandomValue(3000))
	for response := range client.Watch(ctx, "/k/", clientv3.WithPrefix()) {
		if ctx.Err() == nil {
			require.NoError(t, response.Err())
		}
	}
	f.requireNoStalledWatchStream()
}

// The watcher never stops reading, but its link carries a third of its events. It continues until its next event is compacted.
func TestWatcherOnASlowLinkIsCanceledWithItsLastRevision(t *testing.T) {
	f := startMember(t, 128, "--auto-compaction-mode=periodic", "--auto-compaction-retention=1s")
	ctx, cancel := context.WithTimeout(t.Context(), chooseSize(2*time.Minute, 5*time.Minute))
	defer cancel()
	stream, err := pb.NewWatchClient(f.newConnection(f.startProxy(300_000).address)).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0"), StartRevision: 2},
	}}))
	f.putWatchedKeys(ctx, 100, 20, newRandomValue(9000))
	receivedRevision := int64(1)
	var response *pb.WatchResponse
	for !response.GetCanceled() {
		response, err = stream.Recv()
		require.NoError(t, err)
		for _, event := range response.Events {
			receivedRevision++
			require.Equal(t, receivedRevision, event.Kv.ModRevision)
		}
	}
	require.Greater(t, response.CompactRevision, receivedRevision+1)
	require.Regexp(t, fmt.Sprintf("last_delivered_revision=%d$", receivedRevision), response.CancelReason)
}
