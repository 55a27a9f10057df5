package divergence_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/replication/divergence"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
)

// requireSuspended repeats its calls, because the start of a dispute closes connections. No read may succeed.
func requireSuspended(t *testing.T, m *membertest.Member) {
	connection, err := grpc.NewClient(strings.TrimPrefix(m.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	maintenance, expected := pb.NewMaintenanceClient(connection), divergence.ErrDisputed.Error()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := pb.NewKVClient(connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("lost"), Serializable: true})
		assert.Error(t, err, m.Name)
		require.ErrorContains(attempt, err, expected)
		status, err := maintenance.Status(t.Context(), &pb.StatusRequest{})
		require.NoError(attempt, err)
		require.Contains(attempt, fmt.Sprint(status.Errors), expected)
		for _, allowsStale := range []bool{false, true} {
			backup, err := maintenance.Snapshot(metadata.AppendToOutgoingContext(t.Context(), api.AllowStaleBackupKey, fmt.Sprint(allowsStale)), &pb.SnapshotRequest{})
			require.NoError(attempt, err)
			_, err = backup.Recv()
			require.Equal(attempt, allowsStale, err == nil, err)
		}
	}, timeout, 20*time.Millisecond)
}

func TestDivergedLeaderAndItsSnapshotDoNotOutvoteAHealthyVoter(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3, "--log-segment-size", "1MiB", "--log-retention-limit", "1MiB", "--value-copy-delay", "100ms")
	diverged, healthy, lagging := members[0], members[1], members[2]
	lagging.Stop()
	diverged.WaitUntilReady()
	client, value, keyCount := diverged.NewClient(), make([]byte, 64<<10), 0
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	require.Eventually(t, func() bool {
		keyCount++
		_, _ = client.Put(t.Context(), fmt.Sprint("bulk", keyCount), string(value)) // Only the size of the log matters.
		families, err := exposition.FetchFamilies(t.Context(), http.DefaultClient, diverged.ClientURL)
		return err == nil && families.SumSeries("levee_log_written_bytes_total") > families.SumSeries("levee_log_size_bytes")+4<<20
	}, timeout, 20*time.Millisecond, "no log segment was deleted")
	injectDivergence(t, diverged)
	healthy.Stop()
	diverged.Start()
	lagging.Start()
	waitForMetric(t, lagging, "levee_snapshots_installed_total", 1)
	lagging.WaitUntilReady()
	watch, err := pb.NewWatchClient(lagging.NewClient().ActiveConnection()).Watch(t.Context())
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("lost")}}}))
	_, err = watch.Recv()
	require.NoError(t, err)

	healthy.Start()
	for _, m := range members {
		waitForMetric(t, m, "levee_state_hash_disputed", 1)
		requireSuspended(t, m)
	}
	_, err = watch.Recv()
	require.Error(t, err, "a watch outlasts the start of the dispute")
	for _, m := range members {
		m.Stop()
	}
	diverged.Start()
	lagging.Start()
	requireSuspended(t, diverged)
}
