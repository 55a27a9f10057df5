package member_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

func TestMetricsWithTheNamesOfEtcdCountOperations(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	client, ctx := m.NewClient(), t.Context()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	<-client.Watch(ctx, "other", clientv3.WithCreatedNotify())
	putValue(t, m, "key", "value")
	requireSuccess(client.Delete(ctx, "key"))
	requireSuccess(client.Compact(ctx, 2))
	grant, err := client.Grant(ctx, 100)
	require.NoError(t, err)
	requireSuccess(client.Revoke(ctx, grant.ID))
	requireSuccess(client.HashKV(ctx, m.ClientURL, 0))
	requireSuccess(client.Defragment(ctx, m.ClientURL))
	fetchPage(t, http.DefaultClient, m.ClientURL+"/health")

	_, page := fetchPage(t, http.DefaultClient, m.ClientURL+"/metrics")
	const putLabels = `{grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}`
	for _, line := range []string{
		"etcd_mvcc_put_total 1", "etcd_mvcc_delete_total 1", "etcd_debugging_mvcc_total_put_size_in_bytes 8",
		"etcd_debugging_mvcc_current_revision 3", "etcd_debugging_mvcc_compact_revision 2",
		"etcd_debugging_mvcc_watcher_total 1", "etcd_debugging_mvcc_watch_stream_total 1", "etcd_debugging_mvcc_events_total 0",
		"etcd_debugging_lease_granted_total 1", "etcd_debugging_lease_revoked_total 1",
		"etcd_debugging_lease_renewed_total 0", "etcd_debugging_server_lease_expired_total 0",
		"etcd_mvcc_hash_rev_duration_seconds_count 1", "etcd_disk_backend_defrag_duration_seconds_count 1", "etcd_disk_defrag_inflight 0",
		"etcd_server_health_success 1", "etcd_server_health_failures 0", `etcd_cluster_version{cluster_version="3.7"} 1`,
		"grpc_server_msg_received_total" + putLabels + " 1", "grpc_server_msg_sent_total" + putLabels + " 1", "promhttp_metric_handler_requests_in_flight 1",
	} {
		require.Contains(t, page, "\n"+line+"\n")
	}
}
