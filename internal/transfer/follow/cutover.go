package follow

import (
	"cmp"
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
	"levee.example/levee/internal/write/changes"
)

const (
	// The source is fenced once the target's lag is below 1/catchUpDivisor of CutoverOptions.FenceTimeout.
	catchUpDivisor = 2
	// resolutionTimeout limits the promotion, and the removal of the fence. A signal interrupts neither.
	resolutionTimeout = 30 * time.Second
)

var errResolutionTimeout = fmt.Errorf("no member has answered within %s", resolutionTimeout)

// CutoverOptions configures CutOver.
type CutoverOptions struct {
	Options
	// FenceTimeout limits the time from the fence to the end of the last comparison.
	FenceTimeout time.Duration
	// StopSource runs after that comparison, before the target serves. It may be nil for a Levee source, which refuses its clients by itself.
	StopSource func(context.Context) error
	// IsStopPending reports whether a process that StopSource has started still runs. It may be nil.
	IsStopPending func() bool
	// ReportDrain is called once for each call of StopSource, and concurrently with it, when that may start the delay before its SIGKILL. It may be nil.
	ReportDrain func()
	// StopTimeout limits the time from the return of StopSource until every member of etcd has stopped.
	StopTimeout time.Duration
	// AssumesUnchangedUsers means that the operator changes no user or role of etcd during the cutover, so that its stop needs no final check of them.
	AssumesUnchangedUsers bool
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
	// switchErr bypasses runCopier, which would add that the session was replaced, as it is by the switch's own abort.
	var switchErr error
	err = runMigration(ctx, options.Options, nil, func(m *migration, status changes.Status) error {
		if result.Revision = status.Revision; status.Phase == changes.Promoted {
			return nil
		}
		if err := m.checkCutoverAllowed(ctx, options); err != nil {
			return err
		}
		status, err := m.waitForRunningFollower(ctx, status)
		if result.Revision = status.Revision; err != nil || status.Phase == changes.Promoted {
			return err
		}
		if status.Phase == changes.Stopping {
			m.reporter.reportStepf("continuing the cutover that has fenced the source at revision %d", status.Revision)
			return m.runCopier(ctx, status, func(ctx context.Context, c *copier) error {
				result, switchErr = c.switchClusters(ctx, options)
				return nil
			})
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
			result, switchErr = c.switchClusters(ctx, options)
			return nil
		})
	})
	return result, cmp.Or(switchErr, err)
}

// checkCutoverAllowed requires a source that accepts the writes itself, and that the cutover can fence or stop.
func (m *migration) checkCutoverAllowed(ctx context.Context, options CutoverOptions) error {
	if !m.source.isLevee && options.StopSource == nil {
		return ErrStopCommandRequired
	}
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	status, err := m.source.readStandbyStatus(ctx)
	if status.Phase.IsFollowing() {
		return fmt.Errorf("--source-endpoints names a standby of cluster %x, which would keep accepting writes: name that cluster", status.SourceClusterID)
	}
	return err
}

// waitForRunningFollower lets a running `levee migrate` send its snapshot and its spools, which a new session would have to fetch again.
func (m *migration) waitForRunningFollower(ctx context.Context, status changes.Status) (changes.Status, error) {
	for status.Phase.IsFollowing() && status.Phase != changes.Stopping {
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
