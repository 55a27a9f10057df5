package writes

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/clients/clientstest"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

func TestMain(m *testing.M) { os.Exit(clientstest.RunTests(m)) }

func newTestOptions(t *testing.T) Options {
	return Options{
		Seed: 1, HeartbeatKeyCount: 200, HeartbeatSizeBytes: 100, HeartbeatFraction: 0.8, ObjectCount: 100, ObjectSizeBytes: maxValueSizeBytes, ZipfExponent: 1.1,
		ConnectionCount: 2, MaxCallCount: 8, Duration: 2 * time.Second, CompactionInterval: time.Hour, Progress: t.Output(),
	}
}

func runWithMembers(t *testing.T, options Options) *Report {
	options.Cluster.Command, options.Cluster.ExtraArguments = verifytest.GetServerCommand(t), []string{"--memory-budget=256MiB", "--witness-directory=" + t.TempDir()}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	t.Log(report.FormatTable())
	require.Positive(t, report.WritesPerSecond)
	require.NotContains(t, report.ErrorCounts, http2.ErrCodeFlowControl.String())
	require.Len(t, report.Members, options.Cluster.MemberCount)
	require.Positive(t, report.Members[0].CPUMicroseconds)
	require.Positive(t, report.Members[0].LogBytes)
	return report
}

func TestWritesWithWatchersOverTLS(t *testing.T) {
	options := newTestOptions(t)
	options.Cluster, options.WritesPerSecond, options.WatcherCount, options.PrefixWatcherCount = localcluster.Options{MemberCount: 2, UsesTLS: true}, 500, 20, 2
	require.Positive(t, runWithMembers(t, options).EventCount)
}

func TestClosedLoopWithCompactionAndRestart(t *testing.T) {
	options := newTestOptions(t)
	options.Cluster.MemberCount, options.KillsMember, options.CompactionInterval = 1, true, 1100*time.Millisecond
	report := runWithMembers(t, options)
	require.Positive(t, report.RestartSeconds)
	require.Equal(t, 1, report.CompactionCount)
}

func TestOnlyAnUncertainWriteExplainsAFailedComparison(t *testing.T) {
	options := newTestOptions(t)
	keys := newKeyTable(&options)
	w, key := newWriters(&options, keys, 1, timeInterval{})[0], &keys.states[0]
	key.recordWrite(5, 0)
	value, checksum := keys.values.AppendValue(nil, 1, 0, 100)
	stored := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: key.name, Value: value, ModRevision: 7, Version: 2}}}
	response, err := proto.Marshal(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: stored}}}})
	require.NoError(t, err)

	require.ErrorContains(t, w.endWrite(write{key: key}, response, ""), "has revision 7")
	require.NoError(t, w.endWrite(write{key: key, checksum: checksum}, nil, "14 timeout"))
	require.NoError(t, w.endWrite(write{key: key}, response, ""))
	require.EqualValues(t, 7, key.modRevision)
	require.ErrorContains(t, w.endWrite(write{key: key}, response, ""), "at revision 7 has the response")
}

func TestWatcherRejectsARepeatedEvent(t *testing.T) {
	options := newTestOptions(t)
	keys := newKeyTable(&options)
	value, _ := keys.values.AppendValue(nil, 1, 0, 100)
	event := &clientv3.Event{Kv: &mvccpb.KeyValue{Key: keys.states[0].name, Value: value, ModRevision: 7}}
	responses := make(chan clientv3.WatchResponse, 1)
	responses <- clientv3.WatchResponse{Events: []*clientv3.Event{event, event}}
	close(responses)
	require.ErrorContains(t, (&watcher{keys: keys.states}).receiveEvents(responses, 1, false), "after revision 7")
}
