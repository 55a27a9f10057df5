package storm

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestFleetControllersListOneTerabyte(t *testing.T) {
	fleet := newFullSizeStorms("fleet")[0]
	require.NoError(t, fleet.validate())
	var totalBytes, packageClientCount int
	for _, controller := range fleet.Traffic.GenerateControllers() {
		keyRange, objectSizeBytes := controller[0].Range, 1888
		if keyRange.First < 1_000_000 {
			objectSizeBytes = 15_000
		}
		sizeBytes := (keyRange.End - keyRange.First) * objectSizeBytes
		require.InDelta(t, 775e6, sizeBytes, 725.1e6)
		if totalBytes += sizeBytes; controller[0].UsesPackageClient {
			packageClientCount++
		}
	}
	require.InEpsilon(t, 1e12, totalBytes, 0.001)
	require.Equal(t, 1500, packageClientCount)
	require.Equal(t, 10_000.0, fleet.Traffic.GetRenewalsPerSecond())
}

func TestFleetStormWithTheLeaderKilled(t *testing.T) {
	options := newSmallStorms(t, "fleet-leader-kill")[0]
	options.Traffic.ObjectCount, options.Traffic.LeaseCount, options.Traffic.WatcherCount = 2000, 500, 40
	options.Traffic.Retention = time.Hour
	report, err := RunStorm(t.Context(), options)
	requireCorrectRun(t, report, err)
	require.Positive(t, report.LeaderChangeCount)
	require.Len(t, report.MemoryPeaks, options.Cluster.MemberCount+1)
	require.Positive(t, report.GetWarmUpPhase().RenewalLatency.Count)
}

// A storm ends at the first wrong renewal, possibly before any list is complete, so a wrong list needs a run of its own.
func TestStormReportsWrongRenewals(t *testing.T) {
	options := newTestOptions(t)
	options.Traffic.LeaseCount = options.Traffic.ObjectCount
	var renewalCount atomic.Int64
	report, err := runStormThroughProxy(t, options, func(message proto.Message) error {
		if response, ok := message.(*pb.LeaseKeepAliveResponse); ok {
			// The first response reports an expiry, and the second a wrong TTL.
			if count := renewalCount.Add(1); count <= 2 {
				response.TTL = count - 1
			}
		}
		return nil
	})
	require.NoError(t, err)
	require.Contains(t, report.InvalidReasons, "1 renewed leases expired")
	require.Len(t, report.WrongAnswers, 1)
	require.Contains(t, report.WrongAnswers[0], "has TTL 1, expected 300")
}

func TestStormReportsAListWithAWrongLease(t *testing.T) {
	options := newTestOptions(t)
	// A list that ends as compacted is discarded, together with its altered chunk.
	options.Traffic.LeaseCount, options.Traffic.Retention = options.Traffic.ObjectCount, time.Hour
	var isListAltered atomic.Bool
	report, err := runStormThroughProxy(t, options, func(message proto.Message) error {
		if chunk, ok := message.(*pb.RangeStreamResponse); ok && isListAltered.CompareAndSwap(false, true) {
			chunk.RangeResponse.Kvs[0].Lease = 0
		}
		return nil
	})
	require.NoError(t, err)
	require.Len(t, report.WrongAnswers, 1)
	require.Contains(t, report.WrongAnswers[0], "a wrong key, revision, version or value")
}
