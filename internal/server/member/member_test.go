package member_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
)

const testTimeout = time.Minute

func fetchPage(t *testing.T, client *http.Client, url string) (statusCode int, body string) {
	t.Helper()
	response, err := client.Get(url)
	require.NoError(t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, string(content)
}

func requireValue(t *testing.T, m *membertest.Member, key, expected string) {
	t.Helper()
	response, err := m.NewClient().Get(t.Context(), key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, expected, string(response.Kvs[0].Value))
}

func putValue(t *testing.T, m *membertest.Member, key, value string) {
	t.Helper()
	_, err := m.NewClient().Put(t.Context(), key, value)
	require.NoError(t, err)
}

func getStatus(t *testing.T, m *membertest.Member) *clientv3.StatusResponse {
	t.Helper()
	response, err := m.NewClient().Status(t.Context(), m.ClientURL)
	require.NoError(t, err)
	return response
}

func TestWritesThroughAnyMemberSurviveARestartOfAll(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	for _, m := range members {
		putValue(t, m, m.Name, m.ClientURL)
	}
	for _, m := range members {
		m.Stop()
	}
	for _, m := range members {
		m.Start()
	}
	for _, reader := range members {
		reader.WaitUntilReady()
		for _, writer := range members {
			requireValue(t, reader, writer.Name, writer.ClientURL)
		}
	}
}

func TestProbesTellALiveMemberFromAReadyOne(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	url := members[0].ClientURL
	for path, expected := range map[string]string{
		"/livez":          "ok\n",
		"/readyz":         "ok\n",
		"/readyz?verbose": "[+]data_corruption ok\n[+]serializable_read ok\n[+]linearizable_read ok\n[+]non_learner ok\nok\n",
		"/health":         `{"health":"true","reason":""}` + "\n",
		"/version":        `{"etcdcluster":"3.7.0","etcdserver":"3.7.4","storage":"3.7.0"}` + "\n",
	} {
		statusCode, body := fetchPage(t, http.DefaultClient, url+path)
		require.Equal(t, http.StatusOK, statusCode, path)
		require.Equal(t, expected, body, path)
	}
	statusCode, _ := fetchPage(t, http.DefaultClient, url+"/debug/pprof/")
	require.Equal(t, http.StatusNotFound, statusCode)

	client := members[0].NewClient()
	health, err := healthpb.NewHealthClient(client.ActiveConnection()).Check(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)
	events := client.Watch(clientv3.WithRequireLeader(t.Context()), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)

	members[1].Stop()
	members[2].Stop()
	response := <-events
	require.ErrorIs(t, response.Err(), rpctypes.ErrNoLeader)
	statusCode, body := fetchPage(t, http.DefaultClient, url+"/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, members[1].Name)
	for path, expected := range map[string]int{
		"/livez": http.StatusOK, "/readyz?exclude=linearizable_read": http.StatusOK, "/health?serializable=true": http.StatusOK,
		"/health": http.StatusServiceUnavailable, "/readyz/linearizable_read": http.StatusServiceUnavailable,
	} {
		statusCode, _ := fetchPage(t, http.DefaultClient, url+path)
		require.Equal(t, expected, statusCode, path)
	}
}

func TestMetricsHaveTheNamesOfTheStandardAlerts(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--metrics=extensive")
	putValue(t, members[0], "key", "value")
	_, body := fetchPage(t, http.DefaultClient, members[0].ClientURL+"/metrics")
	for name := range strings.FieldsSeq(`etcd_server_has_leader etcd_server_leader_changes_seen_total etcd_server_proposals_failed_total
		etcd_server_proposals_committed_total etcd_server_proposals_applied_total etcd_server_proposals_pending etcd_server_quota_backend_bytes
		etcd_mvcc_db_total_size_in_bytes etcd_mvcc_db_total_size_in_use_in_bytes
		etcd_disk_wal_fsync_duration_seconds_bucket etcd_disk_backend_commit_duration_seconds_bucket
		etcd_network_client_grpc_received_bytes_total etcd_network_client_grpc_sent_bytes_total
		etcd_network_peer_received_bytes_total etcd_network_peer_sent_bytes_total etcd_network_peer_sent_failures_total
		etcd_network_peer_round_trip_time_seconds_bucket grpc_server_started_total grpc_server_handled_total grpc_server_handling_seconds_bucket
		etcd_server_version go_goroutines levee_pool_limit_bytes levee_pool_used_bytes levee_pool_waiters levee_pool_refusals_total`) {
		assert.True(t, strings.Contains(body, "\n"+name+" ") || strings.Contains(body, "\n"+name+"{"), "metric %s is missing", name)
	}
}

func TestLearnerServesAndIsPromoted(t *testing.T) {
	t.Parallel()
	// No election by timeout may replace the leader, or stand in for the hand-over.
	const electionTimeoutFlag = "--election-timeout=5000"
	founder := membertest.StartCluster(t, 1, electionTimeoutFlag)[0]
	client := founder.NewClient()
	putValue(t, founder, "key", "before")

	learner := membertest.New(t, "learner")
	added, err := client.MemberAddAsLearner(t.Context(), []string{learner.PeerURL})
	require.NoError(t, err)
	_, err = client.MemberAddAsLearner(t.Context(), []string{learner.PeerURL})
	require.ErrorIs(t, err, rpctypes.ErrPeerURLExist)
	_, err = client.MemberPromote(t.Context(), added.Member.ID)
	require.ErrorIs(t, err, rpctypes.ErrMemberLearnerNotReady)

	learner.Arguments = append(learner.Arguments, electionTimeoutFlag, "--initial-cluster-state=existing",
		"--initial-cluster="+founder.Name+"="+founder.PeerURL+",learner="+learner.PeerURL)
	learner.Start()
	learner.WaitUntilReady()
	require.True(t, getStatus(t, learner).IsLearner)
	events := learner.NewClient().Watch(t.Context(), "key", clientv3.WithRev(3))
	putValue(t, learner, "key", "after")
	requireValue(t, learner, "key", "after")
	require.Equal(t, "after", string((<-events).Events[0].Kv.Value))

	require.Eventually(t, func() bool {
		_, err := client.MemberPromote(t.Context(), added.Member.ID)
		return err == nil
	}, testTimeout, 50*time.Millisecond)
	_, err = client.MoveLeader(t.Context(), added.Member.ID)
	require.NoError(t, err)
	require.Equal(t, added.Member.ID, getStatus(t, founder).Leader)
	listed, err := client.MemberList(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, [][]string{{founder.ClientURL}, {learner.ClientURL}}, [][]string{listed.Members[0].ClientURLs, listed.Members[1].ClientURLs})
	_, err = client.MemberRemove(t.Context(), 12345)
	require.ErrorIs(t, err, rpctypes.ErrMemberNotFound)
}

func TestDataDirectoryIsLocked(t *testing.T) {
	t.Parallel()
	owner := membertest.StartCluster(t, 1)[0]
	settings, err := config.Parse(append(membertest.New(t, "other").Arguments, "--data-dir", owner.DataDirectory)...)
	require.NoError(t, err)
	logger, err := settings.NewLogger()
	require.NoError(t, err)
	_, err = member.Start(settings, logger)
	require.ErrorContains(t, err, "data directory is in use")
}

func TestCorruptDataOfASoleVoterIsLeftInPlace(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	putValue(t, m, "key", "value")
	m.Stop()
	segments, err := filepath.Glob(filepath.Join(m.DataDirectory, "*", "log", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, segment := range segments {
		require.NoError(t, os.WriteFile(segment, []byte(strings.Repeat("garbage", 10_000)), 0o600))
	}
	settings, err := config.Parse(m.Arguments...)
	require.NoError(t, err)
	logger, err := settings.NewLogger()
	require.NoError(t, err)
	require.ErrorContains(t, member.Run(t.Context(), settings, logger), "restore a backup")
	require.FileExists(t, segments[0])
}
