package regression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	loadedEventsMetric = "levee_watch_loaded_events_total"
	loadedValuesMetric = "levee_watch_loaded_values_total"
	historyPrefixCount = 4
)

// formatHistoryKey repeats one key, so that the log keeps its segments, as it does under real writes.
func formatHistoryKey(index int) string {
	if index%100 == 0 {
		index = 0
	}
	return fmt.Sprintf("/history/%d/%08d", index%historyPrefixCount, index)
}

// startMemberWithHistory writes revisionCount revisions. The tests that use it are measurements, which only -full-size runs.
func startMemberWithHistory(t *testing.T, revisionCount, valueBytes int) *fixture {
	if !*isFullSize {
		t.Skip("-full-size is not set")
	}
	f := startMember(t, 2048)
	client, value := f.newClient(f.address), strings.Repeat(newRandomValue(valueBytes/3), 3)
	var writers errgroup.Group
	writers.SetLimit(1000)
	for index := range revisionCount {
		writers.Go(func() error {
			_, err := client.Put(t.Context(), formatHistoryKey(index), value)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	time.Sleep(6 * time.Second) // Events of the last 5 s are not catch-up.
	return f
}

func (f *fixture) getMemberCPUTime() time.Duration {
	usage, err := f.GetUsage()
	require.NoError(f.t, err)
	return usage.CPUTime
}

// catchUp returns once the watch is current, which the answer to a progress request shows.
func catchUp(ctx context.Context, connection *grpc.ClientConn, request *pb.WatchCreateRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(connection).Watch(ctx, grpc.ForceCodecV2(eventDiscardingCodec{}))
	if err != nil {
		return err
	}
	// Recv reports any error of Send.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	for {
		if response, err := stream.Recv(); err != nil || response.WatchId == -1 {
			return err
		}
	}
}

// Fifty watches of the newest key start each second, at random revisions.
func TestArrivingWatchesStarveNoCatchUp(t *testing.T) {
	const revisionCount, watchCount, arrivalInterval = 1_000_000, 1000, 20 * time.Millisecond
	f := startMemberWithHistory(t, revisionCount, 300)
	client, random := f.newClient(f.address), rand.New(rand.NewPCG(1, 1))
	measureCatchUp := func(streamIndex int, startRevision int64) time.Duration {
		// clientv3 has one stream for each distinct metadata.
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "stream", fmt.Sprint(streamIndex)))
		defer cancel()
		startTime := time.Now()
		assert.Len(t, (<-client.Watch(ctx, formatHistoryKey(revisionCount-1), clientv3.WithRev(startRevision))).Events, 1)
		return time.Since(startTime)
	}
	t.Logf("alone: %s", measureCatchUp(0, 1))

	for _, streamCount := range []int{1, watchCount} {
		durations, initialCPUTime, initialCount := make([]time.Duration, watchCount), f.getMemberCPUTime(), f.getMetric(loadedEventsMetric)
		var watches sync.WaitGroup
		for index := range durations {
			startRevision := 1 + random.Int64N(revisionCount*9/10)
			watches.Go(func() { durations[index] = measureCatchUp(index%streamCount, startRevision) })
			time.Sleep(arrivalInterval)
		}
		watches.Wait()
		slices.Sort(durations)
		t.Logf("%4d streams: median %s, slowest %s, %.0f scans of the index, %s of the member's CPU time", streamCount, durations[watchCount/2],
			durations[watchCount-1], (f.getMetric(loadedEventsMetric)-initialCount)/revisionCount, f.getMemberCPUTime()-initialCPUTime)
		assert.Less(t, durations[watchCount-1], watchCount*arrivalInterval/2, "a watch waited for the arrivals to end")
	}
}

// A constant number of prefix watches catch up, each from a random revision.
func TestCatchUpSharesItsReadsAtEveryConcurrency(t *testing.T) {
	const revisionCount, connectionCount, duration = 400_000, 10, 6 * time.Second
	f := startMemberWithHistory(t, revisionCount, 3000)
	var connections []*grpc.ClientConn
	for range connectionCount {
		connections = append(connections, f.newConnection(f.address, grpc.WithStaticStreamWindowSize(mebibyte), grpc.WithStaticConnWindowSize(16*mebibyte)))
	}
	readCounters := func() []float64 {
		return []float64{f.getMetric("levee_watch_sent_bytes_total") / 1e9, f.getMetric("levee_watch_sent_events_total"), f.getMetric(loadedValuesMetric), f.getMemberCPUTime().Seconds()}
	}
	for _, watchCount := range []int{1, 10, 60, 300, 1000, 3000} {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		before := readCounters()
		var watches sync.WaitGroup
		var currentCount atomic.Int64
		for index := range watchCount {
			random, prefix := rand.New(rand.NewPCG(1, uint64(index))), fmt.Sprint("/history/", index%historyPrefixCount)
			watches.Go(func() {
				for catchUp(ctx, connections[index%connectionCount], &pb.WatchCreateRequest{
					Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), StartRevision: 1 + random.Int64N(revisionCount),
				}) == nil {
					currentCount.Add(1)
				}
			})
		}
		watches.Wait()
		cancel()
		after := readCounters()
		gigabytes, readsPerEvent := after[0]-before[0], (after[2]-before[2])/(after[1]-before[1])
		t.Logf("%4d watches: %.2f GB/s, %.2f CPU s/GB, %.2f values read for each event sent, %d became current",
			watchCount, gigabytes/duration.Seconds(), (after[3]-before[3])/gigabytes, readsPerEvent, currentCount.Load())
		assert.Less(t, readsPerEvent, 1.1, "watchCount=%d", watchCount)
	}
	f.logListCost(connections, duration)
}

// logListCost measures 60 lists of the same prefixes, for comparison.
func (f *fixture) logListCost(connections []*grpc.ClientConn, duration time.Duration) {
	const sentMetric = "etcd_network_client_grpc_sent_bytes_total"
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	initialBytes, initialCPUTime := f.getMetric(sentMetric), f.getMemberCPUTime()
	var lists sync.WaitGroup
	for index := range 60 {
		client, prefix := pb.NewKVClient(connections[index%len(connections)]), fmt.Sprint("/history/", index%historyPrefixCount)
		lists.Go(func() {
			for ctx.Err() == nil {
				stream, err := client.RangeStream(ctx, &pb.RangeRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0")}, grpc.ForceCodecV2(eventDiscardingCodec{}))
				for err == nil {
					_, err = stream.Recv()
				}
			}
		})
	}
	lists.Wait()
	gigabytes := (f.getMetric(sentMetric) - initialBytes) / 1e9
	f.t.Logf("  60 lists:   %.2f GB/s, %.2f CPU s/GB", gigabytes/duration.Seconds(), (f.getMemberCPUTime()-initialCPUTime).Seconds()/gigabytes)
}
