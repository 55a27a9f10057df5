//go:build !linux

package cgroupstat

import "math"

// ReadThrottlingLimitBytes returns math.MaxInt64, because only Linux has cgroups.
func ReadThrottlingLimitBytes() int64 { return math.MaxInt64 }

// IsMemoryBacked returns false, because only Linux charges files to a cgroup.
func IsMemoryBacked(string) bool { return false }
