package storm

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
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

func TestStormReportsWrongLeaseAnswers(t *testing.T) {
	options := StormOptions{Options: newTestOptions(t), Fault: FaultNone}
	options.Cluster.MemberCount, options.Traffic.LeaseCount = 1, options.Traffic.ObjectCount
	cluster, err := localcluster.Start(verifytest.NewContext(t), options.Cluster)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	var renewalCount, chunkCount atomic.Int64
	options.Endpoints = []string{startAlteringProxy(t, cluster.GetEndpoints()[0], func(message proto.Message) error {
		if response, ok := message.(*pb.LeaseKeepAliveResponse); ok {
			// The first response reports an expiry, and the second a wrong TTL.
			if count := renewalCount.Add(1); count <= 2 {
				response.TTL = count - 1
			}
		}
		if chunk, ok := message.(*pb.RangeStreamResponse); ok && chunkCount.Add(1) == 1 {
			chunk.RangeResponse.Kvs[0].Lease = 0
		}
		return nil
	})}
	report, err := RunStorm(t.Context(), options)
	require.NoError(t, err)
	require.Contains(t, report.InvalidReasons, "1 renewed leases expired")
	require.Len(t, report.WrongAnswers, 2)
	require.Contains(t, report.WrongAnswers[0], "has TTL 1, expected 300")
	require.Contains(t, report.WrongAnswers[1], "a wrong key, revision, version or value")
}
