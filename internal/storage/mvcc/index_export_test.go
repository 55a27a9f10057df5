package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
)

// GetIndexMetrics returns Pebble's own figures.
func GetIndexMetrics(s *Store) *pebble.Metrics { return s.engine.Load().index.Metrics() }

// IsFlushDelayed reports whether the last measurement stalls flushes.
func IsFlushDelayed(s *Store) bool { return s.engine.Load().tables.usage.Load().shouldDelayFlush }

// CanAdmitIterator reports whether a read of keys could start without waiting.
func CanAdmitIterator(s *Store) bool {
	e := s.engine.Load()
	charge, isAdmitted := e.tryAdmitIterator(keyTables)
	if isAdmitted {
		e.releaseIterator(charge)
	}
	return isAdmitted
}
