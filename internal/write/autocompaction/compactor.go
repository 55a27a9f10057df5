// Package autocompaction compacts the history on a schedule, and postpones a compaction that would end a running list.
package autocompaction

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/execute"
)

const (
	// These intervals are etcd's.
	revisionCompactionInterval    = 5 * time.Minute
	maxPeriodicCompactionInterval = time.Hour
	// samplesPerInterval is how often the revision is recorded, and a postponed or failed compaction is retried.
	samplesPerInterval = 10
	minRetentionPeriod = 100 * time.Millisecond
	// maxListWait bounds how long a due compaction is postponed for running lists.
	maxListWait = 5 * time.Minute
)

// Retention is the history that automatic compaction keeps. At most one field is
// set. The zero value turns automatic compaction off.
type Retention struct {
	Period        time.Duration
	RevisionCount int64
}

// ParseRetention interprets etcd's --auto-compaction-mode and
// --auto-compaction-retention. In periodic mode, a number without a unit is hours.
func ParseRetention(mode, retention string) (Retention, error) {
	if mode != "" && mode != "periodic" && mode != "revision" {
		return Retention{}, fmt.Errorf("--auto-compaction-mode is %q, expected periodic or revision", mode)
	}
	if retention == "" {
		return Retention{}, nil
	}
	count, err := strconv.ParseUint(retention, 10, 63)
	if mode == "revision" {
		if err != nil {
			return Retention{}, fmt.Errorf("--auto-compaction-retention is %q, expected a number of revisions", retention)
		}
		return Retention{RevisionCount: int64(count)}, nil
	}
	duration := retention
	if err == nil {
		duration += "h"
	}
	period, err := time.ParseDuration(duration)
	if err != nil || (period != 0 && period < minRetentionPeriod) {
		return Retention{}, fmt.Errorf("--auto-compaction-retention is %q, expected a number of hours or a duration of at least %s, such as 30m", retention, minRetentionPeriod)
	}
	return Retention{Period: period}, nil
}

func (r Retention) getCompactionInterval() time.Duration {
	if r.RevisionCount != 0 {
		return revisionCompactionInterval
	}
	return min(r.Period, maxPeriodicCompactionInterval)
}

type revisionSample struct {
	time     time.Time
	revision mvcc.Revision
}

// compactionSchedule decides when and how far to compact. It does no I/O and reads no clock.
type compactionSchedule struct {
	retention Retention
	// samples covers one retention period, oldest first.
	samples []revisionSample
	// gaps is the store's, read after the revision that recordRevision gets.
	gaps mvcc.RevisionGaps
	// dueTime is when the next compaction may start.
	dueTime time.Time
	// listWaitDeadline is when a postponed compaction stops waiting. It is zero if none is postponed.
	listWaitDeadline time.Time
}

// recordRevision returns the highest revision that the retention allows to compact, or 0.
func (s *compactionSchedule) recordRevision(now time.Time, current mvcc.Revision) mvcc.Revision {
	if s.retention.RevisionCount != 0 {
		return subtractRevisions(current, mvcc.Revision(s.retention.RevisionCount), s.gaps)
	}
	s.samples = append(s.samples, revisionSample{time: now, revision: current})
	for len(s.samples) > 1 && now.Sub(s.samples[1].time) >= s.retention.Period {
		s.samples = s.samples[1:]
	}
	if now.Sub(s.samples[0].time) < s.retention.Period {
		return 0
	}
	return s.samples[0].revision
}

// subtractRevisions returns the revision that precedes current by count revisions outside gaps, or 0.
func subtractRevisions(current, count mvcc.Revision, gaps mvcc.RevisionGaps) mvcc.Revision {
	target := current - count
	for _, gap := range slices.Backward(gaps) {
		// gap.End has no event either.
		if target <= gap.End && gap.End <= current {
			target -= gap.End - gap.After
		}
	}
	return max(target, 0)
}

// shouldCompact reports whether to compact now. endsList means that the compaction would fail a running list.
func (s *compactionSchedule) shouldCompact(now time.Time, endsList bool) bool {
	if now.Before(s.dueTime) {
		return false
	}
	if endsList && s.listWaitDeadline.IsZero() {
		s.listWaitDeadline = now.Add(maxListWait)
	}
	return !endsList || !now.Before(s.listWaitDeadline)
}

func (s *compactionSchedule) scheduleNext(now time.Time) {
	s.dueTime, s.listWaitDeadline = now.Add(s.retention.getCompactionInterval()), time.Time{}
}

// Node is the part of consensus.Node that automatic compaction uses.
type Node interface {
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	GetLeadership() (leader consensus.NodeID, term uint64, changed <-chan struct{})
	HandleLeaderCalls(handler func(ctx context.Context, request []byte) ([]byte, error))
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// Options configures RunSchedule. All fields are required.
type Options struct {
	Retention Retention
	Node      Node
	// GetOldestListedRevision returns the lowest revision that a list on this member reads, if there is one.
	GetOldestListedRevision func() (mvcc.Revision, bool)
	Store                   *mvcc.Store
	Executor                *execute.Executor
	Logger                  *slog.Logger
}

// RunSchedule compacts by options.Retention, while this member leads, until
// ctx ends. Followers record revisions too, so that a change of leader does not
// restart the retention period.
func RunSchedule(ctx context.Context, options Options) {
	if options.Retention == (Retention{}) {
		return
	}
	sampleInterval := options.Retention.getCompactionInterval() / samplesPerInterval
	reports := &listReports{options: options}
	options.Node.HandleLeaderCalls(reports.handleReport)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { reports.sendReports(ctx, min(sampleInterval, maxListReportInterval)) })

	schedule := compactionSchedule{retention: options.Retention}
	schedule.scheduleNext(time.Now())
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		compactIfDue(ctx, &schedule, reports)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func compactIfDue(ctx context.Context, schedule *compactionSchedule, reports *listReports) {
	options := &reports.options
	current, compacted := options.Store.GetRevisions()
	schedule.gaps = options.Store.GetRevisionGaps()
	now := time.Now()
	target := schedule.recordRevision(now, current)
	leader, _, _ := options.Node.GetLeadership()
	if _, self, _ := options.Node.GetHeader(); leader == 0 || leader != self || target <= max(compacted, 0) {
		schedule.listWaitDeadline = time.Time{}
		return
	}
	if !schedule.shouldCompact(now, reports.hasListBetween(compacted, target)) {
		return
	}
	if _, err := options.Executor.Compact(ctx, target, false); err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		if ctx.Err() == nil {
			options.Logger.Warn("automatic compaction failed", "revision", target, "error", err)
		}
		return
	}
	options.Logger.Info("compacted automatically", "revision", target)
	schedule.scheduleNext(now)
}
