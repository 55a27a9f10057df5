package admission

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// rusageBlockBytes is the unit of getrusage's block counts.
const rusageBlockBytes = 512

// measureStep reads the counters of the step's thread. They include read-ahead that it
// requested and pages that it dirtied, and exclude reads that the page cache served.
func (*realMachine) measureStep(step func()) cost {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readThreadCost()
	step()
	end := readThreadCost()
	return cost{CPU: end[CPU] - start[CPU], Disk: end[Disk] - start[Disk]}
}

// readThreadCost ignores errors, which only invalid arguments cause. The CPU time of getrusage advances only at ticks.
func readThreadCost() cost {
	var usage unix.Rusage
	var cpuTime unix.Timespec
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage)
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpuTime)
	return cost{CPU: time.Duration(cpuTime.Nano()).Seconds(), Disk: float64(usage.Inblock+usage.Oublock) * rusageBlockBytes}
}
