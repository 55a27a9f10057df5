package mvcc

import "cmp"

// checkAppliedKey stops a member that applies long keys which only larger members could accept. A deletion
// also adds tables, but is never refused, because only a deletion and a compaction make the index smaller.
func (e *engine) checkAppliedKey(keyBytes int) error {
	if keyBytes <= maxShortKeyBytes {
		return nil
	}
	usage, limit := e.tables.usage.Load(), e.options.DataLimit
	return cmp.Or(limit.CheckKeySize(keyBytes), limit.CheckIndexTables(usage.metadataBytes-usage.mergeableBytes))
}
