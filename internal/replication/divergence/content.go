package divergence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
)

// contentStorage is the part of Storage that a contentChecker uses.
type contentStorage interface {
	GetComparisonState() (datadir.ComparisonState, error)
	MarkCompared(generation datadir.Generation) error
	GetRevisions() (current, compacted mvcc.Revision)
	ComputeHistoryHash(ctx context.Context, baseRevision, revision mvcc.Revision) (uint32, error)
}

// revisionRange holds the arguments of ComputeHistoryHash. The zero value means none.
type revisionRange struct{ Base, Last mvcc.Revision }

// hashProgress is the state of a member's hash of a revisionRange. The values are part of the peer format.
type hashProgress uint8

const (
	hashNotStarted hashProgress = 0
	hashRunning    hashProgress = 1
	hashComplete   hashProgress = 2
	// hashCompacted means that the member has compacted the start of the range.
	hashCompacted hashProgress = 3
	hashFailed    hashProgress = 4
)

// contentReport describes a member's hashTask.
type contentReport struct {
	IsUncompared, IsCopy bool
	Range                revisionRange
	Progress             hashProgress
	Hash                 uint32
}

// contentResponse requests the hash of Range, unless that is zero. Hash is that of a majority if IsAgreed.
type contentResponse struct {
	Range    revisionRange
	IsAgreed bool
	Hash     uint32
}

// hashTask is one call of ComputeHistoryHash, on a goroutine of its own.
type hashTask struct {
	generation datadir.Generation
	revisions  revisionRange
	cancel     context.CancelFunc
	// hash and err are valid once done is closed.
	done chan struct{}
	hash uint32
	err  error
	// isStored means that MarkCompared has recorded the confirmation of hash.
	isStored bool
}

func (t *hashTask) getProgress() (_ hashProgress, hash uint32) {
	select {
	case <-t.done:
	default:
		return hashRunning, 0
	}
	switch {
	case errors.Is(t.err, mvcc.ErrCompacted):
		return hashCompacted, 0
	case t.err != nil:
		return hashFailed, 0
	}
	return hashComplete, t.hash
}

// contentChecker is a member's side of the comparison of contents. One goroutine calls
// createReport, handleResponse and storeResult, in that order.
type contentChecker struct {
	logger               *slog.Logger
	uncompared, mismatch prometheus.Gauge
	schedule             contentSchedule
	storage              contentStorage
	// task is nil until the leader requests a hash. A complete one stays, so that a new leader needs no new hash.
	task *hashTask
	// state and report are those of the last createReport. isConfirmed means that a majority has the hash of report.
	state       datadir.ComparisonState
	report      contentReport
	isConfirmed bool
}

func (c *contentChecker) createReport() (_ contentReport, err error) {
	c.report, c.isConfirmed = contentReport{}, false
	if c.task != nil {
		c.report.Range = c.task.revisions
		c.report.Progress, c.report.Hash = c.task.getProgress()
	}
	// The generation is read after the hash, so an unchanged one proves that no snapshot was installed during the task.
	if c.state, err = c.storage.GetComparisonState(); err != nil {
		return contentReport{}, err
	}
	if c.task != nil && c.task.generation != c.state.Generation {
		c.stopTask()
		c.report = contentReport{}
	}
	if c.report.IsUncompared, c.report.IsCopy = c.state.IsUncompared, c.state.IsCopy; c.state.IsUncompared {
		c.uncompared.Set(1)
	} else {
		c.uncompared.Set(0)
	}
	return c.report, nil
}

// handleResponse returns ErrDiverged if a majority contradicts the hash of the last report.
func (c *contentChecker) handleResponse(ctx context.Context, received contentResponse) error {
	switch {
	case received.Range == (revisionRange{}):
	case received.IsAgreed && received.Range == c.report.Range && c.report.Progress == hashComplete:
		if c.isConfirmed = c.report.Hash == received.Hash; !c.isConfirmed {
			return fmt.Errorf("%w: the hash of its stored keys and values from revision %d to %d is %08x, expected %08x",
				ErrDiverged, received.Range.Base, received.Range.Last, c.report.Hash, received.Hash)
		}
	case received.IsAgreed && !c.state.IsUncompared && !c.schedule.isLateHashDue(c.state.ComparedTime, time.Now()) && received.Range != c.report.Range:
		c.stopTask()
	case received.Range != c.report.Range || c.report.Progress == hashFailed:
		c.stopTask()
		if current, _ := c.storage.GetRevisions(); current >= received.Range.Last {
			c.startTask(ctx, received.Range)
		}
	}
	return nil
}

func (c *contentChecker) storeResult() error {
	if !c.isConfirmed || c.task.isStored {
		return nil
	}
	if err := c.storage.MarkCompared(c.state.Generation); err != nil {
		return err
	}
	c.task.isStored = true
	c.mismatch.Set(0)
	c.logger.Info("a majority of the voters has confirmed the stored keys and values", "revision", c.report.Range.Last)
	return nil
}

func (c *contentChecker) startTask(ctx context.Context, revisions revisionRange) {
	ctx, cancel := context.WithCancel(ctx)
	task := &hashTask{generation: c.state.Generation, revisions: revisions, cancel: cancel, done: make(chan struct{})}
	c.task = task
	go func() {
		defer close(task.done)
		task.hash, task.err = c.storage.ComputeHistoryHash(ctx, revisions.Base, revisions.Last)
		if task.err != nil && !errors.Is(task.err, mvcc.ErrCompacted) && ctx.Err() == nil {
			c.logger.Warn("cannot hash the stored keys and values; retrying", "error", task.err, "delay", roundTimeout)
			_ = wait.SleepFor(ctx, roundTimeout) // It fails only when the task is stopped.
		}
	}()
}

func (c *contentChecker) stopTask() {
	if c.task != nil {
		c.task.cancel()
		<-c.task.done
		c.task = nil
	}
}
