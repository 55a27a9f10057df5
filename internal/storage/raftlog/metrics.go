package raftlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds   prometheus.Histogram
	writtenBytes  prometheus.Counter
	diskReadBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, l *Log) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "levee_log_size_bytes",
		Help: "Total size of the Raft log's segments.",
	}, func() float64 { return float64(l.GetSizeBytes()) })
	return metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "etcd_disk_wal_fsync_duration_seconds",
			Help: "Latency of the Raft log's fdatasync calls.",
			// etcd's buckets, 1 ms to 8 s, and three shorter ones.
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "levee_log_written_bytes_total",
			Help: "Bytes appended to the Raft log.",
		}),
		diskReadBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "levee_log_disk_read_bytes_total",
			Help: "Bytes of entries and values that were read from segment files instead of the tail cache.",
		}),
	}
}
