package storm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/peerproxy"
)

// StormOptions configures one storm.
type StormOptions struct {
	Options
	// Name is empty unless the options come from NewStormSet.
	Name string
	// EndsAfterLists ends the storm without waiting for the controllers' watches,
	// for a server whose watches never become current.
	EndsAfterLists bool
	Fault          Fault
	// FaultDelay is the time from the start of the storm to the fault, and
	// FaultDuration the time from the fault to its repair.
	FaultDelay, FaultDuration time.Duration
	// FollowerStopDuration, if not zero, is how long a follower is paused before the storm. It resumes when the storm begins.
	FollowerStopDuration time.Duration
	// StalledWatcherCount further watchers read nothing during the storm. StalledWatcherCommand starts a process that calls load.Serve.
	StalledWatcherCount   int
	StalledWatcherCommand []string
	// DiskBytesPerSecond limits the sum of each member's reads and writes after the load, and
	// DiskOperationsPerSecond each of the two. Zero is unlimited.
	DiskBytesPerSecond, DiskOperationsPerSecond int
	// SlowFollowerCores, if not zero, is the CPU quota of one follower after the load.
	SlowFollowerCores float64
	// RoundTrips delays the links between the members.
	RoundTrips peerproxy.Topology
	// LinkBytesPerSecond, if not zero, is what each member's link can send. It only enters the bound.
	LinkBytesPerSecond int
	// RooflineCommand, if not empty, starts the roofline server for the bound.
	RooflineCommand []string
	// SharedWarmUp replaces Traffic.WarmUp on a cluster that has served another storm.
	SharedWarmUp time.Duration
	// RepeatCount further storms follow the first, each RepeatPause after the end of the one before.
	RepeatCount int
	RepeatPause time.Duration
	// Listener, if not nil, accepts RemoteProcessCount processes that call clients.JoinRun, which then run the controllers.
	Listener           net.Listener
	RemoteProcessCount int
	// Further processes join there to run the watchers and to send the heartbeats, unless these counts are zero.
	RemoteWatcherProcessCount, RemoteHeartbeatProcessCount int
	// ForbidsCompactedReaders makes the run invalid, even with a fault, if compaction ends any list or watch.
	ForbidsCompactedReaders bool
}

func (o StormOptions) validate() error {
	violations := []error{o.Options.validate(), o.validateFault(), o.validateFollowerStop(), o.validateSlowFollower(), o.validateStalledWatchers(), o.validateSavedViews()}
	if len(o.Cluster.ClientNames) > 0 && len(o.Endpoints) > 0 {
		violations = append(violations, errors.New("tenants need certificates from the benchmark, so they exclude endpoints"))
	}
	if o.RoundTrips.HasDelay() && (len(o.Endpoints) > 0 || o.LearnerCount > 0) {
		violations = append(violations, fmt.Errorf("round-trips (%s) excludes endpoints and learners", o.RoundTrips))
	}
	if o.RepeatCount < 0 || o.RepeatPause < 0 {
		violations = append(violations, fmt.Errorf("repeats (%d) and repeat-pause (%s) must not be negative", o.RepeatCount, o.RepeatPause))
	}
	if o.DiskOperationsPerSecond < 0 || !(o.Cluster.CPULimitCores >= 0) {
		violations = append(violations, fmt.Errorf("disk-operations (%d) and member-cores (%g) must not be negative", o.DiskOperationsPerSecond, o.Cluster.CPULimitCores))
	}
	if (o.hasDiskLimit() || o.Cluster.CPULimitCores > 0) && (len(o.Endpoints) > 0 || o.Cluster.MemoryLimitBytes == 0) {
		violations = append(violations, errors.New("disk-rate, disk-operations and member-cores need cgroups, so they exclude endpoints and a memory-limit of 0"))
	}
	if processCount := o.Traffic.GetControllerProcessCount(); o.Listener != nil && o.RemoteProcessCount < processCount {
		violations = append(violations, fmt.Errorf("client-processes (%d) must be at least %d with controllers-per-process %d", o.RemoteProcessCount, processCount, o.Traffic.ControllersPerProcess))
	}
	return errors.Join(violations...)
}

