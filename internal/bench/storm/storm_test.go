package storm

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/internal/bench/clients/clientstest"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

func TestMain(m *testing.M) { os.Exit(clientstest.RunTests(m)) }

func newTestOptions(t *testing.T) Options {
	t.Parallel()
	traffic := workload.NewDefaultTraffic(1)
	traffic.ObjectCount, traffic.WritesPerSecond, traffic.WatcherCount, traffic.ControllerCount = 2000, 200, 30, 6
	traffic.HeartbeatFraction, traffic.ChurnFraction = 0.3, 0.3
	traffic.WarmUp, traffic.Retention, traffic.CompactionInterval = time.Second, 10*time.Second, 500*time.Millisecond
	return Options{
		Traffic: traffic,
		Cluster: localcluster.Options{
			Command: verifytest.GetServerCommand(t), MemberCount: 3, MemoryLimitBytes: 256 << 20,
			ExtraArguments: []string{"--memory-budget=256MiB", "--witness-directory=" + t.TempDir()},
		},
		ClientCommand: clientstest.GetClientCommand(t),
		Timeout:       verifytest.Timeout, DrainTimeout: verifytest.Timeout, Progress: t.Output(),
	}
}

// requireCorrectRun ignores the limits that depend on the machine's speed.
func requireCorrectRun(t *testing.T, report *Report, err error) {
	t.Helper()
	require.NoError(t, err)
	t.Log(report.FormatTable())
	require.Empty(t, report.WrongAnswers)
	for _, reason := range report.InvalidReasons {
		require.Regexp(t, "p99 is|writes failed|leader changes|compaction ended|renewals were acknowledged", reason)
	}
	require.GreaterOrEqual(t, report.Verified.ListCount, report.Traffic.ControllerCount+report.Traffic.GetKeyspace().GetPrefixCount())
	require.GreaterOrEqual(t, report.Verified.WatchCount, report.Traffic.ControllerCount+report.Traffic.WatcherCount)
	require.Positive(t, report.Verified.EventCount)
}

func TestStorm(t *testing.T) {
	for name, configure := range map[string]func(*StormOptions){
		"default": func(*StormOptions) {},
		"TLS":     func(options *StormOptions) { options.Cluster.UsesTLS = true },
		"untidy and paginated": func(options *StormOptions) {
			traffic := &options.Traffic
			traffic.PageSize, traffic.MinRangeFraction, traffic.ArrivalSpread, traffic.ControllersUsePreviousValues = 70, 0.1, time.Second, true
			traffic.SlowControllerFraction, traffic.SlowControllerBytesPerSecond = 0.5, 2_000_000
		},
		"repeated on seven prefixes": func(options *StormOptions) {
			options.RepeatCount, options.RepeatPause, options.Traffic.ObjectPrefixCount = 2, time.Second, 7
		},
		"leader killed": func(options *StormOptions) {
			options.Fault, options.FaultDuration, options.UsesStandardDecoder = FaultKillLeader, time.Second, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := StormOptions{Options: newTestOptions(t), Fault: FaultNone}
			configure(&options)
			report, err := RunStorm(t.Context(), options)
			requireCorrectRun(t, report, err)
			require.LessOrEqual(t, *report.Storm.ListsSeconds, *report.Storm.Seconds)
			require.Len(t, report.Repeats, options.RepeatCount)
			require.Len(t, report.Phases, 2+2*options.RepeatCount)
			require.GreaterOrEqual(t, report.Verified.ListCount, (1+options.RepeatCount)*options.Traffic.ControllerCount+options.Traffic.ObjectPrefixCount)
			if options.Fault == FaultKillLeader {
				require.Positive(t, report.LeaderChangeCount)
			}
		})
	}
}

func TestCatchUp(t *testing.T) {
	for _, scenario := range []Scenario{ScenarioPause, ScenarioJoin} {
		t.Run(string(scenario), func(t *testing.T) {
			report, err := RunCatchUp(t.Context(), CatchUpOptions{
				Options: newTestOptions(t), Scenario: scenario, Duration: 2 * time.Second, DiskFraction: 0.1, Interruption: InterruptionNone,
			})
			requireCorrectRun(t, report, err)
			require.NotNil(t, report.CatchUp.Seconds)
			if scenario == ScenarioPause {
				require.Equal(t, new(0), report.CatchUp.SnapshotCount)
			}
		})
	}
}

