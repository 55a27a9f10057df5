package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/write/changes"
)

// uncommittedAbortTimeout is how long a cutover that has not set isCommitted waits for the target before it removes its fence.
const uncommittedAbortTimeout = 2 * time.Second

// clusterSwitch is the part of a cutover from the fence to the promotion. Once it has set isCommitted, it removes the fence
// only after the target has recorded that its session cannot promote.
type clusterSwitch struct {
	*copier
	options CutoverOptions
	// allMembers also reaches the members that the source's endpoints omit, because a failed stop command may have stopped the others.
	allMembers *source
	// monitor and reserved are nil for a Levee source.
	monitor  *memberMonitor
	reserved *reservedChecks
	// isResumed means that an earlier command has entered the phase changes.Stopping. Its stop command may still run.
	isResumed bool
	// isCommitted means that the target may have received a changes.BeginStop or a changes.Promote of this session.
	isCommitted bool
	// hasStopBegun means that this command has run its stop command. isFencePending is the result of fence.activate.
	hasStopBegun, isFencePending bool
}

func (c *copier) switchClusters(ctx context.Context, options CutoverOptions) (CutoverResult, error) {
	s := &clusterSwitch{copier: c, options: options, isResumed: c.status.Phase == changes.Stopping}
	s.isCommitted = s.isResumed
	allMembers, members, err := c.source.connectToAllMembers(ctx)
	if s.allMembers = allMembers; err == nil {
		defer allMembers.close()
	}
	var targetPeerURLs []string
	if err == nil && !c.source.isLevee {
		targetPeerURLs, err = c.target.readPeerURLs(ctx)
	}
	if err == nil && !c.source.isLevee {
		if s.monitor, err = startMemberMonitor(ctx, allMembers, members, targetPeerURLs); err == nil {
			defer s.monitor.stopMonitoring()
			err = s.checkStopObservable(ctx)
		}
		if err == nil {
			s.reserved = s.monitor.reserveChecks(ctx)
			defer s.reserved.cancelCalls()
		}
	}
	if err != nil && s.isResumed {
		return CutoverResult{}, fmt.Errorf("%w\n%s", err, stoppingAdvice)
	} else if err != nil {
		return CutoverResult{}, err
	}

	startTime := time.Now()
	err = s.fenceAndStop(ctx)
	resolutionContext, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), resolutionTimeout, errResolutionTimeout)
	defer cancel()
	switch {
	case err == nil:
		if err = s.promoteTarget(resolutionContext); err == nil {
			s.removeEtcdProcesses()
		}
	// The session can also be replaced between the failure and the end of canAbort.
	case errors.Is(err, errSessionReplaced) || s.canAbort(ctx, err) || errors.Is(context.Cause(ctx), errSessionReplaced):
		err = s.abortSwitch(resolutionContext, err)
	default:
		err = fmt.Errorf("%w\n%s", err, stoppingAdvice)
	}
	return CutoverResult{Revision: c.status.Revision, WritePause: time.Since(startTime)}, err
}

func (s *clusterSwitch) fenceAndStop(ctx context.Context) error {
	fenceContext, cancel := context.WithTimeoutCause(ctx, s.options.FenceTimeout, fmt.Errorf("--fence-timeout (%s) has passed", s.options.FenceTimeout))
	defer cancel()
	if !s.isResumed {
		if err := s.fenceAndDrain(fenceContext); err != nil || s.options.StopSource == nil {
			return err
		}
	}
	expected, err := s.readFrozenState(fenceContext, fence{source: s.allMembers, id: s.fence.id}, s.status.Revision)
	if err == nil && s.isResumed {
		err = expected.checkSource(fenceContext)
	} else if err == nil {
		s.isCommitted = true
		_, err = s.session.executeAction(fenceContext, changes.BeginStop)
	}
	if err != nil || s.options.StopSource == nil {
		return err
	}
	s.hasStopBegun = true
	return s.stopSource(ctx, s.options, expected, s.monitor, s.reserved)
}

