package cgroupstat

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
)

// ReadCPULimit returns the lowest CPU quota of c and its ancestors, in cores, or positive infinity.
// Under version 1, c must be in the hierarchy of the cpu controller.
func (c Cgroup) ReadCPULimit() (coreCount float64, _ error) {
	coreCount = math.Inf(1)
	for ancestor := range c.iterateAncestors {
		quota, period, err := ancestor.readCPUQuota()
		if err != nil {
			return 0, err
		}
		if quota > 0 {
			coreCount = min(coreCount, float64(quota)/float64(period))
		}
	}
	return coreCount, nil
}

// readCPUQuota returns a quota that is not positive if c has none.
func (c Cgroup) readCPUQuota() (quotaMicroseconds, periodMicroseconds int64, err error) {
	if !c.IsUnified {
		quotaMicroseconds, quotaErr := c.readInteger("cpu.cfs_quota_us", 0)
		periodMicroseconds, periodErr := c.readInteger("cpu.cfs_period_us", 0)
		return quotaMicroseconds, periodMicroseconds, errors.Join(quotaErr, periodErr)
	}
	path := filepath.Join(c.Directory, "cpu.max")
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) || strings.HasPrefix(string(content), "max ") {
		return 0, 0, nil
	}
	if err != nil {
		return 0, 0, err
	}
	if _, err := fmt.Sscan(string(content), &quotaMicroseconds, &periodMicroseconds); err != nil {
		return 0, 0, fmt.Errorf("parse %s: %w", path, err)
	}
	return quotaMicroseconds, periodMicroseconds, nil
}
