package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	ranges, healthSuccesses, healthFailures, promotions, redirections  prometheus.Counter
	defragmentations                                                   prometheus.Gauge
	defragmentSeconds, hashSeconds, hashRevisionSeconds, backupSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, method string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: "Duration of " + method + " calls.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 17)})
	}
	return metrics{
		ranges:              newCounter("etcd_mvcc_range_total", "Range and RangeStream calls."),
		healthSuccesses:     newCounter("etcd_server_health_success", "Successful requests for /health."),
		healthFailures:      newCounter("etcd_server_health_failures", "Failed requests for /health."),
		promotions:          newCounter("etcd_server_learner_promote_successes", "Successful MemberPromote calls to this member."),
		redirections:        newCounter("levee_redirected_calls_total", "Calls that were refused so that clientv3 repeats them at another member."),
		defragmentations:    factory.NewGauge(prometheus.GaugeOpts{Name: "etcd_disk_defrag_inflight", Help: "Running Defragment calls."}),
		defragmentSeconds:   newHistogram("etcd_disk_backend_defrag_duration_seconds", "Defragment"),
		hashSeconds:         newHistogram("etcd_mvcc_hash_duration_seconds", "Hash"),
		hashRevisionSeconds: newHistogram("etcd_mvcc_hash_rev_duration_seconds", "HashKV"),
		backupSeconds:       newHistogram("etcd_disk_backend_snapshot_duration_seconds", "Snapshot"),
	}
}
