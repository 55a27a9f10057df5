package storm

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/tools/localcluster"
)

const (
	// minFreeSpaceBytes ends a storm before it fills a file system that other programs use too.
	minFreeSpaceBytes = 1 << 30
	diskLimitInterval = time.Second
	// minReadFraction of a disk limit remains for the reads, however much the member writes.
	minReadFraction = 0.1
)

var errDiskAlmostFull = errors.New("the disk is almost full")

// checkFreeSpace fails at most once, so that the run can still verify its answers.
func (s *session) checkFreeSpace() error {
	if !s.requiresFreeSpace {
		return nil
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(s.cluster.GetDataDirectory(), &stat); err != nil {
		return err
	}
	if freeBytes := stat.Bavail * uint64(stat.Bsize); freeBytes < minFreeSpaceBytes {
		s.requiresFreeSpace = false
		return fmt.Errorf("%w: %s has %s free, so lower --scale", errDiskAlmostFull, s.cluster.GetDataDirectory(), humanize.Bytes(freeBytes))
	}
	return nil
}

// diskLimit is the limit of every member. A cloud disk has one limit for the sum of its reads
// and writes, and a cgroup has two, so the reads get what the writes left in the last interval.
type diskLimit struct {
	bytesPerSecond, operationsPerSecond int
	// lastUpdate is the sample at which the members' limits were last set.
	lastUpdate sample
}

func (o StormOptions) hasDiskLimit() bool {
	return o.DiskBytesPerSecond > 0 || o.DiskOperationsPerSecond > 0
}

// checkDiskLimitSupport sets no limit. It fails before the load if there can be none.
func (r *stormRun) checkDiskLimitSupport() error {
	if !r.options.hasDiskLimit() {
		return nil
	}
	return r.cluster.GetMembers()[0].SetDiskLimit(localcluster.DiskLimit{})
}

// setDiskLimit takes zero for no limit.
func (s *session) setDiskLimit(bytesPerSecond, operationsPerSecond int) error {
	if bytesPerSecond == s.diskLimit.bytesPerSecond && operationsPerSecond == s.diskLimit.operationsPerSecond {
		return nil
	}
	latest := s.samples[len(s.samples)-1]
	s.diskLimit = diskLimit{bytesPerSecond, operationsPerSecond, s.findSample(latest.time - diskLimitInterval)}
	return s.updateDiskLimits(latest)
}

func (s *session) updateDiskLimits(latest sample) error {
	earlier, bytesPerSecond := s.diskLimit.lastUpdate, float64(s.diskLimit.bytesPerSecond)
	s.diskLimit.lastUpdate = latest
	for _, member := range s.cluster.GetMembers() {
		writtenBytes := latest.members[member.Index].DiskWriteBytes - earlier.members[member.Index].DiskWriteBytes
		writeBytesPerSecond := float64(writtenBytes) / max(latest.time-earlier.time, diskLimitInterval).Seconds()
		if err := member.SetDiskLimit(localcluster.DiskLimit{
			ReadBytesPerSecond:  uint64(max(bytesPerSecond-writeBytesPerSecond, minReadFraction*bytesPerSecond)),
			WriteBytesPerSecond: uint64(bytesPerSecond),
			OperationsPerSecond: uint64(s.diskLimit.operationsPerSecond),
		}); err != nil {
			return err
		}
	}
	return nil
}

// measureDiskUse returns the size of the files in the largest data directory, or zero for a cluster that the run did not start.
func (s *session) measureDiskUse() (maxSizeBytes int64) {
	if s.cluster == nil {
		return 0
	}
	for _, member := range s.cluster.GetMembers() {
		var sizeBytes int64
		// The member deletes files during the walk, so errors are expected.
		_ = filepath.Walk(member.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				sizeBytes += info.Size()
			}
			return nil
		})
		maxSizeBytes = max(maxSizeBytes, sizeBytes)
	}
	return maxSizeBytes
}
