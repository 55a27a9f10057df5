package follow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
)

const (
	// The source is fenced once the target's lag is below 1/catchUpDivisor of CutoverOptions.FenceTimeout.
	catchUpDivisor = 2
	// resolutionTimeout limits the promotion, and the removal of the fence. A signal interrupts neither.
	resolutionTimeout = 30 * time.Second
)

// CutoverOptions configures CutOver.
type CutoverOptions struct {
	Options
	// FenceTimeout limits the time from the fence to the end of the last comparison.
	FenceTimeout time.Duration
	// StopSource runs after that comparison, before the target serves. It may be nil for a Levee source, which refuses its clients by itself.
	StopSource func(context.Context) error
}

// CutoverResult describes a finished cutover.
type CutoverResult struct {
	// Revision is the source's last one.
	Revision mvcc.Revision
	// WritePause is the time for which neither cluster accepted writes. It is zero if an earlier command has promoted the target.
	WritePause time.Duration
}

// CutOver fences the source and promotes the target, once the two are equal. After a failure the source serves
// again, unless the error says otherwise.
func CutOver(ctx context.Context, options CutoverOptions) (result CutoverResult, err error) {
	err = runMigration(ctx, options.Options, func(m *migration, status changes.Status) error {
		if status.Phase != changes.Promoted && !m.source.isLevee && options.StopSource == nil {
			return ErrStopCommandRequired
		}
		status, err := m.waitForRunningFollower(ctx, status)
		if result.Revision = status.Revision; err != nil || status.Phase == changes.Promoted {
			return err
		}
		return m.runSession(ctx, status, func(ctx context.Context, c *copier) error {
			if err := c.copyAcknowledgedWrites(ctx, c.copyAndRefreshUntil); err != nil {
				return err
			}
			if err := c.compareWhileCopying(ctx); err != nil {
				return err
			}
			if err := c.catchUp(ctx, options.FenceTimeout/catchUpDivisor); err != nil {
				return err
			}
			startTime := time.Now()
			err := c.switchClusters(ctx, options)
			result = CutoverResult{Revision: c.status.Revision, WritePause: time.Since(startTime)}
			return err
		})
	})
	return result, err
}

// waitForRunningFollower lets a running `levee migrate` send its snapshot and its spools, which a new session would have to fetch again.
func (m *migration) waitForRunningFollower(ctx context.Context, status changes.Status) (changes.Status, error) {
	for status.Phase.IsFollowing() {
		startTime := time.Now()
		revision, err := m.source.readRevision(ctx)
		if err != nil {
			return status, err
		}
		status, err = waitForOtherSession(ctx, m.target, 2*renewalInterval, func(status changes.Status) bool {
			m.reporter.reportProgressf("the target is at revision %d, and the source at %d or later", status.Revision, revision)
			return status.Revision >= revision
		})
		if err != nil || status.Revision < revision || time.Since(startTime) < 2*renewalInterval {
			return status, err
		}
	}
	return status, nil
}

// copyAcknowledgedWrites returns once the target has every write that the source had acknowledged before the call.
func (c *copier) copyAcknowledgedWrites(ctx context.Context, copyUntil func(context.Context, func() bool) error) error {
	revision, err := c.source.readRevision(ctx)
	if err != nil {
		return err
	}
	return copyUntil(ctx, func() bool { return c.hasRevision(revision) })
}

// catchUp returns once the target is less than maxLag behind the source, and the lag has stopped shrinking.
// Each round does the work that remains under the fence, so its duration predicts the write pause.
func (c *copier) catchUp(ctx context.Context, maxLag time.Duration) error {
	for previousLag := time.Duration(math.MaxInt64); ; {
		startTime := time.Now()
		if err := c.copyAcknowledgedWrites(ctx, c.copyAndRefreshUntil); err != nil {
			return err
		}
		if err := c.refresh(ctx); err != nil {
			return err
		}
		lag := time.Since(startTime)
		if lag < maxLag && lag > previousLag/4*3 {
			return nil
		} else if lag >= maxLag {
			c.reporter.reportStepf("catching up took %s, and --fence-timeout requires less than %s", lag.Round(time.Millisecond), maxLag)
		}
		previousLag = lag
	}
}

// compareWhileCopying compares all keys at the target's current revision. If that is compacted meanwhile, it continues at a later one.
func (c *copier) compareWhileCopying(ctx context.Context) error {
	for remaining := (&pb.RangeRequest{Key: lowestKey}); ; {
		remaining.Revision = int64(c.status.Revision)
		c.reporter.reportStepf("comparing the clusters at revision %d", remaining.Revision)
		var (
			comparison errgroup.Group
			isDone     atomic.Bool
		)
		comparisonContext, cancel := context.WithCancel(ctx)
		comparison.Go(func() error {
			defer isDone.Store(true)
			if err := c.compareContents(comparisonContext, remaining); err != nil {
				return err
			}
			// The target caches this count, which shortens the one under the fence.
			_, err := c.target.countKeys(comparisonContext)
			return err
		})
		copyErr := c.copyAndRefreshUntil(ctx, isDone.Load)
		cancel()
		if err := comparison.Wait(); copyErr != nil {
			return copyErr
		} else if !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return err
		}
		if err := c.copyAcknowledgedWrites(ctx, c.copyAndRefreshUntil); err != nil {
			return err
		}
	}
}

func (c *copier) switchClusters(ctx context.Context, options CutoverOptions) error {
	// A failed options.StopSource may have stopped every member that the source's endpoints name.
	members, err := c.source.connectToAllMembers(ctx, connectTimeout)
	if err != nil {
		return err
	}
	defer members.close()
	c.reporter.reportStepf("fencing the source")
	fenceContext, cancel := context.WithTimeoutCause(ctx, options.FenceTimeout, fmt.Errorf("--fence-timeout (%s) has passed", options.FenceTimeout))
	err = c.fenceAndDrain(fenceContext)
	cancel()
	if err == nil {
		err = c.stopSource(ctx, options, members)
	}
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), resolutionTimeout)
	defer cancel()
	if err == nil {
		c.reporter.reportStepf("promoting the target at revision %d", c.status.Revision)
		var status changes.Status
		if status, err = c.session.executeAction(ctx, changes.Promote); status.Phase == changes.Promoted {
			return nil
		} else if !errors.Is(err, errSessionReplaced) {
			return fmt.Errorf("the target may or may not serve, so the source stays fenced; run this command again: %w", err)
		}
	}
	if removalErr := (fence{source: members, id: c.fence.id}).remove(ctx); removalErr != nil {
		return fmt.Errorf("%w; the target does not serve, and the source may stay fenced until `levee migrate` runs: %w", err, removalErr)
	}
	return fmt.Errorf("the cutover failed, and the source serves again: %w", err)
}

func (c *copier) fenceAndDrain(ctx context.Context) error {
	if err := c.fence.activate(ctx); err != nil {
		return err
	}
	c.reporter.reportStepf("copying the last changes")
	if err := c.copyAcknowledgedWrites(ctx, c.copyUntil); err != nil {
		return err
	}
	c.reporter.reportStepf("copying the last leases")
	if _, err := c.leases.copyLeases(ctx, c.status.Revision); err != nil {
		return err
	} else if id, isFound := c.leases.findUncopiedLease(); isFound {
		return fmt.Errorf("%w: the source has not confirmed the TTL of lease %x", ErrContentsDiffer, id)
	}
	c.reporter.reportStepf("checking the fence and the totals")
	for _, step := range []func(context.Context) error{c.copyTenantsIfChanged, c.batcher.Flush, c.compareAuth, c.fence.verify, c.compareTotals} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}
