package storm

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// runJoinedStorm runs 7 controllers in 3 joined processes against a learner, and the watchers and the heartbeats in 2 each. A non-nil alter sees
// the learner's responses. Without one, the cluster uses TLS.
func runJoinedStorm(t *testing.T, alter func(proto.Message) error) (*Report, error) {
	options := StormOptions{Options: newTestOptions(t), Fault: FaultNone, RemoteProcessCount: 3, RemoteWatcherProcessCount: 2, RemoteHeartbeatProcessCount: 2}
	options.Cluster.MemberCount, options.Traffic.ControllerCount, options.Traffic.ReadProbeInterval = 1, 7, 10*time.Millisecond
	options.Cluster.UsesTLS = alter == nil
	ctx := verifytest.NewContext(t)
	cluster, err := localcluster.Start(ctx, options.Cluster)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	options.Endpoints, options.Certificate = cluster.GetEndpoints(), cluster.GetCertificate()
	learner, err := cluster.AddMember(ctx, true)
	require.NoError(t, err)
	require.NoError(t, learner.WaitUntilReady(ctx))
	options.ControllerEndpoints = []string{learner.ClientURL}
	if alter != nil {
		// A list that ends as compacted is discarded, together with its altered chunk.
		options.Traffic.Retention = time.Hour
		options.ControllerEndpoints = []string{startAlteringProxy(t, learner.ClientURL, alter)}
	}

	options.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var processes errgroup.Group
	for _, role := range append(slices.Repeat([]clients.Role{clients.RoleControllers, clients.RoleWatchers, clients.RoleHeartbeats}, 2), clients.RoleControllers) {
		processes.Go(func() error {
			return clients.JoinRun(ctx, options.Listener.Addr().String(), clients.JoinOptions{SharesProcess: true, Role: role, ConnectTimeout: verifytest.Timeout, Certificate: options.Certificate})
		})
	}
	report, err := RunStorm(ctx, options)
	require.NoError(t, processes.Wait())
	return report, err
}

func TestStormWithJoinedProcessesAndALearner(t *testing.T) {
	report, err := runJoinedStorm(t, nil)
	requireCorrectRun(t, report, err)
	require.Equal(t, 7, report.Storm.ListedCount)
	require.Equal(t, 7+report.Traffic.GetKeyspace().GetPrefixCount()+report.RelistCount, report.Verified.ListCount)
	require.Positive(t, report.Verified.ReadCount)
	require.Positive(t, report.GetWarmUpPhase().WatchLag.Count)
	// The processes together send each write of the schedule once.
	warmUp, scheduledCount := report.GetWarmUpPhase(), 0
	for offset := range report.Traffic.GenerateWrites() {
		if offset.Seconds() >= warmUp.Seconds {
			break
		}
		scheduledCount++
	}
	require.Equal(t, scheduledCount, warmUp.Writes.OfferedCount)
	require.Len(t, report.MemoryPeaks, 2)
	for _, peak := range report.MemoryPeaks {
		require.Positive(t, peak.TotalBytes)
	}
}

func TestStormReportsAWrongListOfAJoinedProcess(t *testing.T) {
	var isAltered atomic.Bool
	report, err := runJoinedStorm(t, func(message proto.Message) error {
		if chunk, ok := message.(*pb.RangeStreamResponse); ok && isAltered.CompareAndSwap(false, true) {
			chunk.RangeResponse.Kvs[0].Version++
		}
		return nil
	})
	require.NoError(t, err)
	require.False(t, report.IsValid)
	require.Len(t, report.WrongAnswers, 1)
	require.Regexp(t, "^controller .* a wrong key, revision, version or value", report.WrongAnswers[0])
}

func TestStormReportsAStaleReadProbe(t *testing.T) {
	var isAltered atomic.Bool
	report, err := runJoinedStorm(t, func(message proto.Message) error {
		if response, ok := message.(*pb.RangeResponse); ok && isAltered.CompareAndSwap(false, true) {
			response.Header.Revision = 1
		}
		return nil
	})
	require.NoError(t, err)
	require.False(t, report.IsValid)
	require.Regexp(t, "^read probe .* is stale", report.WrongAnswers[0])
}
