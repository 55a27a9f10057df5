package cgroupstat

import (
	"errors"
	"math"
	"os"
)

// NoLimit is the value of a limit that is not set.
const NoLimit = math.MaxInt64

// Limits holds the lowest memory limits of a cgroup and its ancestors.
type Limits struct {
	// HardBytes is memory.max or memory.limit_in_bytes, above which the kernel kills a process.
	HardBytes int64
	// ThrottlingBytes is memory.high, above which the kernel stalls a process.
	ThrottlingBytes int64
	// Holder is the cgroup whose usage the kernel compares with the lowest limit. Without a limit, it is the cgroup itself.
	Holder Cgroup
}

// GetLowestBytes returns the lower of HardBytes and ThrottlingBytes.
func (l Limits) GetLowestBytes() int64 { return min(l.HardBytes, l.ThrottlingBytes) }

// ReadLimits returns the current limits that apply to the processes of c.
func (c Cgroup) ReadLimits() (Limits, error) {
	limits := Limits{HardBytes: NoLimit, ThrottlingBytes: NoLimit, Holder: c}
	for ancestor := range c.iterateAncestors {
		hardBytes, throttlingBytes, err := ancestor.readLimitFiles()
		if err != nil {
			return Limits{}, err
		}
		// Of two equal limits the ancestor's is reached first, because its usage includes that of its children.
		if lowestBytes := min(hardBytes, throttlingBytes); lowestBytes != NoLimit && lowestBytes <= limits.GetLowestBytes() {
			limits.Holder = ancestor
		}
		limits.HardBytes, limits.ThrottlingBytes = min(limits.HardBytes, hardBytes), min(limits.ThrottlingBytes, throttlingBytes)
	}
	return limits, nil
}

func (c Cgroup) readLimitFiles() (hardBytes, throttlingBytes int64, err error) {
	if c.IsUnified {
		hardBytes, hardErr := c.readInteger("memory.max", NoLimit)
		throttlingBytes, throttlingErr := c.readInteger("memory.high", NoLimit)
		return hardBytes, throttlingBytes, errors.Join(hardErr, throttlingErr)
	}
	if hardBytes, err = c.readInteger("memory.limit_in_bytes", NoLimit); err != nil {
		return 0, 0, err
	}
	if c.Directory == c.mountPoint {
		// This row covers the ancestors outside the mount.
		stat, err := c.readCounters("memory.stat")
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, 0, err
		}
		if inheritedBytes, isReported := stat["hierarchical_memory_limit"]; isReported {
			hardBytes = min(hardBytes, inheritedBytes)
		}
	}
	// Version 1 reports no limit as NoLimit rounded down to whole pages.
	if hardBytes > NoLimit-int64(os.Getpagesize()) {
		hardBytes = NoLimit
	}
	return hardBytes, NoLimit, nil
}
