package budget

import (
	"context"
	"log/slog"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"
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

// Enforce holds the whole process to the plan until ctx ends. It sets the Go
// memory limit, and because accounting can be wrong, it measures the real usage
// and withholds memory from the ledger as that nears the budget. A process calls it once.
func (p *Plan) Enforce(ctx context.Context, logger *slog.Logger, registerer prometheus.Registerer) {
	if err := disableHugePages(); err != nil {
		logger.Warn("cannot turn transparent huge pages off, so released memory may stay charged to the cgroup", "error", err)
	}
	threads, threadUpdate := newThreadLimiter(), rate.Sometimes{Interval: threadUpdateInterval}
	cgroup := newCgroupMonitor(logger, p.TotalBytes)
	trim := rate.Sometimes{Interval: trimInterval}
	recordMetrics := registerMonitorMetrics(registerer)
	var state pressureState
	for collectionTime := time.Now(); ; {
		threadUpdate.Do(func() {
			if threadCount, hasChanged := threads.updateThreadCount(p.TotalBytes); hasChanged {
				logger.Info("changed the number of threads", "thread_count", threadCount)
			}
		})
		usage, previous := measureProcess(), state
		cgroupMemory, limits := cgroup.measureCgroup()
		usage.cgroup, usage.deficitBytes = cgroupMemory, getDeficitBytes(p.TotalBytes, limits)
		p.reportInsufficientLimit(p.getUsableBytes(usage))
		usage.isCgroupShared = p.isCgroupShared(usage, limits.HardBytes)
		state = p.computePressure(previous, usage, p.GetStatus())
		recordMetrics(usage, state)
		debug.SetMemoryLimit(p.getCollectionLimitBytes(state, usage))
		p.SetWithheldBytes(state.withheldBytes)
		if !isPebbleOnGoHeap {
			residentBytes := usage.getForeignBytes() - p.getAllocatorOverheadBytes()
			p.IndexCache.setResidentBytes(residentBytes)
			if residentBytes > p.IndexCache.getStatus().limitBytes+p.TotalBytes/100 {
				trim.Do(trimAllocator)
			}
		}
		if state.isShedding != previous.isShedding {
			logger.Warn("memory shedding changed", "is_shedding", state.isShedding, "anonymous_bytes", usage.anonymousBytes, "kernel_bytes", p.getKernelBytes(usage),
				"live_bytes", usage.liveBytes, "runtime_limit_bytes", state.runtimeLimitBytes, "budget_bytes", p.TotalBytes)
		}
		if state.collectionCount != previous.collectionCount {
			collectionTime = time.Now()
		}
		if state.withheldBytes > 0 && time.Since(collectionTime) > collectionInterval {
			debug.FreeOSMemory()
		}
		select {
		case <-time.After(p.getMonitorInterval(usage)):
		case <-ctx.Done():
			return
		}
	}
}

// GetInsufficientLimits receives the usable bytes while Enforce finds a cgroup limit to which the plan cannot shrink. The owner must replace the plan.
func (p *Plan) GetInsufficientLimits() <-chan int64 { return p.insufficientLimits }

// reportInsufficientLimit compares usableBytes with the constant sizes and the floors.
func (p *Plan) reportInsufficientLimit(usableBytes int64) {
	if usableBytes < p.TotalBytes*(processPercent-garbagePercent)/100-p.sharedBytes {
		select {
		case p.insufficientLimits <- usableBytes:
		default:
		}
	}
}

func (p *Plan) getMonitorInterval(usage memoryUsage) time.Duration {
	marginBytes := p.getUsableBytes(usage)*maxUsedPercent/100 - usage.anonymousBytes - p.getKernelBytes(usage)
	return min(max(time.Duration(float64(marginBytes)/burstBytesPerSecond*float64(time.Second)), minMonitorInterval), monitorInterval)
}

// measureProcess leaves the cgroup's fields zero.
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
			usage.anonymousBytes = int64(status.RssAnon)
		}
	}
	return usage
}

func registerMonitorMetrics(registerer prometheus.Registerer) (record func(memoryUsage, pressureState)) {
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
	cgroup := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "levee_memory_cgroup_bytes", Help: "Non-reclaimable memory of the process's cgroup."}, []string{"type"})
	return func(usage memoryUsage, state pressureState) {
		anonymous.Set(float64(usage.anonymousBytes))
		runtimeTotal.Set(float64(usage.runtimeBytes))
		runtimeLimit.Set(float64(state.runtimeLimitBytes))
		live.Set(float64(usage.liveBytes))
		withheld.Set(float64(state.withheldBytes))
		if state.isShedding {
			shedding.Set(1)
		} else {
			shedding.Set(0)
		}
		for memoryType, sizeBytes := range map[string]int64{
			"anonymous": usage.cgroup.AnonymousBytes, "kernel": usage.cgroup.KernelBytes, "socket": usage.cgroup.SocketBytes,
			"dirty": usage.cgroup.DirtyBytes, "shared": usage.cgroup.SharedMemoryBytes,
		} {
			cgroup.WithLabelValues(memoryType).Set(float64(sizeBytes))
		}
	}
}
