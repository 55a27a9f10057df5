package protocol

// silentVoterElectionTimeouts is how long a silent voter counts as having disk space. It covers a
// restart, so that restarting one voter while another has a full disk does not stop the writes.
const silentVoterElectionTimeouts = 30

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
	space      DiskSpace
	receivedAt int64
}

// SetDiskSpace records the state of this member's disk.
func (c *Core) SetDiskSpace(space DiskSpace) {
	if c.diskSpace != space {
		c.diskSpace = space
		c.sendStatus()
	}
}

func (c *Core) isDiskExhausted() bool { return c.diskSpace == DiskSpaceExhausted }

// FindVoterUsingReserve returns a voter whose reserve the commits consume, because no majority has
// DiskSpaceAvailable. It returns zero if there is none, if nothing can commit, or if this member does not lead.
func (c *Core) FindVoterUsingReserve() (voter NodeID) {
	if c.leading == nil {
		return 0
	}
	voters := c.cluster.GetVoterIDs()
	var availableCount, lowCount int
	for _, id := range voters {
		switch report := c.leading.getFollower(id).diskSpace; {
		case c.now >= max(report.receivedAt, c.leading.electedAt)+silentVoterElectionTimeouts*c.ElectionTicks:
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

// handOverIfDiskIsFull transfers leadership to the most current voter that has more disk space.
func (c *Core) handOverIfDiskIsFull() {
	if c.diskSpace == DiskSpaceAvailable || c.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	successor := c.chooseSuccessorAmong(func(follower *followerState) bool {
		// A voter that has applied nothing in this term may have just handed over because its apply is stalled.
		return follower.diskSpace.space < c.diskSpace && follower.process.appliedIndex >= c.leading.firstIndex
	})
	// A transfer to a voter that is behind would block proposals until it has caught up.
	if progress, isMember := c.getProgress(successor); isMember && progress.Match >= c.commit {
		c.Logger.Warn("handing leadership over because the disk is nearly full", "successor", successor)
		c.startTransfer(successor)
	}
}
