package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/tools/localcluster"
)

// stoppedFollower is a member that is paused between the warm-up and the storm, and so catches
// up during the storm. No client uses it before the final lists.
type stoppedFollower struct {
	member   *localcluster.Member
	stopTime time.Duration
	// catchUp sets catchUpSeconds, if it succeeds. It is nil until the member resumes.
	catchUp        *backgroundTask
	catchUpSeconds *float64
	// endTime is zero unless the catch-up lasted longer than the storm.
	endTime time.Duration
}

func (o StormOptions) validateFollowerStop() error {
	if o.FollowerStopDuration == 0 {
		return nil
	}
	if o.FollowerStopDuration < 0 || o.RepeatCount > 0 || o.LearnerCount > 0 || o.Fault.isInjected() {
		return fmt.Errorf("stopped-follower (%s) must not be negative, and excludes repeats, learners and a fault", o.FollowerStopDuration)
	}
	return o.requireOwnCluster("stopped-follower")
}

// excludeFollower returns a follower, and removes it from the clients' endpoints.
func (s *session) excludeFollower(ctx context.Context) (*localcluster.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, followers, err := findRoles(ctx, s.cluster)
	if err != nil {
		return nil, err
	}
	follower := followers[len(followers)-1]
	s.config.Endpoints = slices.DeleteFunc(s.config.Endpoints, func(endpoint string) bool { return endpoint == follower.ClientURL })
	return follower, nil
}

func (r *stormRun) selectStoppedFollower(ctx context.Context) (err error) {
	if r.options.FollowerStopDuration > 0 {
		r.follower = &stoppedFollower{}
		r.follower.member, err = r.excludeFollower(ctx)
	}
	return err
}

// stopFollower pauses the follower at stopTime, and returns when the storm begins.
func (r *stormRun) stopFollower(ctx context.Context, stopTime time.Duration) (startTime time.Duration, err error) {
	follower := r.follower
	follower.stopTime, startTime = stopTime, roundUpToSecond(stopTime+r.options.FollowerStopDuration)
	if err := r.pollUntilTime(ctx, stopTime); err != nil {
		return 0, err
	}
	r.logProgress("pausing %s for %s", follower.member.Name, r.options.FollowerStopDuration)
	if err := follower.member.Pause(); err != nil {
		return 0, err
	}
	if err := errors.Join(r.startControllers(ctx, startTime), follower.member.Resume()); err != nil {
		return 0, err
	}
	follower.catchUp = startTask(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
		if err := follower.member.WaitUntilReady(ctx); err != nil {
			return fmt.Errorf("the stopped follower did not catch up: %w", err)
		}
		follower.catchUpSeconds = new((r.clock.GetTime() - startTime).Seconds())
		r.logProgress("%s has caught up after %.1f s", follower.member.Name, *follower.catchUpSeconds)
		return nil
	})
	return startTime, nil
}

// waitForFollower ends the catch-up at once if stormErr, which it returns, is not nil.
func (r *stormRun) waitForFollower(ctx context.Context, stormErr error) error {
	follower := r.follower
	defer func() { r.addFailure(follower.catchUp.stopTask()) }()
	if stormErr != nil || follower.catchUp.isDone() {
		return stormErr
	}
	if err := r.pollUntil(ctx, func(sample) bool { return follower.catchUp.isDone() }); err != nil {
		return err
	}
	follower.endTime = roundUpToSecond(r.clock.GetTime())
	return r.pollUntilTime(ctx, follower.endTime)
}

// getFinalEndpoints returns the members from which every key is listed at the end.
func (r *stormRun) getFinalEndpoints() []string {
	if r.follower != nil && r.follower.catchUpSeconds != nil {
		return []string{r.follower.member.ClientURL}
	}
	return r.config.GetControllerEndpoints()
}

// addFollowerResult requires that r.report has the two phases of one round.
func (r *stormRun) addFollowerResult() {
	follower, storm := r.follower, r.rounds[0]
	r.report.CatchUp = &CatchUpResult{
		Scenario: ScenarioPause, Interruption: InterruptionNone, Member: follower.member.Name, Seconds: follower.catchUpSeconds,
		FaultWriteCount: r.findSample(storm.startTime).acknowledgedCount - r.findSample(follower.stopTime).acknowledgedCount,
	}
	r.report.Phases = []Phase{
		r.measurePhase("warm-up", r.warmUpStartTime, follower.stopTime), r.measurePhase("follower stopped", follower.stopTime, storm.startTime), r.report.GetStormPhase(),
	}
	if follower.endTime != 0 {
		r.report.Phases = append(r.report.Phases, r.measurePhase("catch-up", storm.endTime, follower.endTime))
	}
}
