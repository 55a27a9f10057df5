package storm

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"levee.example/levee/internal/base/cgroupstat"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	scrapeInterval = 500 * time.Millisecond
	scrapeTimeout  = 10 * time.Second
)

func readMetrics(ctx context.Context, client *http.Client, endpoint string) (exposition.Families, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	return exposition.FetchFamilies(ctx, client, endpoint)
}

// getMemory returns the figures of the member's cgroup or, if it exports none or shares it, its resident memory.
func getMemory(families exposition.Families) cgroupstat.Memory {
	getBytes := func(memoryType string) int64 {
		return int64(families.SumSeries("levee_memory_cgroup_bytes", memoryType))
	}
	// The margin covers the time between the two measurements.
	if residentBytes := int64(families.SumSeries("process_resident_memory_bytes")); getBytes("anonymous") == 0 || getBytes("anonymous") > residentBytes*3/2 {
		return cgroupstat.Memory{AnonymousBytes: residentBytes}
	}
	return cgroupstat.Memory{
		AnonymousBytes: getBytes("anonymous"), KernelBytes: getBytes("kernel"), SocketBytes: getBytes("socket"),
		DirtyBytes: getBytes("dirty"), SharedMemoryBytes: getBytes("shared"),
	}
}

// usageScraper follows the CPU time and memory of members that the run did not
// start. Each has its own goroutine, so an unreachable one delays no sample.
type usageScraper struct {
	client   *http.Client
	cancel   context.CancelFunc
	scrapers sync.WaitGroup

	// mutex protects usages, which is indexed like the endpoints.
	mutex  sync.Mutex
	usages []localcluster.Usage
}

// startUsageScraper returns a scraper that the caller must stop.
func startUsageScraper(ctx context.Context, client *http.Client, endpoints []string) *usageScraper {
	s := &usageScraper{client: client, usages: make([]localcluster.Usage, len(endpoints))}
	ctx, s.cancel = context.WithCancel(ctx)
	for index, endpoint := range endpoints {
		s.scrapers.Go(func() { s.scrapeMember(ctx, index, endpoint) })
	}
	return s
}

func (s *usageScraper) scrapeMember(ctx context.Context, index int, endpoint string) {
	var previousCPUTime time.Duration
	for ; ctx.Err() == nil; _ = wait.SleepFor(ctx, scrapeInterval) {
		// A member that does not answer keeps its last figures.
		families, err := readMetrics(ctx, s.client, endpoint)
		if err != nil {
			continue
		}
		cpuTime := time.Duration(families.SumSeries("process_cpu_seconds_total") * float64(time.Second))
		if cpuTime < previousCPUTime {
			// The member has restarted.
			previousCPUTime = 0
		}
		s.mutex.Lock()
		s.usages[index].CPUTime += cpuTime - previousCPUTime
		s.usages[index].Memory = getMemory(families)
		s.mutex.Unlock()
		previousCPUTime = cpuTime
	}
}

// getUsages returns nil while no member has exported its usage.
func (s *usageScraper) getUsages() []localcluster.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.ContainsFunc(s.usages, func(usage localcluster.Usage) bool { return usage != localcluster.Usage{} }) {
		return nil
	}
	return slices.Clone(s.usages)
}

func (s *usageScraper) stopScraping() {
	s.cancel()
	s.scrapers.Wait()
}
