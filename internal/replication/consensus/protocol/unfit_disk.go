package protocol

import (
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/leadership"
)

const (
	// stalledWriteElectionTimeouts is the duration from which a write of the leader's log counts as stalled.
	stalledWriteElectionTimeouts = 2
	// lowDiskElectionTimeouts is how long a leader with DiskSpaceLow stays. Its predecessor may have left for a stalled write.
	lowDiskElectionTimeouts = 10
)

// transferFromUnfitDisk replaces the selector before Format4, where that has no reports. A forwarded batch has
// no charge then, so a full leader would fill its reserve. A failed transfer is followed by an election timeout without one.
func (c *Core) transferFromUnfitDisk() {
	if c.leading == nil || c.known.GetFormat() >= version.Format4 || c.now < c.leading.nextDiskTransferAt || c.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	successor := c.chooseMostCurrentVoter()
	if reason, isDue := c.findDiskTransferReason(successor); isDue {
		c.Logger.Warn("transferring leadership", "reason", reason, "successor", successor)
		c.leading.operatorTransferee, c.leading.nextDiskTransferAt = 0, c.now+2*c.ElectionTicks
		c.startTransfer(successor)
	}
}

func (c *Core) findDiskTransferReason(successor NodeID) (_ leadership.Reason, isDue bool) {
	if successor == 0 {
		return "", false
	}
	progress, _ := c.getProgress(successor)
	switch space := c.leading.getFollower(successor).diskSpace.space; {
	case space == DiskSpaceExhausted:
		return "", false
	case c.isDiskExhausted():
		return leadership.ReasonDiskSpace, true
	case c.isStalledBehind(progress.Match):
		return leadership.ReasonStalled, true
	default:
		return leadership.ReasonDiskSpace, space < c.diskSpace && progress.Match >= c.commit && c.now >= c.leading.electedAt+lowDiskElectionTimeouts*c.ElectionTicks
	}
}

// isStalledBehind reports whether this leader's running write has stalled, and began before the entry storedIndex
// was appended. A voter that has stored that entry is therefore faster, even if all disks are slow.
func (c *Core) isStalledBehind(storedIndex uint64) bool {
	pending := c.writes.pending
	return c.writes.running != nil && c.now >= c.writes.appendStartedAt+stalledWriteElectionTimeouts*c.ElectionTicks &&
		pending != nil && len(pending.Entries) > 0 && storedIndex >= pending.Entries[0].GetIndex()
}
