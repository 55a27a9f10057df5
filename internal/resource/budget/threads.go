package budget

import (
	"math"
	"os"
	"runtime"

	"levee.example/levee/internal/base/cgroupstat"
)

const (
	// Each thread that runs Go code has its own allocation caches, and idle ones
	// cost CPU in wakeups, so their number follows the budget.
	bytesPerThread     = 256 << 20
	minimumThreadCount = 4
	// Up to baseThreadCount, a thread needs only baseBytesPerThread. With fewer threads, the workers
	// of one class of bulk work occupy them all, and the runtime polls the network only every 10 ms.
	baseThreadCount    = 8
	baseBytesPerThread = 64 << 20
	// singleCoreThreadCount lets requests be read while another thread is in fsync. See journal/budget-on-real-hosts.md.
	singleCoreThreadCount = 2
)

// computeThreadCount returns GOMAXPROCS for a budget, and for the coreCount that the CPU affinity and quota permit.
func computeThreadCount(budgetBytes int64, coreCount float64) int {
	budgetCount := max(minimumThreadCount, min(budgetBytes/baseBytesPerThread, baseThreadCount), budgetBytes/bytesPerThread)
	return min(max(int(math.Ceil(coreCount)), singleCoreThreadCount), int(budgetCount))
}

// threadLimiter replaces the Go runtime's own updates of GOMAXPROCS, which end once a program sets it.
type threadLimiter struct {
	// cgroup is zero if the process has none.
	cgroup cgroupstat.Cgroup
}

func newThreadLimiter() threadLimiter {
	cgroup, _ := cgroupstat.FindOwn("cpu") // Without a cgroup there is no quota.
	return threadLimiter{cgroup}
}

// updateThreadCount sets GOMAXPROCS from the current CPU limits, unless the environment sets it.
func (l threadLimiter) updateThreadCount(budgetBytes int64) (threadCount int, hasChanged bool) {
	if os.Getenv("GOMAXPROCS") != "" {
		return runtime.GOMAXPROCS(0), false
	}
	coreCount := float64(countAllowedCPUs())
	if l.cgroup != (cgroupstat.Cgroup{}) {
		if quota, err := l.cgroup.ReadCPULimit(); err == nil {
			coreCount = min(coreCount, quota)
		}
	}
	threadCount = computeThreadCount(budgetBytes, coreCount)
	return threadCount, runtime.GOMAXPROCS(threadCount) != threadCount
}
