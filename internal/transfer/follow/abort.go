package follow

import (
	"context"
	"errors"
	"fmt"

	"levee.example/levee/internal/transfer/changes"
)

// stoppingAdvice is what an operator must decide in the phase changes.Stopping.
const stoppingAdvice = "a cutover has fenced the source and may have stopped it, so neither cluster accepts writes. " +
	"Once every member of the source is stopped, `levee migrate promote` completes the cutover without a loss. " +
	"If the source runs and no stop command is pending, `levee migrate abort` makes it serve again"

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
		// The other command may be `levee migrate promote`, between its two requests.
		return errSessionReplaced
	default:
		return nil
	}
}

// AbortCutover makes the source of an unfinished cutover serve again. The source must run.
func AbortCutover(ctx context.Context, options Options) error {
	return runMigration(ctx, options, nil, func(m *migration, status changes.Status) error {
		if !status.Phase.IsFollowing() {
			return errors.New("the target serves clients, so it has no cutover to abort")
		}
		ctx, cancel := context.WithTimeoutCause(ctx, resolutionTimeout, errResolutionTimeout)
		defer cancel()
		if err := m.abortCutover(ctx, status.Session); err != nil {
			return err
		}
		return m.newFence(status.Session + 1).removeAbandoned(ctx)
	})
}

// waitForSessionEnd returns once the session of another command may be replaced, or the target is promoted.
// It aborts an abandoned cutover whose source has changed, as after `etcdctl alarm disarm`.
func (m *migration) waitForSessionEnd(ctx context.Context) (changes.Status, error) {
	for isReported := false; ; isReported = true {
		status, err := waitForOtherSession(ctx, m.target, sessionTimeout, func(changes.Status) bool { return false })
		if err != nil || status.Phase != changes.Stopping {
			return status, err
		} else if !isReported {
			m.reporter.reportStepf("%s", stoppingAdvice)
		}
		if err := m.abortIfSourceChanged(ctx, status); err != nil {
			m.reporter.reportRetry(fmt.Errorf("the check of the fenced source: %w", err))
		}
	}
}

func (m *migration) abortIfSourceChanged(ctx context.Context, status changes.Status) error {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	expected, err := m.readFrozenState(ctx, m.newFence(status.Session), status.Revision)
	if err == nil {
		err = expected.checkSource(ctx)
	}
	if !errors.Is(err, errSourceChanged) {
		return err
	}
	m.reporter.reportStepf("aborting the cutover, because %v", err)
	return m.abortCutover(ctx, status.Session)
}
