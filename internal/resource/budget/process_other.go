//go:build !linux

package budget

import "runtime"

// disableHugePages does nothing, because only Linux has transparent huge pages.
func disableHugePages() error { return nil }

func countAllowedCPUs() int { return runtime.NumCPU() }
