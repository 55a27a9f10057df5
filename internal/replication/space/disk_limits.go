package space

import (
	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus"
)

// fullScaleBytes is the size of the smallest file system whose diskLimits are not scaled down.
const fullScaleBytes = 4 << 30

// diskLimits holds every size that depends on the size of the file system.
type diskLimits struct {
	// baseReserveBytes is the reserve of a member without keys.
	baseReserveBytes, reserveFileBytes int64
	// startBytes are allocated beside the reserve, so that a member which has used that up still starts.
	startBytes int64
	// stepBytes limits a log segment, a memtable and a merge. marginBytes is the working space of four concurrent steps.
	stepBytes, marginBytes int64
	// Only the log may take the last logBytes of the reserve, because votes wait behind the entries that it has accepted.
	logBytes int64
	// The member stops accepting entries below exhaustedBytes of usable space, where no step fits, and resumes at resumeBytes.
	exhaustedBytes, resumeBytes int64
	// allowanceBytes of tombstones are admitted between two compactions even without space, so that small steps can free any disk.
	allowanceBytes int64
	// Below backupBytes of usable space, a write that needs the reserve aborts the running backups.
	backupBytes int64
}

func deriveDiskLimits(fileSystemBytes uint64) diskLimits {
	scaledMebibyte := int64(min(fileSystemBytes, fullScaleBytes) / (fullScaleBytes >> 20))
	scaleSize := func(mebibyteCount int64) int64 { return diskio.AlignUp(max(mebibyteCount*scaledMebibyte, 1)) }
	return diskLimits{
		baseReserveBytes: int64(min(fileSystemBytes/3, 256<<20)), backupBytes: int64(min(fileSystemBytes/4, 192<<20)), reserveFileBytes: scaleSize(4),
		startBytes: max(scaleSize(4), 2*minStartBytes), stepBytes: scaleSize(64), marginBytes: scaleSize(256),
		logBytes: scaleSize(32), exhaustedBytes: scaleSize(96), resumeBytes: scaleSize(128), allowanceBytes: scaleSize(4),
	}
}

// deriveTestDiskLimits changes only the reserve, and only on a large file system, so the tests of full disks have the real one.
func deriveTestDiskLimits(fileSystemBytes uint64) diskLimits {
	limits := deriveDiskLimits(fileSystemBytes)
	if fileSystemBytes > fullScaleBytes {
		limits.baseReserveBytes = limits.reserveFileBytes
	}
	return limits
}

// getNextSpace leaves each state at a higher threshold than it enters it.
func (l diskLimits) getNextSpace(previous consensus.DiskSpace, usage diskUsage) consensus.DiskSpace {
	switch {
	case usage.growthBytes >= l.stepBytes || previous == consensus.DiskSpaceAvailable && usage.growthBytes >= 0:
		return consensus.DiskSpaceAvailable
	case usage.usableBytes >= l.resumeBytes || previous != consensus.DiskSpaceExhausted && usage.usableBytes >= l.exhaustedBytes:
		return consensus.DiskSpaceLow
	default:
		return consensus.DiskSpaceExhausted
	}
}
