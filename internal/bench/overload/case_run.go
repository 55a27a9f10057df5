package overload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/overload/load"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// overloadFactor is the offered write rate, relative to the peak.
	overloadFactor = 3
	// slowDiskBytesPerWrite sets a slow disk's bandwidth to about a fifth of what the normal traffic needs.
	slowDiskBytesPerWrite = 200
	minSlowDiskBytes      = 256 << 10
	wellBehavedKeyCount   = 20
	peakSuffix            = " (peak)"
)

// caseRun is one run of a case.
type caseRun struct {
	Case
	options Options
	stage   *storm.Stage
	// members begins with the leader. majority is the members that faults affect.
	members, majority []*localcluster.Member
}

func (r *caseRun) runCase(ctx context.Context) (*CaseResult, error) {
	r.stage.LogProgress("case %s", r.Name)
	leader, err := r.stage.Cluster.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	followers := slices.DeleteFunc(r.stage.Cluster.GetMembers(), func(member *localcluster.Member) bool { return member == leader })
	r.members, r.majority = append([]*localcluster.Member{leader}, followers...), followers[(len(followers)-1)/2:]
	before, err := waitForMetrics(ctx, r.stage.Cluster, r.options.DrainTimeout)
	if err != nil {
		return nil, err
	}
	result := &CaseResult{Name: r.Name, definition: r.Case}
	loads := slices.Clone(r.Loads)
	if r.PeakLoad.Kind != "" {
		peak := &caseRun{Case: Case{DurationFactor: r.DurationFactor}, options: r.options, stage: r.stage, members: r.members}
		results, err := peak.runLoads(ctx, r.Name+peakSuffix, []load.Specification{r.PeakLoad})
		if err != nil {
			return nil, err
		}
		result.peak = results[1]
		loads[0].RatePerSecond = overloadFactor * (result.peak.getRate(load.AcknowledgedCounter) + float64(r.options.Traffic.WritesPerSecond))
	}

	stopSampling := startSampling(ctx, leader, result)
	result.Loads, err = r.runLoads(ctx, r.Name, loads)
	stopSampling()
	if err != nil {
		return nil, err
	}
	recoveryStartTime := time.Now()
	if r.FillsDisk {
		result.recoveryErr = r.freeDiskSpace(ctx)
	}
	result.recoveryErr = errors.Join(result.recoveryErr, waitForRelease(ctx, r.stage.Cluster, r.options.DrainTimeout, before.findExcess))
	result.RecoverySeconds = time.Since(recoveryStartTime).Seconds()
	after, err := waitForMetrics(ctx, r.stage.Cluster, r.options.DrainTimeout)
	if err != nil {
		return nil, err
	}
	result.compareMetrics(before, after)
	r.stage.LogProgress("case %s: %s", r.Name, result.formatLoads())
	return result, nil
}

func (r *caseRun) getDuration() time.Duration {
	return time.Duration(r.DurationFactor * float64(r.options.Duration))
}

func (r *caseRun) completeSpecification(specification load.Specification) load.Specification {
	specification.Config = r.stage.Config
	specification.Config.Endpoints = nil
	for _, member := range r.members {
		specification.Config.Endpoints = append(specification.Config.Endpoints, member.ClientURL)
		if !r.PausesMajority || !slices.Contains(r.majority, member) {
			specification.HealthEndpoints = append(specification.HealthEndpoints, member.ClientURL)
		}
	}
	specification.PeerURL = r.members[0].ListenPeerURL
	specification.PastRevision = r.stage.GetPastRevision(r.options.Traffic.Retention * 2 / 3)
	specification.DrainTimeout = r.options.DrainTimeout
	specification.StepDuration = r.getDuration() / load.CapacityStepCount
	return specification
}

// runLoads measures one phase. Its results begin with the well-behaved client's.
func (r *caseRun) runLoads(ctx context.Context, phaseName string, loads []load.Specification) ([]LoadResult, error) {
	loads = append([]load.Specification{{Kind: load.WellBehaved, Count: wellBehavedKeyCount}}, loads...)
	processes, results := make([]load.Process, len(loads)), make([]LoadResult, len(loads))
	for index := range loads {
		process, err := load.StartProcess(r.options.LoadCommand)
		if err != nil {
			return nil, err
		}
		defer process.Close()
		processes[index] = process
	}
	err := r.stage.MeasurePhase(ctx, phaseName, func() error {
		if err := processes[0].StartLoad(ctx, r.completeSpecification(loads[0])); err != nil {
			return err
		}
		// A load that waits for its watches starts before any other can keep them from being created.
		for _, waitsForWatches := range []bool{true, false} {
			for index := 1; index < len(loads); index++ {
				if slices.Contains([]load.Kind{load.StalledWatchers, load.StoppedWatchers, load.SlowWatchers}, loads[index].Kind) != waitsForWatches {
					continue
				}
				if err := r.startLoad(ctx, processes[index], loads[index]); err != nil {
					return err
				}
			}
		}
		if err := r.holdOverload(ctx, processes[1:]); err != nil {
			return err
		}
		var group errgroup.Group
		for index, process := range processes {
			group.Go(func() error {
				signalErr := process.SendSignal(syscall.SIGCONT)
				result, err := process.StopLoad(ctx)
				results[index] = newLoadResult(loads[index], result)
				return errors.Join(signalErr, err)
			})
		}
		return group.Wait()
	})
	for _, result := range results {
		// The loads expect errors, so only the case reports them.
		result.records.Problems.ErrorCounts = nil
		r.stage.AddResult(result.records)
	}
	return results, err
}

