package space

import (
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
)

// getCredit converts a measurement that followed the apply of appliedIndex.
func (l diskLimits) getCredit(usage diskUsage, appliedIndex uint64) capacity.Credit {
	// The margin is for the rows that are not flushed yet, and for the compaction that follows. The leased keys
	// may use a part of it, because their sum is known in advance.
	unleasedBytes := usage.usableBytes - l.marginBytes - usage.sizes.LeasedBytes
	allowanceBytes := max(l.allowanceBytes-usage.deletedBytes, 0)
	credit := capacity.Credit{CreditIndex: appliedIndex, CreditBytes: &capacity.Amounts{
		capacity.Put:                max(usage.growthBytes, 0),
		capacity.UnmeasuredDeletion: max(unleasedBytes-usage.sizes.UnleasedBytes-l.marginBytes, 0),
		capacity.UnleasedDeletion:   max(unleasedBytes, allowanceBytes),
		capacity.LeasedDeletion:     max(usage.usableBytes-l.resumeBytes, allowanceBytes),
	}}
	if usage.space == consensus.DiskSpaceLow {
		credit.ReserveBytes = max(usage.usableBytes-l.exhaustedBytes, 1)
	}
	return credit
}
