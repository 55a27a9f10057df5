package budget

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"
)

const (
	monitorInterval = 200 * time.Millisecond
	// Each thread that runs Go code has its own allocation caches, and idle ones
	// cost CPU in wakeups, so their number follows the budget.
	bytesPerThread     = 256 << 20
	minimumThreadCount = 4
	// processPercent is the share of the budget for the Go runtime and the C
	// allocator together. Sockets, dirty pages and the kernel have the rest.
	processPercent = 72
	// Shedding starts and stops at these shares of the budget in anonymous memory.
	sheddingStartPercent = 77
	sheddingStopPercent  = 74
)

// memoryUsage is one measurement of the process.
type memoryUsage struct {
	anonymousBytes int64
	// runtimeBytes is the resident memory of the Go runtime, garbage included.
	runtimeBytes int64
}

// computeRuntimeLimitBytes returns the Go memory limit: what processPercent
// leaves after the C allocator's planned or actual size, whichever is larger.
func (p *Plan) computeRuntimeLimitBytes(usage memoryUsage) int64 {
	foreignBytes := usage.anonymousBytes - usage.runtimeBytes
	if !isPebbleOnGoHeap {
		foreignBytes = max(foreignBytes, p.IndexBytes)
	}
	return max(p.TotalBytes*processPercent/100-max(foreignBytes, 0), p.TotalBytes/3)
}

// shouldShed decides, with hysteresis, whether the pools admit less.
func (p *Plan) shouldShed(usage memoryUsage, isShedding bool) bool {
	if isShedding {
		return usage.anonymousBytes > p.TotalBytes*sheddingStopPercent/100
	}
	return usage.anonymousBytes > p.TotalBytes*sheddingStartPercent/100
}

// Enforce holds the whole process to the plan until ctx ends. It sets the Go
// memory limit, and because accounting can be wrong, it measures the real usage
// and sheds load as that nears the budget. A process calls it once.
func (p *Plan) Enforce(ctx context.Context, logger *slog.Logger, registerer prometheus.Registerer) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minimumThreadCount, int(p.TotalBytes/bytesPerThread))))
	}
	factory := promauto.With(registerer)
	anonymousGauge := factory.NewGauge(prometheus.GaugeOpts{Name: "levee_memory_anonymous_bytes", Help: "Measured anonymous memory of the process."})
	sheddingGauge := factory.NewGauge(prometheus.GaugeOpts{Name: "levee_memory_shedding", Help: "1 while measured memory is near the budget and the pools admit less."})
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for isShedding := false; ; {
		usage := measureMemory()
		anonymousGauge.Set(float64(usage.anonymousBytes))
		debug.SetMemoryLimit(p.computeRuntimeLimitBytes(usage))
		if p.shouldShed(usage, isShedding) != isShedding {
			isShedding = !isShedding
			logger.Warn("memory shedding changed", "is_shedding", isShedding,
				"anonymous_bytes", usage.anonymousBytes, "runtime_bytes", usage.runtimeBytes, "budget_bytes", p.TotalBytes)
			for _, pool := range p.getSheddablePools() {
				pool.SetShedding(isShedding)
			}
		}
		if isShedding {
			sheddingGauge.Set(1)
			trimAllocator()
		} else {
			sheddingGauge.Set(0)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func measureMemory() memoryUsage {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	runtimeBytes := int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	// Systems without /proc have only the runtime's own figure.
	usage := memoryUsage{anonymousBytes: runtimeBytes, runtimeBytes: runtimeBytes}
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil {
			usage.anonymousBytes = int64(status.RssAnon)
		}
	}
	return usage
}
