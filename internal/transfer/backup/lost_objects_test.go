package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gapMetricName = "levee_backup_gap_timestamp_seconds"

func TestGapIsStillReportedAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	require.Zero(t, f.getMetric(gapMetricName))
	f.putKey("key", "unobserved")
	_, err := f.client.Compact(t.Context(), int64(f.putKey("key", "value")))
	require.NoError(t, err)
	f.startRecording()()
	gapTime := f.getMetric(gapMetricName)
	require.Positive(t, gapTime)
	f.startRecording()
	require.InDelta(t, gapTime, f.getMetric(gapMetricName), 0.001)
}

func TestDeletedObjectsAreReportedAsAGap(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"changes", "snapshots"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.options.SnapshotInterval = 200 * time.Millisecond
			f.startRecording()
			f.waitUntil(func() bool { return len(f.listObjects("snapshots")) > 1 })
			require.Zero(t, f.getMetric(gapMetricName))
			f.waitUntil(func() bool {
				for _, name := range f.listObjects(directory) {
					require.NoError(t, f.options.Store.DeleteObject(t.Context(), name))
				}
				return f.getMetric(gapMetricName) > 0
			})
		})
	}
}
