package space

import (
	"context"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// minDiscardBytes covers the identity and the empty log, which a member writes before it deletes its data.
const minDiscardBytes = 512 << 10

// getReplacementBytes returns the size of the largest snapshot that fits in place of storedBytes. Its receiver requires a tenth more.
func (l diskLimits) getReplacementBytes(usage diskUsage, storedBytes int64) int64 {
	if usage.usableBytes < min(minDiscardBytes, l.logBytes) {
		return 0
	}
	return max(usage.usableBytes+storedBytes-l.resumeBytes, 0) / 11 * 10
}

// runSnapshotShrinking defragments this voter once after each compaction, while a member has room for the data but not for its garbage.
func (m *Monitor) runSnapshotShrinking(ctx context.Context) {
	store, defragmented := m.options.Store, mvcc.Revision(0)
	for wait.SleepFor(ctx, checkInterval) == nil {
		neededBytes := m.options.Node.GetNeededSnapshotBytes()
		_, compacted := store.GetRevisions()
		if neededBytes == 0 || compacted <= defragmented {
			continue
		}
		if dataBytes, err := store.MeasureDataSizeBytes(ctx); err == nil && dataBytes <= neededBytes {
			defragmented = compacted
			if err := store.Defragment(ctx); err != nil && ctx.Err() == nil {
				m.options.Disk.logger.Warn("could not defragment for a member whose disk is full", "error", err)
			}
		}
	}
}
