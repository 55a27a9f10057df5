package overload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	usageInterval   = 50 * time.Millisecond
	accountedMetric = "levee_memory_accounted_bytes"
	liveMetric      = "levee_memory_live_bytes"
	// collectionMetric changes with each garbage collection.
	collectionMetric = "go_memstats_last_gc_time_seconds"
	// accountingWindow covers the duration of a collection, and the age of liveMetric.
	accountingWindow = 2 * time.Second
)

// memorySummary holds the highest values of any member.
type memorySummary struct {
	peak                                        storm.MemoryPeak
	accountedBytes, liveBytes, unaccountedBytes int64
}

func (s *memorySummary) addSummary(other memorySummary) {
	if other.peak.TotalBytes > s.peak.TotalBytes {
		s.peak = other.peak
	}
	s.accountedBytes, s.liveBytes = max(s.accountedBytes, other.accountedBytes), max(s.liveBytes, other.liveBytes)
	s.unaccountedBytes = max(s.unaccountedBytes, other.unaccountedBytes)
}

// accountingSample is one reading of a member's metrics.
type accountingSample struct {
	time, collectionTime      time.Time
	accountedBytes, liveBytes int64
}

// findUnaccountedBytes returns the largest excess of live over accounted memory. Live memory
// dates from the last collection, so it is compared with the highest accounted memory since shortly before that.
// If an overloaded member answered no scrape shortly before that collection, the comparison includes the last earlier sample.
func findUnaccountedBytes(samples []accountingSample) (unaccountedBytes int64) {
	for _, sample := range samples {
		startTime, endTime := sample.collectionTime.Add(-accountingWindow), sample.time.Add(accountingWindow)
		if startTime.Before(samples[0].time) {
			continue
		}
		var accountedBytes int64
		firstIndex := slices.IndexFunc(samples, func(other accountingSample) bool { return !other.time.Before(startTime) })
		if firstIndex > 0 && samples[firstIndex].time.After(sample.collectionTime) {
			firstIndex--
		}
		for _, other := range samples[firstIndex:] {
			if other.time.Before(endTime) {
				accountedBytes = max(accountedBytes, other.accountedBytes)
			}
		}
		unaccountedBytes = max(unaccountedBytes, sample.liveBytes-accountedBytes)
	}
	return unaccountedBytes
}

// memoryMonitor samples the cgroups and the metrics of all members.
type memoryMonitor struct {
	cancel   context.CancelFunc
	samplers sync.WaitGroup

	// mutex protects the fields below.
	mutex   sync.Mutex
	summary memorySummary
	exitErr error
}

// startMemoryMonitor calls handleExit if a member exits.
func startMemoryMonitor(cluster *localcluster.Cluster, handleExit func()) *memoryMonitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &memoryMonitor{cancel: cancel}
	for _, member := range cluster.GetMembers() {
		for _, sample := range []func(context.Context, *localcluster.Member) (memorySummary, error){sampleUsage, sampleAccounting} {
			m.samplers.Go(func() {
				summary, err := sample(ctx, member)
				if err != nil {
					handleExit()
				}
				m.mutex.Lock()
				defer m.mutex.Unlock()
				m.summary.addSummary(summary)
				m.exitErr = errors.Join(m.exitErr, err)
			})
		}
	}
	return m
}

func (m *memoryMonitor) stopMonitoring() (_ memorySummary, exitErr error) {
	m.cancel()
	m.samplers.Wait()
	return m.summary, m.exitErr
}

// sampleUsage returns when ctx ends, or with an error when the member exits.
func sampleUsage(ctx context.Context, member *localcluster.Member) (summary memorySummary, _ error) {
	for wait.SleepFor(ctx, usageInterval) == nil {
		exitErr := member.GetExitError()
		// The usage is unreadable, and then zero, for a moment while a process exits.
		usage, _ := member.GetUsage()
		summary.addSummary(memorySummary{peak: storm.MemoryPeak{
			TotalBytes: usage.GetNonReclaimableBytes(), AnonymousBytes: usage.AnonymousBytes, SocketBytes: usage.SocketBytes, DirtyBytes: usage.DirtyBytes, KernelBytes: usage.KernelBytes,
		}})
		if exitErr != nil {
			return summary, fmt.Errorf("after %d OOM kills, %w", usage.OOMKillCount, exitErr)
		}
	}
	return summary, nil
}

func sampleAccounting(ctx context.Context, member *localcluster.Member) (summary memorySummary, _ error) {
	var samples []accountingSample
	for wait.SleepFor(ctx, pollInterval) == nil {
		// An overloaded member may answer too late for a sample.
		if current, err := readMetrics(member); err == nil && current[accountedMetric] != nil && current[collectionMetric] != nil {
			sample := accountingSample{
				time: time.Now(), collectionTime: time.UnixMilli(int64(1000 * current.getTotal(collectionMetric))),
				accountedBytes: int64(current.getTotal(accountedMetric)), liveBytes: int64(current.getTotal(liveMetric)),
			}
			samples = append(samples, sample)
			summary.addSummary(memorySummary{accountedBytes: sample.accountedBytes, liveBytes: sample.liveBytes})
		}
	}
	summary.unaccountedBytes = findUnaccountedBytes(samples)
	return summary, nil
}
