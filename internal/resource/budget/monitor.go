package budget

import (
	"context"
	"log/slog"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/cgroupstat"
)

const (
	// The monitor measures every monitorInterval, and sooner if growth at
	// burstBytesPerSecond could take the memory to maxUsedPercent before then.
	monitorInterval     = 200 * time.Millisecond
	minMonitorInterval  = 20 * time.Millisecond
	burstBytesPerSecond = 200 << 20
	// threadUpdateInterval is how often the CPU limits are read.
	threadUpdateInterval = time.Second
	// collectionInterval is how often a member collects garbage while memory is withheld,
	// because it may allocate too little to learn that its live memory has shrunk.
	collectionInterval = time.Second
	// trimInterval limits how often the C allocator is locked to return its free pages.
	trimInterval = 2 * time.Second
)

// LimitRuntime holds the process to totalBytes in the time before Enforce runs, in which the store opens and sizes its shards by the thread count.
func LimitRuntime(totalBytes int64) {
	debug.SetMemoryLimit(totalBytes * (processPercent - indexPercent) / 100)
	newThreadLimiter().updateThreadCount(totalBytes)
	_ = disableHugePages() // Enforce reports the error.
}

// Enforce holds the whole process to the budget of target until ctx ends. It resizes the ledger and sets
// the Go memory limit, and because accounting can be wrong, it measures the real usage and withholds
// memory from the ledger as that nears the budget. A process has one call at a time.
func (p *Plan) Enforce(ctx context.Context, target *Target, logger *slog.Logger, registerer prometheus.Registerer) {
	if err := disableHugePages(); err != nil {
		logger.Warn("cannot turn transparent huge pages off, so released memory may stay charged to the cgroup", "error", err)
	}
	m := &monitor{
		plan: p, target: target, logger: logger, cgroup: newCgroupMonitor(logger), threads: newThreadLimiter(),
		threadUpdate: rate.Sometimes{Interval: threadUpdateInterval}, trim: rate.Sometimes{Interval: trimInterval},
		logged: allowance{budgetBytes: p.TotalBytes, usableBytes: p.TotalBytes}, collectionTime: time.Now(),
	}
	recordMetrics := registerMonitorMetrics(registerer)
	for {
		allowed, usage := m.measureMemory()
		m.applyAllowance(allowed)
		m.applyPressure(usage)
		recordMetrics(allowed, usage, m.state)
		select {
		case <-time.After(p.getMonitorInterval(usage)):
		case <-ctx.Done():
			return
		}
	}
}

// monitor is the state of Enforce.
type monitor struct {
	plan               *Plan
	target             *Target
	logger             *slog.Logger
	cgroup             *cgroupMonitor
	threads            threadLimiter
	threadUpdate, trim rate.Sometimes
	thrashing          thrashingControl
	logged             allowance
	state              pressureState
	// otherProcessBytes is the last result of getOtherProcessBytes.
	otherProcessBytes int64
	// collectionTime is when state.collectionCount last changed.
	collectionTime time.Time
}

func (m *monitor) measureMemory() (allowed allowance, usage memoryUsage) {
	cgroupMemory, limits := m.cgroup.measureCgroup()
	allowed.budgetBytes, allowed.isUnconfirmed = m.target.resolveBudget(limits)
	usage = measureProcess()
	usage.cgroup, usage.isCgroupShared = cgroupMemory, hasRoomForOthers(limits.HardBytes, allowed.budgetBytes)
	if allowed.limitBytes = limits.GetLowestBytes(); allowed.limitBytes != cgroupstat.NoLimit {
		// Memory that this process releases between the two reads looks like another process's, but not twice in a row.
		otherBytes := m.plan.getOtherProcessBytes(usage, allowed.budgetBytes)
		allowed.otherProcessBytes, m.otherProcessBytes = min(otherBytes, m.otherProcessBytes), otherBytes
	}
	usage.usableBytes = m.thrashing.limitUsableBytes(time.Now(), usage, allowed.getAvailableBytes())
	allowed.usableBytes, allowed.isThrashing = usage.usableBytes, m.thrashing.isThrashing()
	return allowed, usage
}

// applyAllowance resizes the ledger and the threads, or asks for a smaller plan.
func (m *monitor) applyAllowance(allowed allowance) {
	p := m.plan
	m.logged = allowed.logChanges(m.logger, m.logged)
	p.resizeLedger(allowed.usableBytes)
	if replacementBytes := p.findReplacementBytes(allowed.budgetBytes, allowed.getAvailableBytes(), m.target.minimumBytes); replacementBytes == 0 {
		p.budgetBytes.Store(allowed.budgetBytes)
	} else if len(p.replacementBudgets) == 0 {
		p.replacementBudgets <- replacementBytes
	}
	m.threadUpdate.Do(func() {
		if threadCount, hasChanged := m.threads.updateThreadCount(allowed.budgetBytes); hasChanged {
			m.logger.Info("changed the number of threads", "thread_count", threadCount)
		}
	})
}

// applyPressure sets the Go memory limit and the withheld memory.
func (m *monitor) applyPressure(usage memoryUsage) {
	p, previous := m.plan, m.state
	m.state = p.computePressure(previous, usage, p.GetStatus())
	debug.SetMemoryLimit(p.getCollectionLimitBytes(m.state, usage))
	p.SetWithheldBytes(m.state.withheldBytes)
	if !isPebbleOnGoHeap {
		residentBytes := usage.getForeignBytes() - p.getAllocatorOverheadBytes()
		p.IndexCache.setResidentBytes(residentBytes)
		if residentBytes > p.IndexCache.getStatus().limitBytes+usage.usableBytes/100 {
			m.trim.Do(trimAllocator)
		}
	}
	if m.state.isShedding != previous.isShedding {
		m.logger.Warn("memory shedding changed", "is_shedding", m.state.isShedding, "anonymous_bytes", usage.anonymousBytes, "kernel_bytes", p.getKernelBytes(usage),
			"live_bytes", usage.liveBytes, "runtime_limit_bytes", m.state.runtimeLimitBytes, "usable_bytes", usage.usableBytes)
	}
	if m.state.collectionCount != previous.collectionCount {
		m.collectionTime = time.Now()
	}
	// An idle process would keep its heap above a lowered limit.
	if (m.state.withheldBytes > 0 || usage.runtimeBytes > m.state.runtimeLimitBytes) && time.Since(m.collectionTime) > collectionInterval {
		debug.FreeOSMemory()
	}
}

func (p *Plan) getMonitorInterval(usage memoryUsage) time.Duration {
	marginBytes := usage.usableBytes*maxUsedPercent/100 - usage.anonymousBytes - p.getKernelBytes(usage)
	return min(max(time.Duration(float64(marginBytes)/burstBytesPerSecond*float64(time.Second)), minMonitorInterval), monitorInterval)
}

// measureProcess leaves the cgroup's fields and usableBytes zero.
func measureProcess() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	runtimeBytes := getBytes(0) - getBytes(1)
	// Stacks and the runtime's metadata are live too. Systems without /proc have only the runtime's own figures.
	usage := memoryUsage{
		anonymousBytes: runtimeBytes, runtimeBytes: runtimeBytes,
		liveBytes: runtimeBytes - getBytes(2) - getBytes(3) - getBytes(4) + getBytes(5), collectionCount: samples[6].Value.Uint64(),
	}
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil {
			usage.anonymousBytes, usage.mappedFileBytes = int64(status.RssAnon), int64(status.RssFile)
		}
	}
	var resources syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &resources) == nil {
		usage.majorFaultCount = resources.Majflt
	}
	return usage
}
