package backup

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/storage/mvcc"
)

type metrics struct {
	// Both are Unix times in microseconds. They are zero while the archive is unread or empty, and the ages are then infinite.
	completeTime, snapshotTime atomic.Int64
	// gapTime is a Unix time in microseconds, or zero.
	gapTime               atomic.Int64
	revision              prometheus.Gauge
	uploadedBytes, errors prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		revision:      factory.NewGauge(prometheus.GaugeOpts{Name: "levee_backup_revision", Help: "The last revision in the archive."}),
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "levee_backup_uploaded_bytes_total", Help: "The size of the stored snapshots and segments."}),
		errors:        factory.NewCounter(prometheus.CounterOpts{Name: "levee_backup_errors_total", Help: "The failures of snapshots, segments and deletions."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_backup_gap_timestamp_seconds", Help: "When the archive last got a gap, or when a lost object was found, or 0."}, func() float64 {
		return float64(m.gapTime.Load()) / 1e6
	})
	addAge := func(name, help string, microseconds *atomic.Int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if stored := microseconds.Load(); stored != 0 {
				return time.Since(time.UnixMicro(stored)).Seconds()
			}
			return math.Inf(1)
		})
	}
	addAge("levee_backup_age_seconds", "The archive can restore every write that is older than this.", &m.completeTime)
	addAge("levee_backup_snapshot_age_seconds", "The age of the newest snapshot in the archive.", &m.snapshotTime)
	return m
}

func storeTime(microseconds *atomic.Int64, value time.Time) {
	if !value.IsZero() {
		microseconds.Store(value.UnixMicro())
	}
}

func (m *metrics) recordStart(completeTime, snapshotTime time.Time) {
	storeTime(&m.completeTime, completeTime)
	m.recordSnapshot(snapshotTime)
}

func (m *metrics) recordSnapshot(snapshotTime time.Time) { storeTime(&m.snapshotTime, snapshotTime) }

// recordGap ignores an earlier gap. Its calls must not overlap.
func (m *metrics) recordGap(gapTime time.Time) {
	m.gapTime.Store(max(m.gapTime.Load(), gapTime.UnixMicro()))
}

func (m *metrics) recordHead(completeTime time.Time, revision mvcc.Revision) {
	storeTime(&m.completeTime, completeTime)
	m.revision.Set(float64(revision))
}