// RunStorm runs the restart storm and its repeats. Without a report, the error means that the first did not begin.
// Any later failure, or the end of ctx, gives an invalid report with the figures so far.
func RunStorm(ctx context.Context, options StormOptions) (*Report, error) {
	set, err := RunSet(ctx, []StormOptions{options})
	if set == nil {
		return nil, err
	}
	return set.Storms[0], err
}

// stormRun is one storm of a session, with its repeats.
type stormRun struct {
	*session
	options  StormOptions
	injector *faultInjector
	// warmUpStartTime is a whole second.
	warmUpStartTime time.Duration
	rounds          []round
	// follower is nil unless options.FollowerStopDuration is set.
	follower *stoppedFollower
	report   *Report
	// viewRevisions, by controller, and viewCompactionRevision are set by startFromSavedViews.
	viewRevisions          []int64
	viewCompactionRevision int64
	// prober is nil unless the storm has tenants.
	prober *tenantProber
}

// runOnOneCluster runs storms in order, and verifies all answers after the last. It stops early after
// a storm that did not end or that lost a member, and returns a report for each storm that began.
// joined is nil unless other processes run readers.
func runOnOneCluster(ctx context.Context, storms []StormOptions, joined clients.JoinedProcesses) (reports []*Report, err error) {
	first := storms[0]
	injector := newFaultInjector(&first)
	defer injector.close()
	s, err := openSession(ctx, first.Options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	s.joined, s.requiresFreeSpace = joined, s.cluster != nil

	var runs []*stormRun
	var runErr error
	for _, options := range storms {
		run := &stormRun{session: s, options: options, injector: injector}
		if len(runs) == 0 {
			startTime, err := run.warmUpNewCluster(ctx)
			defer run.prober.close()
			if err != nil {
				return nil, err
			}
			if runErr = run.runRoundsWithStalledWatchers(ctx, startTime); runErr == nil {
				runErr = run.finishTenantProbes(ctx)
			}
		} else {
			if run.checkLimitSupport() != nil {
				// The storm reports this error on a cluster of its own.
				break
			}
			if runErr = s.stopControllers(ctx); runErr != nil {
				break
			}
			runs[len(runs)-1].takeReport(ctx)
			var startTime time.Duration
			if startTime, runErr = run.warmUpSharedCluster(ctx); runErr == nil {
				runErr = run.runRoundsWithStalledWatchers(ctx, startTime)
			}
		}
		if runs = append(runs, run); runErr != nil || !run.isClusterReusable() {
			break
		}
	}
	s.addFailure(runErr)
	// The failures of the final steps apply to every storm of the cluster.
	sharedFailures := []string{"the answers could not be verified, because a later storm on the same cluster failed"}
	if runErr == nil || errors.Is(runErr, errDiskAlmostFull) {
		ownFailureCount := len(s.failures)
		s.addFailure(s.setLimits(ctx, StormOptions{}))
		s.finishTraffic(ctx, runs[0].getFinalEndpoints())
		sharedFailures = slices.Clone(s.failures[ownFailureCount:])
	}
	s.addFailure(s.controllerDrainErr)
	for _, run := range runs {
		if run.report == nil {
			run.takeReport(ctx)
		} else {
			run.report.InvalidReasons = append(run.report.InvalidReasons, sharedFailures...)
			s.addVerification(run.report)
		}
		reports = append(reports, run.completeReport())
	}
	return reports, nil
}

// warmUpNewCluster loads the cluster, and returns when the storm begins.
func (r *stormRun) warmUpNewCluster(ctx context.Context) (startTime time.Duration, err error) {
	if err := errors.Join(r.selectStoppedFollower(ctx), r.checkLimitSupport()); err != nil {
		return 0, err
	}
	if startTime, err = r.startTraffic(ctx); err != nil {
		return 0, err
	}
	r.warmUpStartTime = r.writeStartTime
	if err := r.raisePriority(ctx); err != nil {
		r.logProgress("the writer and the watchers keep the default priority, so the controllers can delay them: %v", err)
	}
	if err := r.setLimits(ctx, r.options); err != nil {
		return 0, err
	}
	if err := r.startTenantProbes(ctx); err != nil {
		return 0, err
	}
	if r.options.Traffic.MaxViewAge > 0 {
		return r.startFromSavedViews(ctx)
	}
	if r.follower != nil {
		return r.stopFollower(ctx, startTime)
	}
	return startTime, r.startControllers(ctx, startTime)
}

// raisePriority applies to the writer, and to the watchers and the heartbeats unless they have machines of their own.
func (r *stormRun) raisePriority(ctx context.Context) error {
	err := r.writer.RaisePriority(ctx)
	for role, pool := range map[clients.Role]*clients.ProcessPool{clients.RoleWatchers: r.watchers, clients.RoleHeartbeats: r.heartbeats} {
		if err == nil && r.joined[role] == nil {
			err = pool.RaisePriority(ctx)
		}
	}
	return err
}

// warmUpSharedCluster replaces the writes and the limits of the previous storm,
// and returns when this storm begins.
func (r *stormRun) warmUpSharedCluster(ctx context.Context) (startTime time.Duration, err error) {
	r.logProgress("%s: warming up for %s on the same cluster", r.options.Name, r.options.SharedWarmUp)
	r.session.options, r.config.Traffic, r.config.UsesStandardDecoder = r.options.Options, r.options.Traffic, r.options.UsesStandardDecoder
	if err := r.setLimits(ctx, r.options); err != nil {
		return 0, err
	}
	if r.warmUpStartTime, err = r.startWrites(ctx); err != nil {
		return 0, err
	}
	startTime = roundUpToSecond(r.warmUpStartTime + max(time.Second, r.options.SharedWarmUp))
	return startTime, r.startControllers(ctx, startTime)
}

func (r *stormRun) isClusterReusable() bool {
	if r.cluster != nil {
		for _, member := range r.cluster.GetMembers() {
			if !member.IsRunning() {
				return false
			}
		}
	}
	return r.rounds[len(r.rounds)-1].result.isOver(r.options) && len(r.failures) == 0 && len(r.problems.Violations) == 0
}

// takeReport sets r.report from the records since the previous storm's report.
func (r *stormRun) takeReport(ctx context.Context) {
	r.report = r.newReport()
	r.report.Name, r.report.Storm, r.report.Bound = r.options.Name, &StormResult{Fault: r.options.Fault}, r.computeBound()
	r.report.Parameters = r.options.describeParameters()
	if r.cluster != nil {
		for _, member := range r.cluster.GetMembers() {
			// A member that does not answer has no size.
			status, _ := member.GetStatus(ctx)
			r.report.DatabaseSizeBytes = max(r.report.DatabaseSizeBytes, status.GetDbSize())
		}
	}
	r.resetReportCounters()
}

// completeReport adds the phases, whose watch lag is known only after finishTraffic, and judges the storm.
// Each round has two phases: the time before it, and the storm.
func (r *stormRun) completeReport() *Report {
	report, pauseStartTime := r.report, r.warmUpStartTime
	for index, current := range r.rounds {
		r.addRound(index, pauseStartTime, current)
		pauseStartTime = current.endTime
	}
	if r.follower != nil {
		r.addFollowerResult()
	}
	r.addWarmResult()
	if r.options.Fault == FaultNone {
		report.checkUndisturbedService()
	}
	if listCount := report.Storm.CompactedListCount; r.options.ForbidsCompactedReaders && listCount+report.RelistCount > 0 {
		report.addInvalidReason("compaction ended %d lists and %d watches", listCount, report.RelistCount)
	}
	report.checkRenewalCounts()
	report.IsValid = len(report.InvalidReasons) == 0
	return report
}
