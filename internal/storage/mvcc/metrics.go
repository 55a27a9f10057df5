package mvcc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	flushSeconds      prometheus.Histogram
	reclaimedEvents   prometheus.Counter
	expandedKeys      prometheus.Counter
	writeDelaySeconds prometheus.Counter
	skippedValueBytes prometheus.Counter
	scannedLogValues  prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	factory := promauto.With(s.options.Registerer)
	const prefix = "levee_mvcc_"
	addGauge := func(name, help string, getValue func(*engine) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue(s.engine.Load())) })
	}
	// These counters restart at 0 after a snapshot installation, which Prometheus treats as a restart.
	addCounter := func(name, help string, getValue func(*engine) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue(s.engine.Load())) })
	}
	addGauge("current_revision", "The published revision.",
		func(e *engine) int64 { return int64(e.published.Load().revision) })
	addGauge("compacted_revision", "The logical compaction revision.",
		func(e *engine) int64 { return int64(e.published.Load().compactedRevision) })
	addGauge("reclaimed_revision", "The revision up to which physical compaction is complete and durable.",
		func(e *engine) int64 { return int64(e.durable.Load().reclamation.getCompletedRevision()) })
	addGauge("copy_backlog_bytes", "Values that are only in the log and that the copier should have passed.", (*engine).getDueCopyBytes)
	addGauge("copy_waiting_bytes", "Values that the copier leaves in the log for now, because most will be superseded.",
		func(e *engine) int64 { return max(0, e.getCopyBacklogBytes()-e.getDueCopyBytes()) })
	addGauge("pending_deletions", "Large deletions whose index rows are still being written.",
		func(e *engine) int64 { return int64(len(e.deletions.getPending())) })
	addGauge("index_size_bytes", "Disk space of the index.",
		func(e *engine) int64 { return e.statistics.Load().indexBytes })
	addGauge("index_memory_bytes", "Memory of the index's block cache and memtables.",
		func(e *engine) int64 { return e.statistics.Load().indexCacheBytes })
	addGauge("index_level0_sublevels", "Flushes of the index that await compaction.",
		func(e *engine) int64 { return int64(e.statistics.Load().sublevelCount) })
	addGauge("value_store_size_bytes", "Disk space of the value store.",
		func(e *engine) int64 { return e.statistics.Load().values.SizeBytes })
	addGauge("value_store_garbage_bytes", "Estimated size of the compacted values in the value store.",
		func(e *engine) int64 { return e.statistics.Load().values.GarbageBytes })
	addGauge("value_store_runs", "Sorted runs of the value store, all of which a scan reads.",
		func(e *engine) int64 { return int64(e.statistics.Load().values.RunCount) })
	addCounter("index_cache_hits_total", "Index blocks found in the block cache.",
		func(e *engine) int64 { return e.statistics.Load().indexCacheHits })
	addCounter("index_cache_misses_total", "Index blocks read from a file.",
		func(e *engine) int64 { return e.statistics.Load().indexCacheMisses })
	addCounter("index_written_bytes_total", "Bytes written by flushes and compactions of the index.",
		func(e *engine) int64 { return e.statistics.Load().indexWrittenBytes })
	addCounter("value_store_written_bytes_total", "Bytes written by the copier and by merges.",
		func(e *engine) int64 { return e.values.GetWrittenBytes() })
	return &metrics{
		flushSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "etcd_disk_backend_commit_duration_seconds", Help: "Duration of the periodic and requested flushes of the index.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		reclaimedEvents: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "reclaimed_events_total", Help: "Events that physical compaction has removed.",
		}),
		expandedKeys: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "background_deleted_keys_total", Help: "Keys of pending deletions whose index rows have been written.",
		}),
		skippedValueBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "copy_skipped_bytes_total", Help: "Values that were superseded before the copier reached them.",
		}),
		scannedLogValues: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "scanned_log_values_total", Help: "Values that lists have read from the log instead of the value store.",
		}),
		writeDelaySeconds: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "write_delay_seconds_total", Help: "Time that back-pressure has added to writes.",
		}),
	}
}
