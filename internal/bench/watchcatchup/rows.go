package watchcatchup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	sparseWatchCount = 300
	// A sparse watch follows this fraction of the objects.
	sparseRangeFraction = 0.01
	// These durations apply at scale 1.
	arrivalSpread, listWarmUp = 20 * time.Second, 3 * time.Second
)

var slowDisk = localcluster.DiskLimit{ReadBytesPerSecond: 125 << 20, WriteBytesPerSecond: 125 << 20, OperationsPerSecond: 3000}

// row is one measurement. Every watch needs the whole history, and has a connection of its own.
type row struct {
	name       string
	watchCount int
	// followsHeartbeats selects all heartbeat keys with prev_kv, instead of a sparse range.
	followsHeartbeats     bool
	isSpread, hasSlowDisk bool
	// listCount clients list the objects repeatedly during the watches.
	listCount int
}

func listRows() []row {
	return []row{
		{name: "sparse-spread", watchCount: sparseWatchCount, isSpread: true},
		{name: "sparse-together", watchCount: sparseWatchCount},
		{name: "sparse-together-slow-disk", watchCount: sparseWatchCount, hasSlowDisk: true},
		{name: "sparse-alone", watchCount: 1},
		{name: "heartbeats", watchCount: 1, followsHeartbeats: true},
		{name: "heartbeats-lists", watchCount: 1, followsHeartbeats: true, listCount: 5},
		{name: "heartbeats-slow-disk", watchCount: 1, followsHeartbeats: true, hasSlowDisk: true},
	}
}

// ListRowNames returns the values of Options.RowNames.
func ListRowNames() (names []string) {
	for _, r := range listRows() {
		names = append(names, r.name)
	}
	return names
}

// Result is that of one row. The member's usage includes that for the lists.
type Result struct {
	RowName                        string
	WatchCount, CurrentCount       int
	EventCount, ExpectedEventCount int64
	// Duration ends when the last watch is current. MedianDuration counts from each watch's own start. Options.RowTimeout cuts both.
	Duration, MedianDuration, CPUTime time.Duration
	DiskReadBytes, ListedBytes        int64
}

func (s *session) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * s.options.Scale)
}

func (s *session) drawRange(r row, random *rand.Rand) workload.KeyRange {
	if r.followsHeartbeats {
		return s.keyspace.GetPrefixRange(s.keyspace.ObjectPrefixCount)
	}
	prefix, keyCount := s.keyspace.GetPrefixRange(random.IntN(s.keyspace.ObjectPrefixCount)), workload.ScaleCount(s.keyspace.ObjectCount, sparseRangeFraction)
	first := prefix.First + random.IntN(prefix.End-prefix.First-keyCount+1)
	return workload.KeyRange{First: first, End: first + keyCount}
}

func (s *session) measureRow(ctx context.Context, r row) (result Result, err error) {
	result = Result{RowName: r.name, WatchCount: r.watchCount}
	random, watches := rand.New(rand.NewPCG(s.options.Seed, 0)), make([]watch, r.watchCount)
	for index := range watches {
		w := &watches[index]
		w.expected, w.includesPrevious = s.replayJournal(s.drawRange(r, random), false), r.followsHeartbeats
		if delay := time.Duration(random.Float64() * float64(s.scaleDuration(arrivalSpread))); r.isSpread {
			w.startDelay = delay
		}
		result.ExpectedEventCount += int64(len(w.expected.events))
	}
	if err := s.evictPageCache(); err != nil {
		return result, err
	}
	if r.hasSlowDisk {
		if err := s.member.SetDiskLimit(slowDisk); err != nil {
			return result, err
		}
		defer func() { err = errors.Join(err, s.member.SetDiskLimit(localcluster.DiskLimit{})) }()
	}
	var listedBytes atomic.Int64
	if r.listCount > 0 {
		stopLists := s.startLists(ctx, r.listCount, &listedBytes)
		defer func() { err = errors.Join(err, stopLists()) }()
		_ = wait.SleepFor(ctx, s.scaleDuration(listWarmUp)) // The watches report the end of ctx.
		listedBytes.Store(0)
	}
	err = s.runWatches(ctx, watches, &result)
	result.ListedBytes = listedBytes.Load()
	return result, err
}

func (s *session) runWatches(ctx context.Context, watches []watch, result *Result) error {
	before, err := s.member.GetUsage()
	if err != nil {
		return err
	}
	// A deadline would reach the member, which could then end a stream before this process sees the timeout.
	rowContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(s.options.RowTimeout, cancel).Stop()
	startTime := time.Now()
	var group errgroup.Group
	for index := range watches {
		group.Go(func() error {
			if err := s.runWatch(rowContext, &watches[index]); rowContext.Err() == nil || errors.Is(err, errWrongAnswer) {
				return err
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	after, err := s.member.GetUsage()
	result.Duration, result.CPUTime, result.DiskReadBytes = time.Since(startTime), after.CPUTime-before.CPUTime, after.DiskReadBytes-before.DiskReadBytes
	var durations []time.Duration
	for _, w := range watches {
		result.EventCount, durations = result.EventCount+int64(w.eventCount), append(durations, w.duration)
		if w.isCurrent {
			result.CurrentCount++
		}
	}
	slices.Sort(durations)
	result.MedianDuration = durations[len(durations)/2]
	return err
}
