package storm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/tools/localcluster"
)

// Scenario is the reason why a member must catch up.
type Scenario string

// The catch-up scenarios.
const (
	ScenarioPause    Scenario = "pause"
	ScenarioSlowDisk Scenario = "slow-disk"
	ScenarioJoin     Scenario = "join"
)

// Interruption disturbs the transfer of state to the member that catches up.
type Interruption string

// The interruptions of a transfer. A killed member restarts at once.
const (
	InterruptionNone         Interruption = "none"
	InterruptionKillSender   Interruption = "kill-sender"
	InterruptionKillReceiver Interruption = "kill-receiver"
	InterruptionMoveLeader   Interruption = "move-leader"
)

// CatchUpOptions configures RunCatchUp.
type CatchUpOptions struct {
	Options
	Scenario Scenario
	// Duration is how long the follower is paused or throttled.
	Duration time.Duration
	// DiskFraction is the throttled follower's bandwidth, relative to what the warm-up needed.
	DiskFraction float64
	// Interruption applies to ScenarioJoin.
	Interruption Interruption
}

// CatchUpResult holds the figures of the member that catches up.
type CatchUpResult struct {
	Scenario     Scenario     `json:"scenario"`
	Interruption Interruption `json:"interruption"`
	Member       string       `json:"member"`
	// Seconds is the time from the end of the fault, or from the request to add
	// the member, until the member is a voter and serves a linearizable read
	// within one second. It is nil if that never happened.
	Seconds *float64 `json:"seconds"`
	// FaultWriteCount is the number of writes acknowledged during the fault.
	FaultWriteCount int `json:"writes_during_fault"`
	// SnapshotCount is the number of snapshots that the members completely sent,
	// or nil if they export no such metric.
	SnapshotCount           *int   `json:"snapshots_sent"`
	DiskLimitBytesPerSecond uint64 `json:"disk_limit_bytes_per_second,omitempty"`
	// RevisionLag is how far the throttled follower was behind at the end of the
	// fault, or nil if it did not answer.
	RevisionLag *int64 `json:"revision_lag,omitempty"`
}

func (o CatchUpOptions) validate() error {
	violations := []error{
		o.Options.validate(),
		o.requireOwnCluster("catch-up"),
		checkChoice("scenario", o.Scenario, ScenarioPause, ScenarioSlowDisk, ScenarioJoin),
		checkChoice("interrupt", o.Interruption, InterruptionNone, InterruptionKillSender, InterruptionKillReceiver, InterruptionMoveLeader),
	}
	if o.Interruption != InterruptionNone && o.Scenario != ScenarioJoin {
		violations = append(violations, fmt.Errorf("interrupt (%q) needs scenario %q", o.Interruption, ScenarioJoin))
	}
	if o.Duration < 2*time.Second {
		violations = append(violations, fmt.Errorf("duration (%s) must be at least 2s", o.Duration))
	}
	if !(o.DiskFraction > 0 && o.DiskFraction < 1) {
		violations = append(violations, fmt.Errorf("disk-fraction (%g) must be above 0 and below 1", o.DiskFraction))
	}
	return errors.Join(violations...)
}

// window is a named interval of a run, in whole seconds.
type window struct {
	name               string
	startTime, endTime time.Duration
}

type catchUpRun struct {
	*session
	options CatchUpOptions
	// member is the one that catches up. No client uses it before the final lists.
	member  *localcluster.Member
	result  CatchUpResult
	windows []window
}

