package mvcc

import (
	"cmp"

	"levee.example/levee/internal/storage/index"
)

// checkAppliedKey stops a member that applies long keys which only larger members could accept. A deletion
// also adds tables, but is never refused, because only a deletion and a compaction make the index smaller.
func (e *engine) checkAppliedKey(keyBytes int) error {
	if keyBytes <= index.MaxShortKeyBytes {
		return nil
	}
	usage, limit := e.index.GetMetadataUsage(), e.options.DataLimit
	return cmp.Or(limit.CheckKeySize(keyBytes), limit.CheckIndexTables(usage.SizeBytes-usage.MergeableBytes))
}

// CheckValueSize returns budget.ErrDataTooLarge if the value of version cannot be read.
func (s *Store) CheckValueSize(version *Version) error {
	if err := s.options.DataLimit.CheckReadSize(version.ValueSizeBytes); err != nil {
		return describeValueError(version, err)
	}
	return nil
}
