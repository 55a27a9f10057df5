package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// GetIndexMetrics returns Pebble's own figures.
func GetIndexMetrics(s *Store) *pebble.Metrics { return s.engine.Load().index.Metrics() }

// MeasureTables makes the checks of the index's capacity current.
func MeasureTables(t *testing.T, s *Store) {
	require.NoError(t, s.engine.Load().index.MeasureTables())
}

// SetCloseFlushTimeout applies to the next Close.
func SetCloseFlushTimeout(s *Store, timeout time.Duration) {
	s.engine.Load().closeFlushTimeout = timeout
}

// GetTableMetadataBytes returns the charge of the last measurement.
func GetTableMetadataBytes(s *Store) int64 { return s.engine.Load().index.GetMetadataUsage().SizeBytes }

// AreWritesStalled reports whether the last measurement stalls writes.
func AreWritesStalled(s *Store) bool { return s.engine.Load().index.AreWritesStalled() }

// CanAdmitIterator reports whether a read of keys could start without waiting.
func CanAdmitIterator(s *Store) bool {
	e := s.engine.Load()
	charge, isAdmitted := e.index.TryAdmitIterator(e.getKeyTables())
	if isAdmitted {
		e.index.ReleaseIterator(charge)
	}
	return isAdmitted
}
