//go:build !linux

package cgroupstat

import (
	"fmt"
	"runtime"
)

// OpenOwn returns the reader of this process's cgroup.
func OpenOwn() (Reader, error) { return nil, fmt.Errorf("%s has no cgroups", runtime.GOOS) }
