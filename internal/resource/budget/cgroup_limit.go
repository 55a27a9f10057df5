package budget

import (
	"fmt"
	"math"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/base/cgroupstat"
)

// GetDefaultBytes returns the lower of the hard and the throttling limit of the process's cgroup, or
// DefaultBytes if it has none.
func GetDefaultBytes() int64 {
	if limitBytes := min(getCgroupLimitBytes(), cgroupstat.ReadThrottlingLimitBytes()); limitBytes != noCgroupLimit {
		return limitBytes
	}
	return DefaultBytes
}

const noCgroupLimit = math.MaxInt64

func getCgroupLimitBytes() int64 {
	limitBytes, err := memlimit.FromCgroup()
	if err != nil {
		return noCgroupLimit
	}
	return int64(limitBytes)
}

// CheckCgroupLimit returns an error if the kernel would kill or throttle a process that stays within totalBytes.
func CheckCgroupLimit(totalBytes int64) error {
	// The kernel rounds a limit down to whole pages.
	if limitBytes := getCgroupLimitBytes(); totalBytes-int64(os.Getpagesize()) >= limitBytes {
		return fmt.Errorf("memory budget %s (%d bytes) exceeds the cgroup's memory limit of %s (%d bytes): lower or omit --memory-budget, or raise the limit",
			humanize.IBytes(uint64(totalBytes)), totalBytes, humanize.IBytes(uint64(limitBytes)), limitBytes)
	}
	if limitBytes := cgroupstat.ReadThrottlingLimitBytes(); totalBytes/100*maxUsedPercent > limitBytes {
		return fmt.Errorf("%d%% of the memory budget %s exceed the cgroup's memory.high of %s, above which the kernel stalls the process: lower or omit --memory-budget, or raise memory.high",
			maxUsedPercent, humanize.IBytes(uint64(totalBytes)), humanize.IBytes(uint64(limitBytes)))
	}
	return nil
}

// hasRoomForOthers reports whether a cgroup's limit was not chosen for a process of totalBytes alone.
func hasRoomForOthers(cgroupLimitBytes, totalBytes int64) bool {
	return cgroupLimitBytes > totalBytes*5/4
}

// CheckDataDirectory returns an error if files in directory, which need not exist, would take the memory that the cgroup has for totalBytes.
func CheckDataDirectory(directory string, totalBytes int64) error {
	limitBytes := getCgroupLimitBytes()
	if hasRoomForOthers(limitBytes, totalBytes) || !cgroupstat.IsMemoryBacked(directory) {
		return nil
	}
	return fmt.Errorf("data directory %s is on a tmpfs or ramfs, whose files count against the cgroup's memory limit of %s beside the memory budget of %s: put --data-dir on a disk",
		directory, humanize.IBytes(uint64(limitBytes)), humanize.IBytes(uint64(totalBytes)))
}
