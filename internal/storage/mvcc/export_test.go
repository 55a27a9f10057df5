package mvcc

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

// CountDataRows returns the number of index rows of each tag, without the meta rows.
func CountDataRows(t *testing.T, s *Store) map[byte]int {
	iterator, err := s.engine.Load().index.NewIter(nil)
	require.NoError(t, err)
	rowCounts := map[byte]int{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		rowCounts[iterator.Key()[0]]++
	}
	require.NoError(t, iterator.Close())
	delete(rowCounts, metaRowTag)
	return rowCounts
}

// PauseCopier blocks the copier until resume is called.
func PauseCopier(s *Store) (resume func()) {
	e := s.engine.Load()
	e.copyMutex.Lock()
	return e.copyMutex.Unlock
}

// ReclaimAndMerge runs physical compaction and merges all runs, without flushing the index.
func ReclaimAndMerge(t *testing.T, s *Store) {
	e := s.engine.Load()
	_, err := e.reclaimVersions(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, e.mergeAllRuns(t.Context()))
}

// SampleIndex returns the current number of level 0 sublevels, and the back-pressure.
func SampleIndex(s *Store) (sublevelCount int, pressure float64) {
	e := s.engine.Load()
	e.refreshStatistics()
	return e.statistics.Load().sublevelCount, e.getPressure()
}

// CountReclaimedRowSteps returns the steps over reclaimed rows in a walk of all keys.
func CountReclaimedRowSteps(s *Store) (stepCount int, err error) {
	iterator, err := s.engine.Load().index.NewIter(&pebble.IterOptions{LowerBound: appendKeyRowPrefix(nil, nil), UpperBound: getUpperBound(keyRowTag)})
	if err != nil {
		return 0, err
	}
	defer closeIterator(iterator, &err)
	for isValid := iterator.First(); isValid; {
		isValid = iterator.NextPrefix()
	}
	return countExcessSteps(iterator), nil
}

// SetIndexFormatVersion durably replaces the index's format row.
func SetIndexFormatVersion(t *testing.T, s *Store, version string) {
	index := s.engine.Load().index
	require.NoError(t, index.Set([]byte(formatRowKey), []byte(version), pebble.NoSync))
	require.NoError(t, index.Flush())
}

// DeleteDataSizeRow leaves the index as release 0.1.0 writes it.
func DeleteDataSizeRow(t *testing.T, s *Store) {
	require.NoError(t, s.engine.Load().index.Delete([]byte(dataSizeRowKey), pebble.NoSync))
}

// GetRunCount returns the number of runs of the value store.
func GetRunCount(s *Store) int { return s.engine.Load().statistics.Load().values.RunCount }

// PauseMerges blocks the merges of the value store until resume is called.
func PauseMerges(t *testing.T, s *Store) (resume func()) {
	slot := s.engine.Load().mergeSlot
	require.NoError(t, slot.Acquire(t.Context(), 1))
	return func() { slot.Release(1) }
}

// GetWrittenValueBytes returns what the copier and the merges have written.
func GetWrittenValueBytes(s *Store) int64 { return s.engine.Load().values.GetWrittenBytes() }

// CompleteMaintenance returns once physical compaction and the merges that it makes due are complete.
func CompleteMaintenance(t testing.TB, s *Store) {
	_, compacted := s.GetRevisions()
	require.NoError(t, s.WaitForReclamation(t.Context(), compacted))
	require.NoError(t, s.engine.Load().mergeDueRuns(t.Context()))
}

// PauseFlushes blocks flushIndex until resume is called.
func PauseFlushes(s *Store) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	go func() {
		// RunTask skips the task if it shares a background flush.
		for hasRun := false; !hasRun; {
			_ = s.engine.Load().flushes.RunTask(context.Background(), func() error {
				hasRun = true
				close(paused)
				<-resumed
				return context.Canceled
			})
		}
	}()
	<-paused
	return func() { close(resumed) }
}

// GetFlushCount returns the number of flushes that flushIndex has completed.
func GetFlushCount(t *testing.T, s *Store) uint64 {
	var metric dto.Metric
	require.NoError(t, s.metrics.flushSeconds.Write(&metric))
	return metric.GetHistogram().GetSampleCount()
}

// CountExaminedKeys returns the number of keys, live or not, that the Writer examines in r.
func CountExaminedKeys(t *testing.T, s *Store, r KeyRange) int {
	writer := s.BeginWrite()
	defer writer.endWrite()
	keyCount, err := writer.walkRange(r, func(*Version) bool { return true })
	require.NoError(t, err)
	return keyCount
}

// OmitEachRow calls visit once for each row with tag, while that row is deleted.
func OmitEachRow(t *testing.T, s *Store, tag byte, visit func()) {
	e := s.engine.Load()
	require.NoError(t, (&rowVerifier{engine: e}).scanRows(tag, func(rowKey, rowValue []byte) error {
		require.NoError(t, e.index.Delete(rowKey, pebble.NoSync))
		visit()
		return e.index.Set(rowKey, rowValue, pebble.NoSync)
	}))
}

// CommitAllRows hands all rows of w to the index, without publishing them.
func CommitAllRows(w *Writer) error { return w.flushBatch() }

// CopyDueValues runs the copier as its background loop does, and returns the backlog that remains.
func CopyDueValues(t *testing.T, s *Store) (backlogBytes int64) {
	e := s.engine.Load()
	require.NoError(t, e.copyValues(t.Context(), false))
	return e.getCopyBacklogBytes()
}

// ShrinkLatestTable returns options whose table of latest states has one bucket.
func ShrinkLatestTable(options Options) Options {
	options.latestTableBytes = 1
	return options
}

// UseManualCopyLag returns options with which only AdvanceCopyLag ends a tick of the copier's lag.
func UseManualCopyLag(options Options) Options {
	options.isCopyLagManual = true
	return options
}

// AdvanceCopyLag ends a tick, and returns the size of the values that wait for the lag.
func AdvanceCopyLag(s *Store) (waitingBytes int64) {
	e := s.engine.Load()
	e.updateCopyLag()
	published := e.published.Load()
	return published.loggedBytes - e.getDuePosition(&published.indexState).loggedBytes
}
