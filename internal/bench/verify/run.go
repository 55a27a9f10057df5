// Package verify checks Levee's promises from outside. It runs random clients
// and faults against a cluster, records what the clients send and receive, and
// checks the record. docs/guarantees.md lists the promises.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// Options configures Run.
type Options struct {
	// Endpoints selects a running cluster, into which Run injects no faults. Run
	// compacts it, so it must hold nothing of value.
	Endpoints []string
	// Cluster describes the cluster that Run starts if Endpoints is empty. Run
	// sets its Directory. IsEtcd also applies to Endpoints.
	Cluster testbed.Options
	// Faults holds names from GetFaultNames. Empty means all but "zone-loss".
	Faults []string
	Seed   uint64
	// ExtraWriterCount is the value of SessionOptions.ExtraWriterCount.
	ExtraWriterCount int
	// Duration is the time under load. A run that has not exercised everything in
	// RequiredCounters by then continues for up to three more rounds.
	Duration         time.Duration
	RequiredCounters []check.Counter
	// RequiresEveryFault makes the run continue until each kind of fault has occurred.
	RequiresEveryFault bool
	// ProbesWatches makes each fault last until a watch that requires a leader has advanced or ended on each member.
	ProbesWatches bool
	// RoundDuration is the time under load between two checks.
	RoundDuration   time.Duration
	RecoveryTimeout time.Duration
	// OutputDirectory is the parent of the run's directory, which only a failed run keeps.
	OutputDirectory string
	// Progress receives a line for each fault and round.
	Progress io.Writer
}

// extraRoundCount limits how long a run continues to reach its required counters.
const extraRoundCount = 3

// runner is one call of Run.
type runner struct {
	options Options
	session *Session
	// testbed and schedule are nil for a cluster that Run did not start.
	testbed  *testbed.Testbed
	schedule *faultSchedule
	report   *Report
}

// Run runs rounds of load until the duration has passed or a round has a
// violation. Violations are in the report; an error means that the run could
// not be carried out.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	r := &runner{options: options, report: &Report{Seed: options.Seed, Counts: check.Counts{}, FaultCounts: map[string]int{}}}
	if err := r.validateOptions(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.OutputDirectory, fmt.Sprintf("levee-verify-%d-", options.Seed))
	if err != nil {
		return nil, fmt.Errorf("create the run's directory: %w", err)
	}
	r.report.Directory = directory
	err = r.runOnCluster(ctx)
	if ctx.Err() != nil || err == nil && r.report.IsPassed() {
		r.report.Directory = ""
		err = errors.Join(ctx.Err(), os.RemoveAll(directory))
	} else if err != nil {
		err = fmt.Errorf("%w (any logs are in %s)", err, directory)
	}
	return r.report, err
}

func (r *runner) validateOptions() error {
	options := &r.options
	if options.Duration <= 0 || options.RoundDuration <= 0 || options.RecoveryTimeout <= 0 {
		return fmt.Errorf("the duration (%v), round duration (%v) and recovery timeout (%v) must be positive", options.Duration, options.RoundDuration, options.RecoveryTimeout)
	}
	if options.ExtraWriterCount < 0 || options.Cluster.LearnerCount < 0 {
		return fmt.Errorf("the extra writer count (%d) and learner count (%d) must not be negative", options.ExtraWriterCount, options.Cluster.LearnerCount)
	}
	if len(options.Endpoints) > 0 {
		return nil
	}
	if options.Cluster.MemberCount < 3 {
		return fmt.Errorf("the member count (%d) must be at least 3, so that a minority can fail", options.Cluster.MemberCount)
	}
	kinds, err := selectFaultKinds(options.Faults, options.Cluster)
	r.schedule = &faultSchedule{random: rand.New(rand.NewPCG(options.Seed, 0)), kinds: kinds}
	return err
}

