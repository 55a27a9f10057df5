package storm

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/cgroupstat"
	"levee.example/levee/internal/localcluster"
)

const (
	scrapeInterval = 500 * time.Millisecond
	scrapeTimeout  = 10 * time.Second
)

// metricFamilies holds a member's metrics by name.
type metricFamilies map[string]*dto.MetricFamily

func readMetrics(ctx context.Context, endpoint string) (metricFamilies, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	url := "http://" + strings.TrimPrefix(endpoint, "http://") + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// sumSeries adds the counters or gauges of a family that have all of labelValues.
func (f metricFamilies) sumSeries(name string, labelValues ...string) (sum float64) {
	for _, series := range f[name].GetMetric() {
		lacksValue := func(value string) bool {
			return !slices.ContainsFunc(series.Label, func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, lacksValue) {
			sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return sum
}

// getMemory returns the figures of the member's cgroup or, if it exports none or shares it, its resident memory.
func (f metricFamilies) getMemory() cgroupstat.Memory {
	getBytes := func(memoryType string) int64 { return int64(f.sumSeries("levee_memory_cgroup_bytes", memoryType)) }
	// The margin covers the time between the two measurements.
	if residentBytes := int64(f.sumSeries("process_resident_memory_bytes")); getBytes("anonymous") == 0 || getBytes("anonymous") > residentBytes*3/2 {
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
	cancel   context.CancelFunc
	scrapers sync.WaitGroup

	// mutex protects usages, which is indexed like the endpoints.
	mutex  sync.Mutex
	usages []localcluster.Usage
}

// startUsageScraper returns a scraper that the caller must stop.
func startUsageScraper(ctx context.Context, endpoints []string) *usageScraper {
	s := &usageScraper{usages: make([]localcluster.Usage, len(endpoints))}
	ctx, s.cancel = context.WithCancel(ctx)
	for index, endpoint := range endpoints {
		s.scrapers.Go(func() { s.scrapeMember(ctx, index, endpoint) })
	}
	return s
}

func (s *usageScraper) scrapeMember(ctx context.Context, index int, endpoint string) {
	var previousCPUTime time.Duration
	for ; ctx.Err() == nil; _ = clients.SleepFor(ctx, scrapeInterval) {
		// A member that does not answer keeps its last figures.
		families, err := readMetrics(ctx, endpoint)
		if err != nil {
			continue
		}
		cpuTime := time.Duration(families.sumSeries("process_cpu_seconds_total") * float64(time.Second))
		if cpuTime < previousCPUTime {
			// The member has restarted.
			previousCPUTime = 0
		}
		s.mutex.Lock()
		s.usages[index].CPUTime += cpuTime - previousCPUTime
		s.usages[index].Memory = families.getMemory()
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
