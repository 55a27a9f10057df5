package localcluster

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"levee.example/levee/internal/base/cgroupstat"
)

// clockTickDuration is the unit of the times in /proc, on every architecture that Go supports.
const clockTickDuration = 10 * time.Millisecond

// Usage is a member's resource usage. Without cgroups, only AnonymousBytes and
// SharedMemoryBytes of the memory fields are set. Without /proc, a running
// process contributes nothing.
type Usage struct {
	// The counters are cumulative over all starts of the member.
	CPUTime time.Duration
	// KernelCPUTime is the part of CPUTime in kernel mode.
	KernelCPUTime  time.Duration
	DiskReadBytes  int64
	DiskWriteBytes int64
	OOMKillCount   int64

	cgroupstat.Memory
}

func (u *Usage) addCounters(other Usage) {
	u.CPUTime += other.CPUTime
	u.KernelCPUTime += other.KernelCPUTime
	u.DiskReadBytes += other.DiskReadBytes
	u.DiskWriteBytes += other.DiskWriteBytes
}

// GetUsage returns the member's current usage, whether it runs or not.
func (m *Member) GetUsage() (Usage, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var usage Usage
	if m.process != nil {
		usage = m.process.getUsage()
	}
	usage.addCounters(m.earlierUsage)
	if m.cgroup != nil {
		if err := m.cgroup.readMemoryUsage(&usage); err != nil {
			return Usage{}, fmt.Errorf("read the cgroup of %s: %w", m.Name, err)
		}
	}
	return usage, nil
}

func (p *process) getUsage() Usage {
	if !p.hasExited() {
		if usage, err := readProcessUsage(p.id); err == nil {
			return usage
		}
		// Either the process has just exited, or the system has no /proc.
		select {
		case <-p.exited:
		case <-time.After(10 * time.Millisecond):
			return Usage{}
		}
	}
	return getExitedProcessUsage(p.state)
}

func readProcessUsage(processID int) (Usage, error) {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	// A kernel without task I/O accounting leaves these counters at zero.
	diskCounters, _ := entry.IO()
	return Usage{
		CPUTime:        time.Duration(stat.UTime+stat.STime) * clockTickDuration,
		KernelCPUTime:  time.Duration(stat.STime) * clockTickDuration,
		DiskReadBytes:  int64(diskCounters.ReadBytes),
		DiskWriteBytes: int64(diskCounters.WriteBytes),
		Memory:         cgroupstat.Memory{AnonymousBytes: int64(status.RssAnon), SharedMemoryBytes: int64(status.RssShmem)},
	}, nil
}

func getExitedProcessUsage(state *os.ProcessState) Usage {
	const blockSizeBytes = 512
	usage := Usage{CPUTime: state.UserTime() + state.SystemTime(), KernelCPUTime: state.SystemTime()}
	if resourceUsage, ok := state.SysUsage().(*syscall.Rusage); ok {
		usage.DiskReadBytes = resourceUsage.Inblock * blockSizeBytes
		usage.DiskWriteBytes = resourceUsage.Oublock * blockSizeBytes
	}
	return usage
}

// ThreadStates counts the threads of a member at one moment.
type ThreadStates struct {
	// RunnableCount threads run, or wait for a core or for the CPU quota.
	RunnableCount int
	// UninterruptibleCount threads are blocked in the kernel, which is nearly always for the disk or for a page of its cache.
	UninterruptibleCount int
}

// ReadThreadStates returns zeros if the member does not run, or the system has no /proc.
func (m *Member) ReadThreadStates() (states ThreadStates) {
	// A thread that exits between the two reads has no state.
	threads, _ := procfs.AllThreads(m.GetProcessID())
	for _, thread := range threads {
		switch stat, _ := thread.Stat(); stat.State {
		case "R":
			states.RunnableCount++
		case "D":
			states.UninterruptibleCount++
		}
	}
	return states
}
