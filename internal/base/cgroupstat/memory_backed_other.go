//go:build !linux

package cgroupstat

// IsMemoryBacked returns false, because only Linux charges files to a cgroup.
func IsMemoryBacked(string) bool { return false }
