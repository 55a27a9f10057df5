package follow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/write/changes"
)

// stoppingAdvice is what an operator must decide in the phase changes.Stopping.
const stoppingAdvice = "a cutover has fenced the source and may have stopped it, so neither cluster accepts writes. " +
	"Once every member of the source is stopped, `levee migrate promote` completes the cutover, without any change of etcd's users or roles since the fence, and any write after `etcdctl alarm disarm`. " +
	"If the source runs and no stop command is pending, `levee migrate abort` makes it serve again"

const changedSourceAdvice = "if --stop-source-command has stopped the source, start it again, because the target may lack its last changes"

// lostTargetAdvice removes a fence without the target's consent.
const lostTargetAdvice = "if the target is lost for good and no stop command is pending, `levee migrate unfence --endpoints SOURCE` removes the fence"

var errPromotedMeanwhile = errors.New("`levee migrate promote` or another cutover has made the target serve, so the source's fence stays: make sure that the source is stopped")

// abortCutover commits in the target that session cannot promote it. Only after a success may the fence of session be removed.
func (m *migration) abortCutover(ctx context.Context, session uint32) error {
	status, err := m.target.executeRequest(ctx, changes.Request{Header: changes.Header{
		Action: changes.AbortCutover, Session: session, SourceClusterID: m.source.getClusterID(), OwnerID: m.ownerID,
	}})
	switch {
	case err != nil:
		return err
	case status.Phase == changes.Promoted:
		return errPromotedMeanwhile
	case status.OwnerID != m.ownerID || status.Session != session+1:
		return errSessionReplaced
	default:
		return nil
	}
}

// AbortCutover makes the source of an unfinished cutover serve again. The source must run.
func AbortCutover(ctx context.Context, options Options) error {
	err := runMigration(ctx, options, nil, func(m *migration, status changes.Status) error {
		if !status.Phase.IsFollowing() {
			return errors.New("the target serves clients, so it has no cutover to abort")
		}
		ctx, cancel := context.WithTimeoutCause(ctx, resolutionTimeout, errResolutionTimeout)
		defer cancel()
		err := m.abortCutover(ctx, status.Session)
		// A running `levee migrate` replaces the session if it finds a change of the source, and leaves the fence.
		for errors.Is(err, errSessionReplaced) {
			if status, err = m.target.readStatus(ctx); err == nil {
				err = m.abortCutover(ctx, status.Session)
			}
		}
		if err != nil {
			return err
		}
		if err := m.newFence(status.Session + 1).removeAbandoned(ctx); err != nil {
			return err
		}
		response, err := m.source.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
		if err == nil && len(response.Alarms) > 0 {
			return fmt.Errorf("the source keeps the CORRUPT alarm of member %x, which is no fence of the aborted cutover; "+
				"if it is that of a target which is lost, or whose ID --force-new-cluster has changed, run `levee migrate unfence --endpoints SOURCE`", response.Alarms[0].MemberID)
		}
		return err
	})
	if errors.Is(err, errTargetUnidentified) {
		return fmt.Errorf("%w\n%s", err, lostTargetAdvice)
	}
	return err
}

// waitForSessionEnd returns once the session of another command may be replaced, or the target is promoted. In the phase
// changes.Stopping it checks the source too, because the cutover may be paused, killed or cut off from it.
func (m *migration) waitForSessionEnd(ctx context.Context) (changes.Status, error) {
	for {
		status, err := waitForOtherSession(ctx, m.target, sessionTimeout, func(status changes.Status) bool { return status.Phase == changes.Stopping })
		if err != nil || status.Phase != changes.Stopping {
			return status, err
		}
		if err := m.monitorStop(ctx, status); err != nil {
			return status, err
		}
		if err := m.copyAuthAfterOwnAbort(ctx); err != nil && ctx.Err() == nil {
			m.reporter.reportRetry(fmt.Errorf("the copy of the source's users and roles: %w", err))
		}
	}
}

// copyAuthAfterOwnAbort leaves the fence in place, because the stop command of a killed cutover may still end the source.
func (m *migration) copyAuthAfterOwnAbort(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	status, err := m.target.readStatus(ctx)
	if err != nil || status.OwnerID != m.ownerID || status.Phase != changes.Streaming {
		return err
	}
	return m.runCopier(ctx, status, func(ctx context.Context, c *copier) error {
		if err := c.copyAuthIfChanged(ctx); err != nil {
			return err
		}
		return c.batcher.Flush(ctx)
	})
}

// monitorStop returns once the phase changes.Stopping of stopping has ended. It aborts the cutover if the source changes.
func (m *migration) monitorStop(ctx context.Context, stopping changes.Status) error {
	var checker sync.WaitGroup
	defer checker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checker.Go(func() {
		for ; ctx.Err() == nil; _ = wait.SleepFor(ctx, pollInterval) {
			if isEnded, err := m.abortIfSourceChanged(ctx, stopping); isEnded {
				return
			} else if err != nil && ctx.Err() == nil {
				m.reporter.reportRetry(fmt.Errorf("the check of the fenced source: %w", err))
			}
		}
	})
	hasEnded := func(status changes.Status) bool {
		return status.Phase != changes.Stopping || status.Session != stopping.Session
	}
	status, err := waitForOtherSession(ctx, m.target, sessionTimeout, hasEnded)
	if err == nil && !hasEnded(status) {
		m.reporter.reportStepf("%s", stoppingAdvice)
		_, err = waitForOtherSession(ctx, m.target, math.MaxInt64, hasEnded)
	}
	return err
}

// abortIfSourceChanged reports isEnded if the source has changed, and this or another command has ended the phase of status.
func (m *migration) abortIfSourceChanged(ctx context.Context, status changes.Status) (isEnded bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	expected, change := m.readFrozenState(ctx, m.newFence(status.Session), status.Revision)
	if change == nil {
		change = expected.checkSource(ctx)
	}
	if !errors.Is(change, errSourceChanged) {
		return false, change
	}
	// The end of the phase cancels ctx, and must not suppress the report.
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), sessionTimeout)
	defer cancel()
	err := m.abortCutover(ctx, status.Session)
	if err == nil {
		m.reporter.reportStepf("aborted the cutover, because %v; %s", change, changedSourceAdvice)
	}
	return err == nil || errors.Is(err, errSessionReplaced) || errors.Is(err, errPromotedMeanwhile), err
}