func (r *runner) runOnCluster(ctx context.Context) (err error) {
	if r.schedule != nil {
		if err := r.skipUnavailableFaults(); err != nil {
			return err
		}
		startContext, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
		defer cancel()
		r.options.Cluster.Directory = r.report.Directory
		if r.testbed, err = testbed.Start(startContext, r.options.Cluster); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.testbed.Close()) }()
	}
	defer r.closeSession()
	if err := r.startSession(ctx); err != nil {
		return err
	}
	for extraCount := 0; extraCount <= extraRoundCount; {
		if err := r.runRound(ctx); err != nil || ctx.Err() != nil || len(r.report.Violations) > 0 {
			return err
		}
		if r.report.findMissingCounters(r.options.RequiredCounters); r.report.LoadDuration >= r.options.Duration && !r.isFaultMissing() {
			if extraCount++; len(r.report.MissingCounters) == 0 {
				break
			}
		}
	}
	if r.testbed == nil {
		return r.session.DeleteKeys(ctx)
	}
	return nil
}

// skipUnavailableFaults fails instead if such a fault was named in the options.
func (r *runner) skipUnavailableFaults() error {
	index := slices.IndexFunc(r.schedule.kinds, func(kind faultKind) bool { return kind.requiresMounts })
	if index < 0 {
		return nil
	}
	disk, err := testbed.MountDisk(filepath.Join(r.report.Directory, "probe"))
	if err == nil {
		return disk.Close()
	}
	if err = fmt.Errorf("%s: %w", r.schedule.kinds[index].name, err); len(r.options.Faults) > 0 {
		return err
	}
	r.report.SkippedFaults, r.schedule.kinds = []string{err.Error()}, slices.Delete(r.schedule.kinds, index, index+1)
	return nil
}

func (r *runner) isFaultMissing() bool {
	return r.options.RequiresEveryFault && r.schedule != nil &&
		slices.ContainsFunc(r.schedule.kinds, func(kind faultKind) bool { return r.report.FaultCounts[kind.name] == 0 })
}

// startSession replaces the session with one that has new keys.
func (r *runner) startSession(ctx context.Context) error {
	options := SessionOptions{
		GetEndpoints:     func() []string { return r.options.Endpoints },
		RecoveryTimeout:  r.options.RecoveryTimeout,
		ExtraWriterCount: r.options.ExtraWriterCount,
		Check:            check.Options{IsEtcd: r.options.Cluster.IsEtcd},
	}
	if r.testbed != nil {
		options.GetEndpoints = r.testbed.GetEndpoints
	}
	session, err := StartSession(ctx, options)
	if err != nil {
		return err
	}
	r.closeSession()
	r.session = session
	if err := LoadObjects(ctx, session, r.options.Seed); err != nil {
		return fmt.Errorf("load the objects: %w", err)
	}
	return nil
}

func (r *runner) closeSession() {
	if r.session != nil {
		r.session.Close()
	}
}

func (r *runner) runRound(ctx context.Context) error {
	if r.schedule != nil && r.schedule.peekKind().runScenario != nil {
		return r.runScenario(ctx, r.schedule.drawStep()[0])
	}
	duration := min(r.options.RoundDuration, r.options.Duration)
	return r.finishRound(ctx, r.runWorkload(ctx, func(workload *Workload) error {
		if r.testbed == nil {
			return wait.SleepFor(ctx, duration)
		}
		return r.injectFaults(ctx, workload, time.Now().Add(duration))
	}))
}

// runWorkload keeps the cluster under load until task, whose error it returns, has ended.
func (r *runner) runWorkload(ctx context.Context, task func(*Workload) error) error {
	startTime := time.Now()
	workload := StartWorkload(ctx, r.session, r.options.Seed<<16+uint64(r.report.RoundCount+1))
	defer workload.Stop()
	err := task(workload)
	if err != nil {
		// The round has failed, so there is no reason to wait long for the cluster again.
		time.AfterFunc(readTimeout, workload.expireDrainTimeout)
	}
	r.report.LoadDuration += time.Since(startTime)
	return err
}

// finishRound reads the final state and checks the round. faultErr says that the cluster did not recover from a fault.
func (r *runner) finishRound(ctx context.Context, faultErr error) error {
	readContext := ctx
	if faultErr != nil {
		r.session.RecordIncident(history.IncidentUnavailable, faultErr.Error())
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, readTimeout)
		defer cancel()
	}
	r.session.ReadFinalState(readContext)
	return r.checkRound(ctx)
}

