package budget

import (
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/base/cgroupstat"
)

// GetDefaultBytes returns the lower of the hard and the throttling limit of the process's cgroup, or
// DefaultBytes if it has none.
func GetDefaultBytes() int64 {
	if limitBytes := readOwnLimits().GetLowestBytes(); limitBytes != cgroupstat.NoLimit {
		return limitBytes
	}
	return DefaultBytes
}

func getAbsentLimits() cgroupstat.Limits {
	return cgroupstat.Limits{HardBytes: cgroupstat.NoLimit, ThrottlingBytes: cgroupstat.NoLimit}
}

// readOwnLimits returns no limit for a process without a readable cgroup.
func readOwnLimits() cgroupstat.Limits {
	if own, err := cgroupstat.FindOwn("memory"); err == nil {
		if limits, err := own.ReadLimits(); err == nil {
			return limits
		}
	}
	return getAbsentLimits()
}

// exceedsHardLimit allows for the kernel's rounding of a limit down to whole pages.
func exceedsHardLimit(totalBytes int64, limits cgroupstat.Limits) bool {
	return totalBytes-int64(os.Getpagesize()) >= limits.HardBytes
}

func exceedsThrottlingLimit(totalBytes int64, limits cgroupstat.Limits) bool {
	return totalBytes/100*maxUsedPercent > limits.ThrottlingBytes
}

// getDeficitBytes returns the part of the budget totalBytes that limits do not permit.
func getDeficitBytes(totalBytes int64, limits cgroupstat.Limits) (deficitBytes int64) {
	if exceedsHardLimit(totalBytes, limits) {
		deficitBytes = totalBytes - limits.HardBytes
	}
	if exceedsThrottlingLimit(totalBytes, limits) {
		deficitBytes = max(deficitBytes, totalBytes-limits.ThrottlingBytes/maxUsedPercent*100)
	}
	return deficitBytes
}

// CheckCgroupLimit returns an error if the kernel would kill or throttle a process that stays within totalBytes.
func CheckCgroupLimit(totalBytes int64) error {
	return checkLimits(totalBytes, readOwnLimits(), "lower or omit --memory-budget, or raise the limit")
}

func checkLimits(totalBytes int64, limits cgroupstat.Limits, advice string) error {
	if limitBytes := limits.HardBytes; exceedsHardLimit(totalBytes, limits) {
		return fmt.Errorf("memory budget %s (%d bytes) exceeds the cgroup's memory limit of %s (%d bytes): %s",
			humanize.IBytes(uint64(totalBytes)), totalBytes, humanize.IBytes(uint64(limitBytes)), limitBytes, advice)
	}
	if limitBytes := limits.ThrottlingBytes; exceedsThrottlingLimit(totalBytes, limits) {
		return fmt.Errorf("%d%% of the memory budget %s exceed the cgroup's memory.high of %s, above which the kernel stalls the process: %s",
			maxUsedPercent, humanize.IBytes(uint64(totalBytes)), humanize.IBytes(uint64(limitBytes)), advice)
	}
	return nil
}

// hasRoomForOthers reports whether a cgroup's limit was not chosen for a process of totalBytes alone.
func hasRoomForOthers(cgroupLimitBytes, totalBytes int64) bool {
	return cgroupLimitBytes > totalBytes*5/4
}

// CheckDataDirectory returns an error if files in directory, which need not exist, would take the memory that the cgroup has for totalBytes.
func CheckDataDirectory(directory string, totalBytes int64) error {
	limitBytes := readOwnLimits().HardBytes
	if hasRoomForOthers(limitBytes, totalBytes) || !cgroupstat.IsMemoryBacked(directory) {
		return nil
	}
	return fmt.Errorf("data directory %s is on a tmpfs or ramfs, whose files count against the cgroup's memory limit of %s beside the memory budget of %s: put --data-dir on a disk",
		directory, humanize.IBytes(uint64(limitBytes)), humanize.IBytes(uint64(totalBytes)))
}
