package overload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	pollInterval = 250 * time.Millisecond
	// trafficTolerance is the share of the budget by which the normal traffic's use of a pool may vary.
	trafficTolerance = 0.001
	// scrapeBytes is above what the connection that reads the metrics holds.
	scrapeBytes = 100 << 10

	usedMetric     = "levee_pool_used_bytes"
	budgetMetric   = "levee_memory_budget_bytes"
	waitersMetric  = "levee_pool_waiters"
	refusalsMetric = "levee_pool_refusals_total"
	closureMetric  = "levee_stalled_connections_closed_total"
	resetMetric    = "levee_stalled_streams_reset_total"
	evictionMetric = "levee_watch_evictions_total"
	connectionPool = "connections"
	// segmentPool is a cache of recent history, which outlasts the watchers. It may keep maxSegmentShare of the budget.
	segmentPool, maxSegmentShare = "watch_segments", 0.06
)

// metrics maps a metric's name, and then the value of its first label, to a sum over members.
type metrics map[string]map[string]float64

// termMetric is not exported by members. waitForMetrics adds the highest term of their Status.
const termMetric = "term"

func (m metrics) getTotal(name string) (total float64) {
	for _, value := range m[name] {
		total += value
	}
	return total
}

func readMetrics(members ...*localcluster.Member) (metrics, error) {
	sums := metrics{}
	for _, member := range members {
		families, err := testbed.ReadMetrics(member)
		if err != nil {
			return nil, err
		}
		for name, family := range families {
			if sums[name] == nil {
				sums[name] = map[string]float64{}
			}
			for _, series := range family.Metric {
				var label string
				if len(series.Label) > 0 {
					label = series.Label[0].GetValue()
				}
				sums[name][label] += exposition.GetValue(series)
			}
		}
	}
	if len(sums[usedMetric]) == 0 {
		return nil, fmt.Errorf("the members do not export %s", usedMetric)
	}
	return sums, nil
}

// retryUntilTimeout returns nil, or the last error of an attempt that the timeout did not interrupt.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if err := attempt(ctx); err == nil || lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if lastErr == nil || wait.SleepFor(ctx, pollInterval) != nil {
			return lastErr
		}
	}
}

// waitForMetrics returns the metrics of all members, with termMetric.
func waitForMetrics(ctx context.Context, cluster *localcluster.Cluster, timeout time.Duration) (sums metrics, err error) {
	err = retryUntilTimeout(ctx, timeout, func(ctx context.Context) (err error) {
		var term uint64
		for _, member := range cluster.GetMembers() {
			status, statusErr := member.GetStatus(ctx)
			term, err = max(term, status.GetRaftTerm()), errors.Join(err, statusErr)
		}
		if err == nil {
			if sums, err = readMetrics(cluster.GetMembers()...); err == nil {
				sums[termMetric] = map[string]float64{"": float64(term)}
			}
		}
		return err
	})
	return sums, err
}

// getCacheAllowance returns the bytes that pool may hold without any client.
func (m metrics) getCacheAllowance(pool string) float64 {
	if pool != segmentPool {
		return 0
	}
	return maxSegmentShare * m.getTotal(budgetMetric)
}

// findExcess returns the pools that have waiters, or hold more than they did in m.
func (m metrics) findExcess(current metrics, _ int) (errs []error) {
	for _, pool := range slices.Sorted(maps.Keys(current[usedMetric])) {
		if used := current[usedMetric][pool]; used > max(m[usedMetric][pool]+trafficTolerance*m.getTotal(budgetMetric), current.getCacheAllowance(pool)) || current[waitersMetric][pool] > m[waitersMetric][pool] {
			errs = append(errs, fmt.Errorf("pool %s holds %.0f bytes, %.0f before, and has %.0f waiters", pool, used, m[usedMetric][pool], current[waitersMetric][pool]))
		}
	}
	return errs
}

// findIdleExcess returns the pools that are not empty.
func findIdleExcess(current metrics, memberCount int) (errs []error) {
	for _, pool := range slices.Sorted(maps.Keys(current[usedMetric])) {
		if used := current[usedMetric][pool]; used > current.getCacheAllowance(pool) && (pool != connectionPool || used > float64(memberCount*scrapeBytes)) {
			errs = append(errs, fmt.Errorf("pool %s holds %.0f bytes", pool, used))
		}
	}
	return errs
}

// waitForRelease waits until every member serves and findExcess finds nothing.
func waitForRelease(ctx context.Context, cluster *localcluster.Cluster, timeout time.Duration, findExcess func(current metrics, memberCount int) []error) error {
	return retryUntilTimeout(ctx, timeout, func(ctx context.Context) error {
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return err
		}
		current, err := readMetrics(cluster.GetMembers()...)
		if err != nil {
			return err
		}
		return errors.Join(findExcess(current, len(cluster.GetMembers()))...)
	})
}

// MemoryComparison sets a member's accounted memory beside its measured memory, when that was highest.
type MemoryComparison struct {
	ReservedBytes int64 `json:"reserved_bytes"`
	// LiveBytes is the Go heap after a collection, and the stacks. It includes the caches.
	LiveBytes int64 `json:"live_bytes"`
	// RuntimeBytes adds garbage and the runtime's own memory.
	RuntimeBytes   int64 `json:"runtime_bytes"`
	AnonymousBytes int64 `json:"anonymous_bytes"`
	// NonReclaimableBytes adds sockets, dirty pages and the kernel's memory. It is the cgroup's figure.
	NonReclaimableBytes int64 `json:"non_reclaimable_bytes"`
}

// startSampling updates the LeaderMemory and waiterCount of result until the returned function is called.
func startSampling(ctx context.Context, member *localcluster.Member, result *CaseResult) (stop func()) {
	peak := &result.LeaderMemory
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for wait.SleepFor(ctx, 2*pollInterval) == nil {
			// An overloaded member may answer too late for a sample.
			current, metricsErr := readMetrics(member)
			result.waiterCount = max(result.waiterCount, int64(current.getTotal(waitersMetric)))
			if usage, err := member.GetUsage(); errors.Join(metricsErr, err) == nil && usage.GetNonReclaimableBytes() > peak.NonReclaimableBytes {
				*peak = MemoryComparison{
					ReservedBytes: int64(current.getTotal(usedMetric)), LiveBytes: int64(current.getTotal(liveMetric)),
					RuntimeBytes: int64(current.getTotal("levee_memory_runtime_bytes")), AnonymousBytes: usage.AnonymousBytes, NonReclaimableBytes: usage.GetNonReclaimableBytes(),
				}
			}
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}
