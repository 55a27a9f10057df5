package budget

import "levee.example/levee/internal/cgroupstat"

const (
	// processPercent is the share of the budget for the Go runtime and the C allocator
	// together. It shrinks if the kernel's memory would take the sum past totalPercent.
	processPercent = 72
	totalPercent   = 79
	// Shedding starts and stops at these shares of the budget in non-reclaimable memory.
	sheddingStartPercent = 81
	sheddingStopPercent  = 78
	// The garbage collector's cost is inverse to what the live memory leaves of
	// the Go memory limit. The scan cache shrinks to keep that at targetLivePercent,
	// and shedding starts at maxLivePercent.
	targetLivePercent = 80
	maxLivePercent    = 92
	// maxCacheShrinkPercent of the scan cache leaves lists enough to make progress.
	maxCacheShrinkPercent = 60
)

// memoryUsage is one measurement of the process.
type memoryUsage struct {
	anonymousBytes int64
	// runtimeBytes is the resident memory of the Go runtime, garbage included.
	runtimeBytes int64
	// liveBytes is the part of runtimeBytes that the last garbage collection could not free.
	liveBytes       int64
	collectionCount uint64
	// cgroup is zero if the process has none.
	cgroup cgroupstat.Memory
}

// getKernelBytes returns the sockets, dirty pages and other memory that the kernel holds
// for the member. It returns zero if other large processes share the cgroup.
func (p *Plan) getKernelBytes(usage memoryUsage) int64 {
	if usage.cgroup.AnonymousBytes > usage.anonymousBytes+p.TotalBytes/20 {
		return 0
	}
	return usage.cgroup.GetNonReclaimableBytes() - usage.cgroup.AnonymousBytes
}

// pressureState is how the member responds to its measured memory.
type pressureState struct {
	runtimeLimitBytes int64
	cacheShrinkBytes  int64
	isShedding        bool
	// collectionCount is that of the measurement which set cacheShrinkBytes.
	collectionCount uint64
}

// computePressure is the monitor's policy.
func (p *Plan) computePressure(previous pressureState, usage memoryUsage) pressureState {
	state, kernelBytes := previous, p.getKernelBytes(usage)
	// The Go runtime gets what the C allocator's planned or actual size leaves, whichever is larger.
	foreignBytes := max(usage.anonymousBytes-usage.runtimeBytes, 0)
	if !isPebbleOnGoHeap {
		foreignBytes = max(foreignBytes, p.IndexBytes)
	}
	processBytes := min(p.TotalBytes*processPercent/100, p.TotalBytes*totalPercent/100-kernelBytes)
	state.runtimeLimitBytes = max(processBytes-foreignBytes, p.TotalBytes/3)

	// A change shows only after the next collections, so each one corrects half of the error.
	if usage.collectionCount != previous.collectionCount {
		excessBytes := usage.liveBytes - state.runtimeLimitBytes*targetLivePercent/100
		state.cacheShrinkBytes = min(max(previous.cacheShrinkBytes+excessBytes/2, 0), p.ScanCacheBytes*maxCacheShrinkPercent/100)
		state.collectionCount = usage.collectionCount
	}

	usedPercent, livePercent := int64(sheddingStartPercent), int64(maxLivePercent)
	if previous.isShedding {
		usedPercent, livePercent = sheddingStopPercent, (targetLivePercent+maxLivePercent)/2
	}
	state.isShedding = usage.anonymousBytes+kernelBytes > p.TotalBytes*usedPercent/100 || usage.liveBytes > state.runtimeLimitBytes*livePercent/100
	return state
}
