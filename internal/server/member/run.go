package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/config"
)

const (
	diskFullRetryInterval    = time.Second
	otherCopiesRetryInterval = time.Second
	// exitTimeout is above the sum of the timeouts of Member.Stop.
	exitTimeout = 40 * time.Second
)

// disableHeapProfile stops the runtime from recording allocation stacks. It never frees
// those records, which reached 8 MiB in 40 minutes of varied load.
var disableHeapProfile = sync.OnceFunc(func() { runtime.MemProfileRate = 0 })

// Run is the life of a member process: it holds the process to the memory
// budget, and serves until ctx ends or the member fails.
func Run(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	if err := applyMemoryBudget(settings); err != nil {
		return err
	}
	if !settings.EnablePprof {
		disableHeapProfile()
	}
	// On a full disk, a write to the index waits for a flush, and Pebble cannot cancel that. Exiting is as safe as a kill.
	return wait.RunOrAbandon(ctx, exitTimeout, func() error { return runMembers(ctx, settings, logger) })
}

// applyMemoryBudget checks the budget against the cgroup, and limits the Go runtime to it.
func applyMemoryBudget(settings *config.Config) error {
	if err := budget.CheckCgroupLimit(int64(settings.MemoryBudgetBytes)); err != nil {
		return err
	}
	if err := budget.CheckDataDirectory(settings.DataDirectory, int64(settings.MemoryBudgetBytes)); err != nil {
		return err
	}
	budget.LimitRuntime(int64(settings.MemoryBudgetBytes))
	return nil
}

// loweredLimitError stops a member whose plan does not fit in the usableBytes that it now has.
type loweredLimitError struct{ usableBytes int64 }

func (e loweredLimitError) Error() string {
	return fmt.Sprintf("the memory budget or the cgroup's memory limit was lowered, or other processes use it: only %d bytes remain", e.usableBytes)
}

// runMembers starts the member again after each failure that a restart can end.
func runMembers(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	diskFullWarning, corruptionWarning := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	for {
		member, err := Start(settings, logger)
		if err == nil {
			err = member.serveUntilStopped(ctx)
		}
		switch lowered, isLowered := errors.AsType[loweredLimitError](err); {
		case isLowered && ctx.Err() == nil:
			if err := cmp.Or(settings.LowerMemoryBudget(lowered.usableBytes), applyMemoryBudget(settings)); err != nil {
				return fmt.Errorf("%w: %w", lowered, err)
			}
			logger.Warn("restarting with a lower memory budget", "budget_bytes", lowered.usableBytes)
			debug.FreeOSMemory()
		case (errors.Is(err, errQuarantined) || errors.Is(err, errDataDiscarded)) && ctx.Err() == nil:
			logger.Warn("restarting to recover the data from the other members", "error", err)
		case diskio.IsDiskFull(err):
			diskFullWarning.Do(func() { logger.Warn("the disk is full; the member starts once it has free space", "error", err) })
			if wait.SleepFor(ctx, diskFullRetryInterval) != nil {
				return nil //nolint:nilerr // A signal has ended the wait.
			}
		case errors.Is(err, consensus.ErrOtherCopiesUnconfirmed):
			corruptionWarning.Do(func() {
				logger.Error("the data fails a check; the member starts again until it can set the data aside", "error", err)
			})
			if wait.SleepFor(ctx, otherCopiesRetryInterval) != nil {
				return nil //nolint:nilerr // A signal has ended the wait.
			}
		case errors.Is(err, consensus.ErrObsoleteIdentity) && ctx.Err() == nil:
			logger.Warn("restarting to ask the other members for a current ID", "error", err)
		case errors.Is(err, consensus.ErrMemberRemoved):
			logger.Warn("this member was removed from the cluster, and exits")
			return nil
		default:
			return err
		}
	}
}

func (m *Member) serveUntilStopped(ctx context.Context) error {
	enforceContext, stopEnforcing := context.WithCancel(context.Background())
	var enforcer sync.WaitGroup
	defer enforcer.Wait()
	defer stopEnforcing()
	enforcer.Go(func() { m.plan.Enforce(enforceContext, m.settings.MemoryTarget, m.logger, m.registry) })
	if err := admission.ShortenTimeSlices(); err != nil {
		m.logger.Warn("cannot shorten the time slices of the threads, so other processes delay writes more", "error", err)
	}
	// etcd's systemd units have Type=notify. Waiting for a quorum or a snapshot here
	// would let systemd's start timeout kill a member that is recovering.
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		m.logger.Warn("cannot notify systemd", "error", err)
	}
	select {
	case <-ctx.Done():
		m.logger.Info("stopping")
	case usableBytes := <-m.plan.GetReplacementBudgets():
		m.fail(loweredLimitError{usableBytes})
	case <-m.Failed():
		m.logger.Error("stopping after a failure", "error", context.Cause(m.failure))
	}
	return m.Stop()
}
