package budget

import "levee.example/levee/internal/base/cgroupstat"

const (
	// The monitor withholds memory from the ledger while the non-reclaimable memory exceeds
	// maxUsedPercent of the budget, or the room for garbage is below minGarbagePercent.
	maxUsedPercent    = 83
	minGarbagePercent = 9
	// Room for garbage above ampleGarbagePercent saves little CPU time, so it may become a second burst margin.
	ampleGarbagePercent = 18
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
	// isCgroupShared means that the cgroup's limit has room for other large processes. Its dirty pages
	// and slabs may then be theirs, and the kernel has no reason to keep them within the budget.
	isCgroupShared bool
	// mappedFileBytes is the resident part of the executable and its libraries.
	mappedFileBytes int64
	majorFaultCount int64
	// usableBytes is that of the allowance.
	usableBytes int64
}

// SetSocketQueueBytes reports the data in the kernel's queues of the client sockets. The monitor
// needs it if the cgroup is shared or does not count sockets, which is the default of version 1.
func (p *Plan) SetSocketQueueBytes(sizeBytes int64) { p.socketQueueBytes.Store(sizeBytes) }

// getKernelBytes returns the sockets, dirty pages and other memory that the kernel holds for the member.
func (p *Plan) getKernelBytes(usage memoryUsage) int64 {
	queueBytes := p.socketQueueBytes.Load()
	if usage.isCgroupShared {
		return queueBytes
	}
	return usage.cgroup.GetNonReclaimableBytes() - usage.cgroup.AnonymousBytes + max(queueBytes-usage.cgroup.SocketBytes, 0)
}

// getForeignBytes returns the resident memory outside the Go runtime, which is mostly Pebble's.
func (u memoryUsage) getForeignBytes() int64 { return max(u.anonymousBytes-u.runtimeBytes, 0) }

// getAllocatorOverheadBytes returns the planned memory outside the Go runtime beside Plan.IndexCache.
func (p *Plan) getAllocatorOverheadBytes() int64 { return p.IndexBytes / 10 }

// getBurstMarginBytes returns the growth to expect between two measurements: Pebble's memtables and pinned
// blocks, dirty pages, sockets, and large allocations above the Go memory limit.
func (u memoryUsage) getBurstMarginBytes() int64 { return 4<<20 + u.usableBytes*3/100 }

// pressureState is how the member responds to its measured memory.
type pressureState struct {
	runtimeLimitBytes int64
	withheldBytes     int64
	// isShedding means that withheldBytes has reached the pools, after the caches.
	isShedding bool
	// collectionCount is that of the measurement which set withheldBytes.
	collectionCount uint64
}

// getCollectionLimitBytes returns the Go memory limit. Garbage always fills the heap up to it, so it
// stays below state.runtimeLimitBytes while that costs little.
func (p *Plan) getCollectionLimitBytes(state pressureState, usage memoryUsage) int64 {
	spareBytes := state.runtimeLimitBytes - usage.liveBytes - usage.usableBytes*ampleGarbagePercent/100
	return state.runtimeLimitBytes - min(max(spareBytes, 0), usage.getBurstMarginBytes())
}

// computePressure is the monitor's policy.
func (p *Plan) computePressure(previous pressureState, usage memoryUsage, ledger LedgerStatus) pressureState {
	state, kernelBytes, usableBytes := previous, p.getKernelBytes(usage), usage.usableBytes
	// The Go runtime gets what the C allocator's planned or actual size leaves, whichever is larger.
	foreignBytes := usage.getForeignBytes()
	if !isPebbleOnGoHeap {
		foreignBytes = max(foreignBytes, p.IndexCache.getStatus().limitBytes+p.getAllocatorOverheadBytes())
	}
	processBytes := min(usableBytes*processPercent/100, min(usableBytes*totalPercent/100, usableBytes*maxUsedPercent/100-usage.getBurstMarginBytes())-kernelBytes)
	state.runtimeLimitBytes = max(processBytes-foreignBytes, usableBytes/3)

	measuredExcessBytes := usage.anonymousBytes + kernelBytes - usableBytes*maxUsedPercent/100
	excessBytes := max(usage.liveBytes+usableBytes*minGarbagePercent/100-state.runtimeLimitBytes, measuredExcessBytes)
	hasCollected := usage.collectionCount != previous.collectionCount
	if measuredExcessBytes > 0 || hasCollected && excessBytes > 0 {
		// Withholding memory that nobody uses releases nothing, but stops the growth while a collection runs.
		state.withheldBytes = max(state.withheldBytes, ledger.UnusedSharedBytes)
	}
	// A change shows only after the next collections, so each one corrects half of the error.
	if hasCollected {
		state.withheldBytes = min(max(state.withheldBytes+excessBytes/2, 0), ledger.SharedBytes)
		state.collectionCount = usage.collectionCount
	}
	state.isShedding = state.withheldBytes > 0 &&
		ledger.SharedBytes-ledger.BorrowedBytes-state.withheldBytes < ledger.SharedBytes/residentReserveDivisor
	return state
}
