package snapshot

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/raftlog"
)

const (
	// A step has this fraction of the space that is free at the start.
	stepDivisor  = 32
	minStepBytes = 1 << 20
	// The log's growth, a copy window and a merge can coincide, and each has this fraction of the free space.
	workingSpaceDivisor = 4
)

// restoreDisk is the mvcc.Disk of a store without a member. It has no reserve, and its history must not be purged.
type restoreDisk struct {
	fs           vfs.FS
	directory    string
	maxStepBytes int64
}

func newRestoreDisk(fs vfs.FS, directory string) *restoreDisk {
	d := &restoreDisk{fs: fs, directory: directory}
	d.maxStepBytes = min(max(diskio.AlignUp(d.getFreeBytes()/stepDivisor), minStepBytes), raftlog.DefaultSegmentSizeBytes)
	return d
}

// getFreeBytes sets no limit if the measurement fails. A write that does not fit then ends the restore.
func (d *restoreDisk) getFreeBytes() int64 {
	freeBytes, err := diskio.GetFreeBytes(d.fs, d.directory)
	if err != nil {
		return math.MaxInt64
	}
	return freeBytes
}

func (d *restoreDisk) GetMaxStepBytes() int64      { return d.maxStepBytes }
func (d *restoreDisk) GetWorkingSpaceBytes() int64 { return d.getFreeBytes() / workingSpaceDivisor }
func (d *restoreDisk) IsNearlyFull() bool          { return false }
func (d *restoreDisk) IsUsingReserve() bool        { return false }
