package consensus

import (
	"context"
	"errors"
	"io"

	"levee.example/levee/internal/base/diskio"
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
// replacementBytes is the size of the largest snapshot that would fit in place of this member's data.
func (n *Node) ReportDiskSpace(space DiskSpace, credit capacity.Credit, replacementBytes int64) (voterUsingReserve NodeID) {
	if !n.lockCore() {
		return 0
	}
	defer n.unlock()
	n.core.SetDiskCredit(credit)
	n.core.SetReplacementBytes(replacementBytes)
	n.core.SetDiskSpace(space)
	return n.core.FindVoterUsingReserve()
}

// ErrNoSnapshotSpace is returned by Snapshots.Receive for a snapshot that does not fit on the disk.
var ErrNoSnapshotSpace = errors.New("not enough disk space for the snapshot")

// stageSnapshot is Snapshots.Receive, and tells the Core whether the snapshot has fitted.
func (n *Node) stageSnapshot(ctx context.Context, stream io.Reader) (StagedSnapshot, error) {
	if n.lockCore() {
		n.core.StartReceivingSnapshot()
		n.unlock()
	}
	staged, err := n.options.Snapshots.Receive(ctx, stream)
	if n.lockCore() {
		n.core.FinishReceivingSnapshot(errors.Is(err, ErrNoSnapshotSpace) || diskio.IsDiskFull(err))
		n.unlock()
	}
	return staged, err
}

// GetNeededSnapshotBytes returns the size to which this voter's snapshot must shrink to replace the data of some member, or zero.
func (n *Node) GetNeededSnapshotBytes() int64 {
	if !n.lockCore() {
		return 0
	}
	defer n.unlock()
	return n.core.GetNeededSnapshotBytes()
}

// PrepareDataReplacement requires a Node that is done. If it has ended with a protocol.DataReplacementError,
// it records that and returns true, and the caller must discard the data.
func (n *Node) PrepareDataReplacement() (mayDiscard bool, err error) {
	cause, isReplaced := errors.AsType[*protocol.DataReplacementError](context.Cause(n.ctx))
	if isReplaced {
		err = n.disk.RecordReplacement(cause)
	}
	return isReplaced && err == nil, err
}
