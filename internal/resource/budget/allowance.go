package budget

import (
	"log/slog"

	"levee.example/levee/internal/base/cgroupstat"
)

const (
	// executableBytes is the part of the executable that must stay in the page cache. The 17% of a
	// budget above maxUsedPercent hold it, unless other processes leave less than MinimumBytes.
	executableBytes = MinimumBytes * (100 - maxUsedPercent) / 100
	// The kernel's counters of a cgroup and of a process lag by different amounts, so a difference
	// below 1/counterErrorDivisor of the budget is not taken for another process.
	counterErrorDivisor = 20
	// minUsableBytes is the least to which other processes and thrashing lower the usable memory. Below it a member can serve no client.
	minUsableBytes = MinimumBytes * 2 / 3
	// A change of the usable memory is logged once it reaches 1/loggedChangeDivisor of the budget.
	loggedChangeDivisor = 5
)

// allowance is the memory that a process may use at one time.
type allowance struct {
	budgetBytes int64
	// isUnconfirmed is the result of Target.resolveBudget.
	isUnconfirmed bool
	// limitBytes is the cgroup's lowest limit, and otherProcessBytes what other processes hold under it.
	limitBytes, otherProcessBytes int64
	isThrashing                   bool
	// usableBytes <= budgetBytes is what remains beside other processes, and without thrashing.
	usableBytes int64
}

// getOtherProcessBytes returns the memory that the cgroup holds for other processes, and that getKernelBytes omits.
func (p *Plan) getOtherProcessBytes(usage memoryUsage, budgetBytes int64) int64 {
	otherBytes := usage.cgroup.AnonymousBytes - usage.anonymousBytes
	if usage.isCgroupShared {
		// Dirty pages are left out: the kernel keeps them to a fraction of the memory that is free.
		otherBytes += usage.cgroup.SharedMemoryBytes + max(usage.cgroup.SocketBytes-p.socketQueueBytes.Load(), 0)
	}
	if otherBytes < budgetBytes/counterErrorDivisor {
		return 0
	}
	return otherBytes
}

// getAvailableBytes returns the part of the budget that fits in the limit beside the other processes and the executable.
func (a allowance) getAvailableBytes() int64 {
	if a.otherProcessBytes == 0 || a.limitBytes == cgroupstat.NoLimit {
		return a.budgetBytes
	}
	freeBytes := a.limitBytes - a.otherProcessBytes
	return min(a.budgetBytes, max(min(freeBytes, (freeBytes-executableBytes)/maxUsedPercent*100), minUsableBytes))
}

// logChanges logs how a differs from the allowance that was logged last, and returns the new such allowance.
func (a allowance) logChanges(logger *slog.Logger, logged allowance) allowance {
	if a.isUnconfirmed && !logged.isUnconfirmed {
		logger.Warn("no memory limit is visible, so the member may be killed if the machine or a parent cgroup has less than its memory budget: "+
			"set --memory-budget, or a limit on the member's own cgroup", "budget_bytes", a.budgetBytes)
	}
	if a.budgetBytes != logged.budgetBytes {
		logger.Warn("the memory budget has changed", "budget_bytes", a.budgetBytes, "previous_budget_bytes", logged.budgetBytes)
	}
	if a.isThrashing && !logged.isThrashing {
		logger.Warn("the kernel evicts pages that the member uses, so it lowers its memory usage", "usable_bytes", a.usableBytes, "budget_bytes", a.budgetBytes)
	}
	missingBytes, loggedMissingBytes := a.budgetBytes-a.usableBytes, logged.budgetBytes-logged.usableBytes
	changedBytes := max(missingBytes-loggedMissingBytes, loggedMissingBytes-missingBytes)
	switch {
	case missingBytes == 0 && loggedMissingBytes > 0:
		logger.Info("the whole memory budget is usable again", "budget_bytes", a.budgetBytes)
	case changedBytes >= a.budgetBytes/loggedChangeDivisor || loggedMissingBytes == 0 && missingBytes >= 2*a.budgetBytes/counterErrorDivisor:
		logger.Warn("other processes or memory pressure leave only a part of the memory budget usable",
			"usable_bytes", a.usableBytes, "budget_bytes", a.budgetBytes, "other_process_bytes", a.otherProcessBytes)
	default:
		a.usableBytes = a.budgetBytes - loggedMissingBytes
	}
	return a
}
