package budget

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func registerMonitorMetrics(registerer prometheus.Registerer) (record func(allowance, memoryUsage, pressureState)) {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "levee_memory_" + name, Help: help})
	}
	anonymous := newGauge("anonymous_bytes", "Measured anonymous memory of the process.")
	runtimeTotal := newGauge("runtime_bytes", "Resident memory of the Go runtime, garbage included.")
	runtimeLimit := newGauge("runtime_limit_bytes", "The Go memory limit.")
	live := newGauge("live_bytes", "Memory of the Go runtime that the last garbage collection could not free.")
	withheld := newGauge("withheld_bytes", "Shared memory that is not lent, because measured memory exceeds the ledger.")
	shedding := newGauge("shedding", "1 while measured memory is near the budget and the pools admit less.")
	thrashing := newGauge("thrashing", "1 while the kernel evicts pages that the process uses.")
	unconfirmed := newGauge("budget_unconfirmed", "1 if neither --memory-budget nor a visible cgroup limit determines the budget.")
	usable := newGauge("usable_bytes", "The part of the budget that other processes and memory pressure leave.")
	otherProcesses := newGauge("other_processes_bytes", "Non-reclaimable memory of other processes under the same cgroup limit.")
	cgroup := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "levee_memory_cgroup_bytes", Help: "Non-reclaimable memory of the process's cgroup."}, []string{"type"})
	return func(allowed allowance, usage memoryUsage, state pressureState) {
		anonymous.Set(float64(usage.anonymousBytes))
		runtimeTotal.Set(float64(usage.runtimeBytes))
		runtimeLimit.Set(float64(state.runtimeLimitBytes))
		live.Set(float64(usage.liveBytes))
		withheld.Set(float64(state.withheldBytes))
		setFlag(shedding, state.isShedding)
		setFlag(thrashing, allowed.isThrashing)
		setFlag(unconfirmed, allowed.isUnconfirmed)
		usable.Set(float64(allowed.usableBytes))
		otherProcesses.Set(float64(allowed.otherProcessBytes))
		for memoryType, sizeBytes := range map[string]int64{
			"anonymous": usage.cgroup.AnonymousBytes, "kernel": usage.cgroup.KernelBytes, "socket": usage.cgroup.SocketBytes,
			"dirty": usage.cgroup.DirtyBytes, "shared": usage.cgroup.SharedMemoryBytes,
		} {
			cgroup.WithLabelValues(memoryType).Set(float64(sizeBytes))
		}
	}
}

func setFlag(gauge prometheus.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