func (s *clusterSwitch) fenceAndDrain(ctx context.Context) (err error) {
	s.reporter.reportStepf("fencing the source")
	if s.isFencePending, err = s.fence.activate(ctx); err != nil {
		return err
	}
	s.reporter.reportStepf("copying the last changes")
	if err := s.copyAcknowledgedWrites(ctx, s.copyUntil); err != nil {
		return err
	}
	s.reporter.reportStepf("copying the last leases")
	if _, err := s.leases.copyLeases(ctx, s.status.Revision); err != nil {
		return err
	} else if id, isFound := s.leases.findUncopiedLease(); isFound {
		return fmt.Errorf("%w: the source has not confirmed the TTL of lease %x", ErrContentsDiffer, id)
	}
	s.reporter.reportStepf("checking the fence and the totals")
	for _, step := range []func(context.Context) error{s.copyTenantsIfChanged, s.batcher.Flush, s.compareTotals, s.compareAuth, s.fence.verify} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// canAbort reports whether the source may accept writes again after failure. A source that is stopped later would take them with it.
func (s *clusterSwitch) canAbort(ctx context.Context, failure error) bool {
	switch {
	case errors.Is(failure, errSourceChanged):
		return true
	case s.isResumed || errors.Is(failure, errNoFinalCheck):
		return false
	case !s.hasStopBegun:
		return true
	case ctx.Err() != nil || s.options.IsStopPending != nil && s.options.IsStopPending():
		// A stop command that was interrupted may continue on other machines.
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := s.allMembers.readRevision(ctx)
	return err == nil
}

// abortSwitch returns failure, with a description of which cluster serves.
func (s *clusterSwitch) abortSwitch(ctx context.Context, failure error) error {
	timeout := uncommittedAbortTimeout
	if s.isCommitted {
		timeout = resolutionTimeout
	}
	abortContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch err := s.abortCutover(abortContext, s.session.number); {
	case errors.Is(err, errPromotedMeanwhile):
		return err
	case errors.Is(err, errSessionReplaced):
		// The command that has replaced this one may have looked for the fence before it was raised.
	case err != nil && s.isCommitted:
		return fmt.Errorf("%w; the source may stay fenced until `levee migrate abort` runs: %w\n%s", failure, err, lostTargetAdvice)
	}
	if err := (fence{source: s.allMembers, id: s.fence.id}).remove(ctx); err != nil {
		return fmt.Errorf("%w; the target does not serve: start the source if it is stopped, and run `levee migrate` to remove the fence: %w", failure, err)
	} else if s.isFencePending {
		return fmt.Errorf("%w; the fence is removed, but a request without an answer can raise it again, which `levee migrate` undoes", failure)
	} else if errors.Is(failure, errSourceChanged) || s.hasStopBegun && errors.Is(failure, errSessionReplaced) {
		return fmt.Errorf("%w; the fence is removed: %s", failure, changedSourceAdvice)
	}
	return fmt.Errorf("the cutover failed, and the source serves again: %w", failure)
}

func (s *clusterSwitch) promoteTarget(ctx context.Context) error {
	s.reporter.reportStepf("promoting the target at revision %d", s.status.Revision)
	s.isCommitted = true
	switch _, err := s.session.executeAction(ctx, changes.Promote); {
	case errors.Is(err, errSessionReplaced):
		return s.abortSwitch(ctx, err)
	case err != nil:
		return fmt.Errorf("the target may or may not serve, so the source stays fenced; `levee migrate promote` completes the cutover: %w", err)
	case s.options.StopSource == nil:
		return s.checkFenceHeld(ctx)
	default:
		return nil
	}
}

// checkFenceHeld follows the promotion beside a source that still runs. It raises the fence again if that was disarmed meanwhile.
func (s *clusterSwitch) checkFenceHeld(ctx context.Context) error {
	checkContext, cancel := context.WithTimeout(ctx, formerSourceTimeout)
	defer cancel()
	expected := frozenState{fence: fence{source: s.allMembers, id: s.fence.id}, revision: s.status.Revision}
	if errors.Is(expected.fence.checkEnforced(checkContext), errFenceRemoved) {
		s.reporter.reportStepf("fencing the source again, because its alarm was disarmed")
		if _, err := expected.fence.activate(ctx); err != nil {
			return fmt.Errorf("the target serves, and the source may accept writes too, because its alarm was disarmed: stop the source: %w", err)
		}
		checkContext = ctx
	}
	// A source that does not answer gives revision zero.
	revision, _ := s.allMembers.readRevision(checkContext)
	if err := expected.checkRevision(revision); err != nil {
		return fmt.Errorf("the target serves without the writes that the source accepted after its alarm was disarmed; keep the source's data, which has them: %w", err)
	}
	return nil
}