// RunCatchUp makes one member fall behind under the traffic of a storm's
// warm-up, and measures its return. At the end it lists every key from that
// member. An error means that the scenario did not begin. Any later failure, or
// the end of ctx, gives an invalid report with the figures so far.
func RunCatchUp(ctx context.Context, options CatchUpOptions) (_ *Report, err error) {
	options.Traffic.ControllerCount = 0
	if err := options.validate(); err != nil {
		return nil, err
	}
	s, err := openSession(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	r := &catchUpRun{session: s, options: options, result: CatchUpResult{Scenario: options.Scenario, Interruption: options.Interruption}}
	if options.Scenario != ScenarioJoin {
		if err := r.selectFollower(ctx); err != nil {
			return nil, err
		}
	}
	startTime, err := s.startTraffic(ctx)
	if err == nil {
		err = r.addWindow(ctx, "warm-up", startTime)
	}
	if err != nil {
		return nil, err
	}

	if options.Scenario != ScenarioJoin {
		err = r.runFault(ctx)
	}
	if err == nil {
		err = r.measureCatchUp(ctx)
	}
	if err == nil {
		s.finishTraffic(ctx, []string{r.member.ClientURL})
	} else if errors.Is(err, context.DeadlineExceeded) {
		s.finishTraffic(ctx, s.config.Endpoints)
	}
	s.addFailure(err)
	r.result.SnapshotCount, err = countSentSnapshots(ctx, s.cluster)
	s.addFailure(err)
	return r.buildReport(), nil
}

func (r *catchUpRun) buildReport() *Report {
	var phases []Phase
	for _, window := range r.windows {
		phases = append(phases, r.measurePhase(window.name, window.startTime, window.endTime))
	}
	report := r.newReport(phases...)
	report.CatchUp = &r.result
	if r.member != nil {
		r.result.Member = r.member.Name
	}
	if r.options.Interruption == InterruptionNone || r.options.Interruption == InterruptionKillReceiver {
		report.checkUndisturbedService()
	}
	if lag := r.result.RevisionLag; lag != nil && *lag < int64(r.options.Traffic.WritesPerSecond) {
		report.addInvalidReason("the throttled follower was only %d revisions behind, so its disk was not too slow", *lag)
	}
	report.IsValid = len(report.InvalidReasons) == 0
	return report
}

func (r *catchUpRun) selectFollower(ctx context.Context) (err error) {
	if r.member, err = r.excludeFollower(ctx); err != nil {
		return err
	}
	if r.options.Scenario == ScenarioSlowDisk {
		// This sets no limit. It fails before the load if there can be none.
		return r.member.ThrottleDisk(0)
	}
	return nil
}

// addWindow adds the window from the end of the previous one to endTime, and waits until it has passed.
func (r *catchUpRun) addWindow(ctx context.Context, name string, endTime time.Duration) error {
	added := window{name: name, startTime: r.writeStartTime, endTime: roundUpToSecond(endTime)}
	if len(r.windows) > 0 {
		added.startTime = r.windows[len(r.windows)-1].endTime
	}
	r.windows = append(r.windows, added)
	return r.pollUntilTime(ctx, added.endTime)
}

// runFault pauses or throttles the follower. It reports two halves, so that memory growth shows.
func (r *catchUpRun) runFault(ctx context.Context) error {
	warmUp := r.windows[0]
	last := r.findSample(warmUp.endTime)
	begin, end := r.member.Pause, r.member.Resume
	if r.options.Scenario == ScenarioSlowDisk {
		limit := uint64(r.options.DiskFraction * r.measureNeededBandwidth(warmUp))
		if limit == 0 {
			return fmt.Errorf("%s wrote nothing to disk in one second of the warm-up, which gives no bandwidth limit", r.member.Name)
		}
		r.result.DiskLimitBytesPerSecond = limit
		begin, end = func() error { return r.member.ThrottleDisk(limit) }, func() error { return r.member.ThrottleDisk(0) }
		r.logProgress("disk limit: %s/s", humanize.Bytes(limit))
	}
	r.logProgress("%s: %s for %s", r.options.Scenario, r.member.Name, r.options.Duration)
	if err := begin(); err != nil {
		return err
	}
	err := r.addWindow(ctx, "fault, first half", warmUp.endTime+r.options.Duration/2)
	if err == nil {
		err = r.addWindow(ctx, "fault, second half", warmUp.endTime+r.options.Duration)
	}
	r.result.FaultWriteCount = r.acknowledgedCount - last.acknowledgedCount
	if r.options.Scenario == ScenarioSlowDisk {
		if status, err := r.member.GetStatus(ctx); err == nil {
			r.result.RevisionLag = new(max(0, r.latestRevision-status.GetHeader().GetRevision()))
		}
	}
	return errors.Join(err, end())
}

// measureNeededBandwidth returns the follower's lowest bytes written in one
// second of warmUp. The mean would include background work that the load left.
func (r *catchUpRun) measureNeededBandwidth(warmUp window) float64 {
	lowest := math.Inf(1)
	for startTime := warmUp.startTime; startTime < warmUp.endTime; startTime += time.Second {
		first, last := r.findSample(startTime), r.findSample(startTime+time.Second)
		if last.time > first.time {
			writtenBytes := last.members[r.member.Index].DiskWriteBytes - first.members[r.member.Index].DiskWriteBytes
			lowest = min(lowest, float64(writtenBytes)/(last.time-first.time).Seconds())
		}
	}
	return lowest
}

func (r *catchUpRun) measureCatchUp(ctx context.Context) error {
	startTime := r.clock.GetTime()
	err := r.pollDuring(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
		if r.options.Scenario == ScenarioJoin {
			if err := r.joinCluster(ctx); err != nil {
				return err
			}
		}
		r.logProgress("waiting for %s to catch up", r.member.Name)
		if err := r.member.WaitUntilReady(ctx); err != nil {
			return err
		}
		r.result.Seconds = new((r.clock.GetTime() - startTime).Seconds())
		r.logProgress("%s has caught up after %.1f s", r.member.Name, *r.result.Seconds)
		return r.cluster.WaitUntilReady(ctx)
	})
	if windowErr := r.addWindow(ctx, "catch-up", r.clock.GetTime()); err == nil {
		return windowErr
	}
	return fmt.Errorf("catch up: %w", err)
}
