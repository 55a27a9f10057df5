package protocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
)

// silentVoterElectionTimeouts is how long a silent voter counts as having disk space. It covers a
// restart, so that restarting one voter while another has a full disk does not stop the writes.
const silentVoterElectionTimeouts = 30

// That grace ends early once another voter has used this fraction of its reserve, so that deletes can still commit.
const silentVoterReserveDivisor = 4

// A voter that is not silent stops counting once it has stored nothing for stalledVoterElectionTimeouts, and another voter has used
// 1/stalledVoterReserveDivisor of its reserve meanwhile. After a longer time, admitAppend would leave too little for the alarm.
const (
	stalledVoterElectionTimeouts = 3
	stalledVoterReserveDivisor   = 2
)

// DiskSpace says whether a member can store more entries. The values are part of the peer format.
type DiskSpace uint8

const (
	// DiskSpaceAvailable is also assumed of a member that reports nothing.
	DiskSpaceAvailable DiskSpace = iota
	// DiskSpaceLow means that the member stores entries in its reserve. It leads only if no voter has more space.
	DiskSpaceLow
	// DiskSpaceExhausted means that the member, unless it leads, also accepts no entries or snapshots. It still votes.
	DiskSpaceExhausted
)

// diskSpaceReport is the last DiskSpace that a member has reported to this leader.
type diskSpaceReport struct {
	space        DiskSpace
	receivedAt   int64
	reserveBytes int64
	// baselineReserveBytes is the highest result of getSmallestReserveBytes since receivedAt.
	baselineReserveBytes int64
}

// SetDiskSpace records the state of this member's disk.
func (c *Core) SetDiskSpace(space DiskSpace) {
	if c.diskSpace != space {
		c.diskSpace = space
		c.sendStatus()
	}
}

// SetFreeDiskBytes records the space that this member can use before it has DiskSpaceExhausted.
func (c *Core) SetFreeDiskBytes(freeBytes int64) { c.freeDiskBytes = freeBytes }

func (c *Core) getReportedReserveBytes() int64 {
	if c.diskSpace != DiskSpaceLow {
		return 0
	}
	return c.freeDiskBytes
}

// getSmallestReserveBytes returns the least free space of the voters that report it, or zero.
func (c *Core) getSmallestReserveBytes(voters []NodeID) (smallestBytes int64) {
	for _, id := range voters {
		if reserveBytes := c.leading.getFollower(id).diskSpace.reserveBytes; reserveBytes > 0 && (smallestBytes == 0 || reserveBytes < smallestBytes) {
			smallestBytes = reserveBytes
		}
	}
	return smallestBytes
}

func (c *Core) isDiskExhausted() bool { return c.diskSpace == DiskSpaceExhausted }

// reserveUse is what a member with DiskSpaceLow may still accept before the tick endsAt.
type reserveUse struct{ remainingBytes, endsAt int64 }

// admitAppend reports whether this follower has space for entries, which the leader otherwise resends. In each election timeout it
// takes only a part of its reserve, because the leader needs that long to notice that another voter is silent.
func (c *Core) admitAppend(entries []*raftpb.Entry) bool {
	reserveBytes, use := c.getReportedReserveBytes(), &c.reserveUse
	if reserveBytes == 0 {
		return !c.isDiskExhausted()
	}
	if c.now >= use.endsAt {
		*use = reserveUse{remainingBytes: reserveBytes / silentVoterReserveDivisor, endsAt: c.now + c.ElectionTicks}
	}
	if use.remainingBytes < 0 {
		return false
	}
	use.remainingBytes -= int64(measureEntries(entries))
	return true
}

// matchStall is the period in which a follower's match index has stayed at matchIndex, below the commit index.
type matchStall struct {
	matchIndex uint64
	startedAt  int64
	// baselineReserveBytes is the highest result of getSmallestReserveBytes since startedAt.
	baselineReserveBytes int64
}

// updateMatchStall exempts the leader, which hands over if its log is stalled, and the receiver of a snapshot, unless the previous one has failed.
func (c *Core) updateMatchStall(id NodeID, reserveBytes int64) matchStall {
	follower := c.leading.getFollower(id)
	progress, _ := c.getProgress(id)
	isExempt := id == c.id || (c.getPeer(id).isSendingSnapshot && follower.catchUp.snapshotFailureCount == 0)
	stall := &follower.matchStall
	if isExempt || stall.startedAt == 0 || progress.Match != stall.matchIndex || progress.Match >= c.commit {
		*stall = matchStall{matchIndex: progress.Match, startedAt: c.now}
	}
	stall.baselineReserveBytes = max(stall.baselineReserveBytes, reserveBytes)
	return *stall
}

// FindVoterUsingReserve returns a voter whose reserve the commits consume, because no majority has
// DiskSpaceAvailable. It returns zero if there is none, if nothing can commit, or if this member does not lead.
func (c *Core) FindVoterUsingReserve() (voter NodeID) {
	if c.leading == nil {
		return 0
	}
	voters := c.cluster.GetVoterIDs()
	reserveBytes := c.getSmallestReserveBytes(voters)
	hasUsedReserve := func(baselineBytes, divisor int64) bool {
		return baselineBytes-reserveBytes > baselineBytes/divisor
	}
	var availableCount, lowCount int
	for _, id := range voters {
		report := &c.leading.getFollower(id).diskSpace
		report.baselineReserveBytes = max(report.baselineReserveBytes, reserveBytes)
		catchUp := &c.leading.getFollower(id).catchUp
		if catchUp.baselineReserveBytes = max(catchUp.baselineReserveBytes, reserveBytes); !c.isBlockedBySnapshot(id) {
			catchUp.baselineReserveBytes = 0
		}
		stall := c.updateMatchStall(id, reserveBytes)
		switch silentTicks := c.now - max(report.receivedAt, c.leading.electedAt); {
		case silentTicks >= silentVoterElectionTimeouts*c.ElectionTicks:
		case silentTicks >= c.ElectionTicks && hasUsedReserve(report.baselineReserveBytes, silentVoterReserveDivisor):
		case hasUsedReserve(catchUp.baselineReserveBytes, silentVoterReserveDivisor):
		case c.now-stall.startedAt >= stalledVoterElectionTimeouts*c.ElectionTicks && hasUsedReserve(stall.baselineReserveBytes, stalledVoterReserveDivisor):
		case report.space == DiskSpaceAvailable:
			availableCount++
		case report.space == DiskSpaceLow || id == c.id:
			lowCount, voter = lowCount+1, id
		}
	}
	if quorumSize := len(voters)/2 + 1; availableCount >= quorumSize || availableCount+lowCount < quorumSize {
		return 0
	}
	return voter
}

// isBarrierBlockedByFullDisks reports whether this member leads, and a voter awaits a barrier that too few others can store.
// The voters with full disks answer heartbeats, so the leader stays, and must itself start the unanimous election.
func (c *Core) isBarrierBlockedByFullDisks() bool {
	if c.leading == nil {
		return false
	}
	var fullCount, waitingCount, storingCount int
	for _, member := range c.cluster.Members {
		switch follower := c.leading.getFollower(member.ID); {
		case !member.IsVoter():
		case follower.process.barrierIndex != 0 && !follower.process.isAdmitted:
			waitingCount++
		case follower.diskSpace.space == DiskSpaceExhausted && member.ID != c.id:
			fullCount++
		default:
			storingCount++
		}
	}
	return fullCount > 0 && waitingCount > 0 && !membership.IsMajority(storingCount, fullCount+waitingCount+storingCount)
}
