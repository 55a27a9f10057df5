package budget

import (
	"fmt"
	"math"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// GetDefaultBytes returns the memory limit of the process's cgroup, or
// DefaultBytes if it has none.
func GetDefaultBytes() int64 {
	if limitBytes := getCgroupLimitBytes(); limitBytes != noCgroupLimit {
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

// CheckCgroupLimit returns an error if the kernel would kill the process before it has used totalBytes.
func CheckCgroupLimit(totalBytes int64) error {
	// The kernel rounds a limit down to whole pages.
	if limitBytes := getCgroupLimitBytes(); totalBytes-int64(os.Getpagesize()) >= limitBytes {
		return fmt.Errorf("memory budget %s (%d bytes) exceeds the cgroup's memory limit of %s (%d bytes): lower or omit --memory-budget, or raise the limit",
			humanize.IBytes(uint64(totalBytes)), totalBytes, humanize.IBytes(uint64(limitBytes)), limitBytes)
	}
	return nil
}
