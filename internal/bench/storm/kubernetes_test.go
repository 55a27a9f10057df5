package storm

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/clients"
)

// newSmallKubernetesStorm writes each heartbeat key every 1.5 s. With fewer keys, the repeated conflicts would overload a slow machine.
func newSmallKubernetesStorm(t *testing.T) StormOptions {
	options := newSmallStorms(t, "kubernetes")[0]
	traffic := &options.Traffic
	options.Cluster.UsesTLS, traffic.WritesPerSecond, traffic.HeartbeatKeyCount = false, 48, 60
	traffic.WarmUp, traffic.Retention, traffic.ConsistentReadInterval = 3*time.Second, time.Hour, 250*time.Millisecond
	return options
}

func TestKubernetesStormWritesOnlyByComparison(t *testing.T) {
	var transactionCount, conflictCount atomic.Int64
	report, err := runStormThroughProxy(t, newSmallKubernetesStorm(t).Options, func(message proto.Message) error {
		if response, ok := message.(*pb.TxnResponse); ok {
			if !response.Succeeded {
				conflictCount.Add(1)
			}
			// The writer does not learn the revision of every tenth write, so the next write of that key conflicts.
			if transactionCount.Add(1)%10 == 0 {
				return rpctypes.ErrGRPCTimeout
			}
		}
		return nil
	})
	requireCorrectRun(t, report, err)
	var acknowledgedCount, readCount, consistentReadCount int64
	for _, phase := range report.Phases {
		acknowledgedCount += int64(phase.Writes.AcknowledgedCount)
		readCount += phase.ReadLatency.Count
		consistentReadCount += phase.ConsistentReadLatency.Count
	}
	require.Positive(t, conflictCount.Load())
	require.GreaterOrEqual(t, transactionCount.Load()-conflictCount.Load(), acknowledgedCount)
	require.Positive(t, readCount)
	require.Positive(t, consistentReadCount)
	require.Positive(t, report.Verified.ReadCount)
}

func TestKubernetesStormReportsWrongReadsAndALateWatch(t *testing.T) {
	var isReadAltered, isRevisionAltered, hasWrites atomic.Bool
	// All watches wait for the first caller.
	delayWatches := sync.OnceFunc(func() { time.Sleep(clients.ConsistentReadTimeout + 2*time.Second) })
	options := newSmallKubernetesStorm(t).Options
	report, err := runStormThroughProxy(t, options, func(message proto.Message) error {
		switch response := message.(type) {
		case *pb.WatchResponse:
			if len(response.Events) > 0 {
				hasWrites.Store(true)
			}
			if hasWrites.Load() {
				delayWatches()
			}
		case *pb.RangeResponse:
			if len(response.Kvs) == 1 && isReadAltered.CompareAndSwap(false, true) {
				response.Kvs[0].Version++
			} else if len(response.Kvs) == 0 && hasWrites.Load() && isRevisionAltered.CompareAndSwap(false, true) {
				response.Header.Revision = 2
			}
		}
		return nil
	})
	require.NoError(t, err)
	require.Len(t, report.WrongAnswers, 2)
	wrongAnswers := strings.Join(report.WrongAnswers, "\n")
	require.Regexp(t, "read before a write: .* a wrong key, revision, version or value", wrongAnswers)
	require.Contains(t, wrongAnswers, "is stale")
	require.Contains(t, slices.Collect(maps.Keys(report.ErrorCounts)), "consistent read: the watch is behind after 3s")
}

func TestKubernetesStormHasACacheOfEachResourceForEachServer(t *testing.T) {
	traffic := newFullSizeStorms("kubernetes")[0].Traffic
	require.NoError(t, traffic.Validate())
	readers := traffic.GenerateWatchers()
	for _, controller := range traffic.GenerateControllers() {
		readers = append(readers, controller...)
	}
	readerCountByKeyCount := map[int]int{}
	for _, reader := range readers {
		require.True(t, reader.UsesPreviousValues)
		readerCountByKeyCount[reader.Range.End-reader.Range.First]++
	}
	require.Equal(t, map[int]int{traffic.ObjectCount: 5, 100_000: 5}, readerCountByKeyCount)
}