func (r *caseRun) startLoad(ctx context.Context, process load.Process, specification load.Specification) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.DrainTimeout)
	defer cancel()
	if err := process.StartLoad(ctx, r.completeSpecification(specification)); err != nil || specification.Kind != load.StoppedWatchers {
		return err
	}
	return process.SendSignal(syscall.SIGSTOP)
}

// holdOverload injects the faults, waits for the end of the case, and repairs them.
func (r *caseRun) holdOverload(ctx context.Context, processes []load.Process) (err error) {
	duration := r.getDuration()
	caseContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	forMajority := func(apply func(*localcluster.Member) error) {
		for _, member := range r.majority {
			err = errors.Join(err, apply(member))
		}
	}
	if r.SlowsDisks {
		bytesPerSecond := uint64(max(minSlowDiskBytes, slowDiskBytesPerWrite*r.options.Traffic.WritesPerSecond))
		defer forMajority(func(member *localcluster.Member) error { return member.ThrottleDisk(0) })
		forMajority(func(member *localcluster.Member) error { return member.ThrottleDisk(bytesPerSecond) })
	}
	if r.PausesMajority && wait.SleepFor(caseContext, min(duration/3, r.options.Duration/2)) == nil {
		defer forMajority((*localcluster.Member).Resume)
		forMajority((*localcluster.Member).Pause)
	}
	for _, process := range processes {
		if waitErr := process.WaitForLoad(caseContext); caseContext.Err() == nil {
			err = errors.Join(err, waitErr)
		}
	}
	if r.FillsDisk && !r.SlowsDisks && !r.PausesMajority {
		err = errors.Join(err, r.waitForFullDisk(ctx))
	}
	return errors.Join(err, ctx.Err())
}

// waitForFullDisk extends the case on a slow machine, and fails unless the cluster then refuses writes.
func (r *caseRun) waitForFullDisk(ctx context.Context) error {
	client, err := r.stage.Config.DialAllMembers()
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	return retryUntilTimeout(ctx, r.options.DrainTimeout, func(ctx context.Context) error {
		if _, err := client.Put(ctx, load.KeyRoot, ""); !errors.Is(err, rpctypes.ErrNoSpace) {
			return errors.Join(errors.New("a Put beside the filler is not refused for lack of space"), err)
		}
		return nil
	})
}

// freeDiskSpace takes an operator's steps, until the cluster accepts writes for a whole second.
func (r *caseRun) freeDiskSpace(ctx context.Context) error {
	client, err := r.stage.Config.DialAllMembers()
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	var deletionRevision int64
	return retryUntilTimeout(ctx, r.options.DrainTimeout, func(ctx context.Context) error {
		deletion, err := client.Delete(ctx, load.KeyRoot, clientv3.WithPrefix())
		if err != nil {
			return fmt.Errorf("delete the filler: %w", err)
		}
		deletionRevision = cmp.Or(deletionRevision, deletion.Header.Revision)
		// The normal traffic compacts. Another compaction would remove history that it has yet to verify.
		if _, err := client.Get(ctx, load.KeyRoot, clientv3.WithRev(deletionRevision-1)); !errors.Is(err, rpctypes.ErrCompacted) {
			return errors.Join(fmt.Errorf("the filler's deletion at revision %d is not compacted", deletionRevision), err)
		}
		var defragmentations sync.WaitGroup
		errs := make([]error, len(r.members))
		for index, member := range r.members {
			defragmentations.Go(func() { _, errs[index] = client.Defragment(ctx, member.ClientURL) })
		}
		defragmentations.Wait()
		_, disarmErr := client.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		sleepErr := wait.SleepFor(ctx, time.Second)
		_, putErr := client.Put(ctx, load.KeyRoot, "")
		return errors.Join(append(errs, disarmErr, sleepErr, putErr)...)
	})
}
