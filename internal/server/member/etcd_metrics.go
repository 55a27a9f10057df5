package member

import (
	"runtime"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/write/apply"
)

// etcdMetricNames holds etcd's name of each metric that has two.
var etcdMetricNames = map[string]string{
	"levee_lease_expired_total":     "etcd_debugging_server_lease_expired_total",
	"levee_lease_renewed_total":     "etcd_debugging_lease_renewed_total",
	"levee_log_written_bytes_total": "etcd_disk_wal_write_bytes_total",
	"levee_mvcc_compacted_revision": "etcd_debugging_mvcc_compact_revision",
	"levee_mvcc_current_revision":   "etcd_debugging_mvcc_current_revision",
	"levee_watch_sent_events_total": "etcd_debugging_mvcc_events_total",
	"levee_watch_streams":           "etcd_debugging_mvcc_watch_stream_total",
	"levee_watch_watchers":          "etcd_debugging_mvcc_watcher_total",
	"process_max_fds":               "os_fd_limit",
	"process_open_fds":              "os_fd_used",
}

// gatherMetrics returns the registered metrics, and their copies under etcdMetricNames.
func (m *Member) gatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := m.registry.Gather()
	for _, family := range families {
		if name, hasTwoNames := etcdMetricNames[family.GetName()]; hasTwoNames {
			families = append(families, &dto.MetricFamily{Name: &name, Help: family.Help, Type: family.Type, Metric: family.Metric})
		}
	}
	return families, err
}

func (m *Member) registerVersionMetrics() {
	for name, labels := range map[string]prometheus.Labels{
		"etcd_server_version":    {"server_version": version.EtcdServer, "levee_version": version.Levee},
		"etcd_cluster_version":   {"cluster_version": strings.TrimSuffix(version.EtcdCluster, ".0")},
		"etcd_server_go_version": {"server_go_version": runtime.Version()},
	} {
		promauto.With(m.registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: "1 for the versions in the labels.", ConstLabels: labels}).Set(1)
	}
}

func (m *Member) registerOperationMetrics(counts *apply.OperationCounts) {
	addCounter := func(name, help string, getCount func() int64) {
		promauto.With(m.registry).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getCount()) })
	}
	addCounter("etcd_mvcc_put_total", "Applied Put operations.", counts.Puts.Load)
	addCounter("etcd_debugging_mvcc_total_put_size_in_bytes", "Size of the keys and values of applied Put operations.", counts.PutBytes.Load)
	addCounter("etcd_mvcc_delete_total", "Applied DeleteRange operations.", counts.Deletes.Load)
	addCounter("etcd_debugging_lease_granted_total", "Applied lease grants.", counts.LeaseGrants.Load)
	addCounter("etcd_debugging_lease_revoked_total", "Applied revocations and expiries of leases.", counts.LeaseRemovals.Load)
}