// startAlteringProxy forwards gRPC calls to endpoint, and returns its own URL.
// alter may change a list chunk, or a Range, watch, keep-alive or Txn response, or replace
// it with an error.
func startAlteringProxy(t *testing.T, endpoint string, alter func(proto.Message) error) string {
	connection, err := grpc.NewClient(strings.TrimPrefix(endpoint, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	responseTypes := map[string]proto.Message{
		pb.KV_RangeStream_FullMethodName:       &pb.RangeStreamResponse{},
		pb.KV_Range_FullMethodName:             &pb.RangeResponse{},
		pb.KV_Txn_FullMethodName:               &pb.TxnResponse{},
		pb.Lease_LeaseKeepAlive_FullMethodName: &pb.LeaseKeepAliveResponse{},
		pb.Watch_Watch_FullMethodName:          &pb.WatchResponse{},
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, downstream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(downstream)
		upstream, err := connection.NewStream(downstream.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			// An empty message keeps every field as an unknown one.
			for request := (&emptypb.Empty{}); downstream.RecvMsg(request) == nil && upstream.SendMsg(request) == nil; {
			}
			_ = upstream.CloseSend()
		}()
		for err == nil {
			response := proto.Clone(cmp.Or[proto.Message](responseTypes[method], &emptypb.Empty{}))
			if err = upstream.RecvMsg(response); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				if err = alter(response); err == nil {
					err = downstream.SendMsg(response)
				}
			}
		}
		return err
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, connection.Close())
	})
	return "http://" + listener.Addr().String()
}

func runStormThroughProxy(t *testing.T, options Options, alter func(proto.Message) error) (*Report, error) {
	options.Cluster.MemberCount = 1
	cluster, err := localcluster.Start(verifytest.NewContext(t), options.Cluster)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	options.Endpoints = []string{startAlteringProxy(t, cluster.GetEndpoints()[0], alter)}
	return RunStorm(t.Context(), StormOptions{Options: options, Fault: FaultNone})
}

func TestStormReportsOneWrongListAndOneLostEvent(t *testing.T) {
	var isListAltered, isEventDropped atomic.Bool
	options := newTestOptions(t)
	// A list that ends as compacted is discarded, together with its altered chunk.
	options.Traffic.Retention = time.Hour
	report, err := runStormThroughProxy(t, options, func(message proto.Message) error {
		if chunk, ok := message.(*pb.RangeStreamResponse); ok && isListAltered.CompareAndSwap(false, true) {
			chunk.RangeResponse.Kvs[0].Version++
		}
		if response, ok := message.(*pb.WatchResponse); ok && len(response.Events) > 0 && isEventDropped.CompareAndSwap(false, true) {
			response.Events, response.Header.Revision = response.Events[1:], response.Events[0].Kv.ModRevision
		}
		return nil
	})
	require.NoError(t, err)
	require.False(t, report.IsValid)
	require.Len(t, report.WrongAnswers, 2)
	require.Contains(t, report.WrongAnswers[0], "a wrong key, revision, version or value")
	require.Contains(t, report.WrongAnswers[1], "events, expected")
}

func TestStormEndsAtACorruptList(t *testing.T) {
	report, err := runStormThroughProxy(t, newTestOptions(t), func(message proto.Message) error {
		if chunk, ok := message.(*pb.RangeStreamResponse); ok {
			chunk.RangeResponse.Kvs[0].Value[10] ^= 1
		}
		return nil
	})
	require.NoError(t, err)
	require.False(t, report.IsValid)
	require.Nil(t, report.Storm.Seconds)
	require.Contains(t, report.WrongAnswers[0], "does not match its checksum")
	require.Contains(t, strings.Join(report.WrongAnswers, "\n"), "list reader")
}

func TestStormVerifiesAnswersAfterWritesWithUnknownOutcomes(t *testing.T) {
	var transactionCount atomic.Int64
	report, err := runStormThroughProxy(t, newTestOptions(t), func(message proto.Message) error {
		if _, ok := message.(*pb.TxnResponse); ok && transactionCount.Add(1)%5 == 0 {
			return rpctypes.ErrGRPCTimeout
		}
		return nil
	})
	requireCorrectRun(t, report, err)
	require.False(t, report.IsValid)
	require.Positive(t, report.Phases[0].Writes.FailedCount)
}

func TestStormReportsAnExpiredLeaseAndACompactedWatcher(t *testing.T) {
	options := newTestOptions(t)
	options.Traffic.UsesStockWatchers, options.Traffic.WatcherLeaseTTL = true, 10*time.Minute
	var isLeaseExpired, isWatchCompacted atomic.Bool
	report, err := runStormThroughProxy(t, options, func(message proto.Message) error {
		if response, ok := message.(*pb.LeaseKeepAliveResponse); ok && isLeaseExpired.CompareAndSwap(false, true) {
			response.TTL = 0
		}
		if response, ok := message.(*pb.WatchResponse); ok && len(response.Events) > 0 && response.Events[0].PrevKv != nil && isWatchCompacted.CompareAndSwap(false, true) {
			response.Events, response.Canceled, response.CompactRevision = nil, true, 1
		}
		return nil
	})
	require.NoError(t, err)
	require.Subset(t, report.InvalidReasons, []string{"1 renewed leases expired", "compaction ended 1 watches of long-lived watchers"})
}
