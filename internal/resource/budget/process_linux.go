package budget

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// disableHugePages turns transparent huge pages off for the Go heap and the C allocator. A huge page that the process
// releases in part stays charged to its cgroup, and khugepaged makes released pages resident again.
func disableHugePages() error { return unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) }

// countAllowedCPUs returns the size of the current affinity mask. runtime.NumCPU is its size at the start.
func countAllowedCPUs() int {
	var mask unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &mask) != nil {
		return runtime.NumCPU()
	}
	return mask.Count()
}
