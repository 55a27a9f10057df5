package consensus

import (
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// DiskSpace says whether a member can store more entries.
type DiskSpace = protocol.DiskSpace

// The values of DiskSpace, in order of decreasing free space.
const (
	DiskSpaceAvailable = protocol.DiskSpaceAvailable
	DiskSpaceLow       = protocol.DiskSpaceLow
	DiskSpaceExhausted = protocol.DiskSpaceExhausted
)

// ReportDiskSpace records the state of this member's disk, and must be called periodically. If this member
// leads, and commits depend on a voter's reserve, it returns that voter. Otherwise it returns zero.
func (n *Node) ReportDiskSpace(space DiskSpace, credit capacity.Credit) (voterUsingReserve NodeID) {
	if !n.lockCore() {
		return 0
	}
	defer n.unlock()
	n.core.SetDiskCredit(credit)
	n.core.SetDiskSpace(space)
	return n.core.FindVoterUsingReserve()
}
