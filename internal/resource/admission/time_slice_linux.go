package admission

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// timeSlice is about a sixth of the kernel's default. See journal/write-latency-control.md.
const timeSlice = 500 * time.Microsecond

// ShortenTimeSlices lets a thread of this process that wakes preempt other processes, without a larger share of the
// CPUs. New threads inherit the setting. It needs no privilege, and has no effect before Linux 6.12.
func ShortenTimeSlices() error {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return err
	}
	for _, thread := range threads {
		attributes, err := unix.SchedGetAttr(thread.PID, 0)
		if err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			err = unix.SchedSetAttr(thread.PID, attributes, 0)
		}
		// ESRCH means that the thread has ended.
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