func (r *runner) checkRound(ctx context.Context) error {
	r.report.RoundCount++
	// An interrupted round has no final state, which the check would report as violations.
	if err := ctx.Err(); err != nil {
		return err
	}
	if r.testbed != nil {
		r.session.RecordIncidents(r.testbed.TakeIncidents())
		r.report.Counts[Snapshots], r.report.PeakMemoryBytes = r.testbed.CountAllSnapshots(), r.testbed.GetPeakMemoryBytes()
	}
	checkStartTime := time.Now()
	recorded, result := r.session.CheckRound()
	r.report.Counts.Add(result.Counts)
	r.report.Violations = result.Violations
	r.printProgress("round %d: %d writes, %d reads, %d watch streams; checked in %v: %d violations", r.report.RoundCount,
		len(recorded.Writes), len(recorded.Reads), len(recorded.WatchStreams), time.Since(checkStartTime).Round(time.Millisecond), len(result.Violations))
	if len(result.Violations) > 0 {
		return recorded.Save(filepath.Join(r.report.Directory, HistoryFileName))
	}
	return nil
}

// injectFaults returns an error if the cluster does not recover from a fault.
func (r *runner) injectFaults(ctx context.Context, workload *Workload, endTime time.Time) error {
	recoveryContext, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	// The previous round's final reads were the last check of a corrupt member.
	if err := replaceCorruptDisks(recoveryContext, r.testbed); err != nil {
		return fmt.Errorf("replace a corrupt disk: %w", err)
	}
	for time.Now().Before(endTime) && r.schedule.peekKind().runScenario == nil &&
		wait.SleepFor(ctx, drawDuration(r.schedule.random, 200*time.Millisecond, 2*time.Second)) == nil {
		if err := r.injectStep(ctx, workload, r.schedule.drawStep()); err != nil {
			return err
		}
	}
	return nil
}

// injectStep runs the faults concurrently, and waits until every member serves again.
func (r *runner) injectStep(parent context.Context, workload *Workload, step []faultKind) error {
	// A fault can wait for several recoveries.
	ctx, cancel := context.WithTimeout(parent, 3*r.options.RecoveryTimeout)
	defer cancel()
	leader, err := r.testbed.FindLeader(ctx)
	if err != nil {
		return err
	}
	var probes []*watchProbe
	if r.options.ProbesWatches {
		var closeProbes func()
		probes, closeProbes = openWatchProbes(ctx, r.session, r.testbed.GetMembers())
		defer closeProbes()
	}
	var faults errgroup.Group
	for _, kind := range step {
		current := r.beginFault(ctx, kind, leader)
		current.workload, current.isAlone = workload, len(step) == 1 && len(r.testbed.GetCorruptMembers()) == 0
		current.watchProbes = probes
		faults.Go(func() error { return r.endFault(current, kind.inject(current)) })
	}
	if err := faults.Wait(); err != nil {
		return err
	}
	recoveryContext, cancel := context.WithTimeout(parent, r.options.RecoveryTimeout)
	defer cancel()
	if err := r.testbed.WaitUntilReady(recoveryContext); err != nil {
		return fmt.Errorf("after fault %s: %w", step[0].name, err)
	}
	return nil
}

func (r *runner) beginFault(ctx context.Context, kind faultKind, leader *localcluster.Member) *injection {
	current := &injection{
		ctx: ctx, testbed: r.testbed, leader: leader, random: rand.New(rand.NewPCG(r.schedule.random.Uint64(), 0)),
		fault: history.Fault{Kind: kind.name, StartTime: r.session.GetTime()},
	}
	current.orderMembers()
	r.report.FaultCounts[kind.name]++
	return current
}

// endFault records the fault, and returns err with its description.
func (r *runner) endFault(current *injection, err error) error {
	fault := current.fault
	fault.EndTime = r.session.GetTime()
	r.session.UpdateHistory(func(h *history.History) {
		h.Faults = append(h.Faults, fault)
		r.printProgress("%s since %v: %s", fault.Kind, fault.StartTime.Round(time.Millisecond), fault.Description)
	})
	if err != nil {
		return fmt.Errorf("fault %s (%s): %w", fault.Kind, fault.Description, err)
	}
	return nil
}

// printProgress gives both the wall clock, for the members' logs, and the history's clock.
func (r *runner) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(r.options.Progress, "%s %8.3fs  %s\n", time.Now().Format("15:04:05.000"), r.session.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
}
