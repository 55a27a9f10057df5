package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/tools/localcluster"
)

// Fault is a disturbance in the middle of the storm.
type Fault string

// The faults of a storm.
const (
	FaultNone          Fault = "none"
	FaultKillLeader    Fault = "kill-leader"
	FaultPauseFollower Fault = "pause-follower"
	// FaultPartition separates the largest minority, with the leader in it, from
	// the other members. Clients still reach every member.
	FaultPartition Fault = "partition"
	// FaultExternal declares that the user disturbs the cluster. The run injects nothing.
	FaultExternal Fault = "external"
)

func (f Fault) isInjected() bool { return f != FaultNone && f != FaultExternal }

func (o StormOptions) validateFault() error {
	if !o.Fault.isInjected() {
		return nil
	}
	err := errors.Join(
		checkChoice("fault", o.Fault, FaultNone, FaultKillLeader, FaultPauseFollower, FaultPartition, FaultExternal),
		o.requireOwnCluster("a fault"))
	if o.Fault == FaultPartition && o.LearnerCount > 0 {
		err = errors.Join(err, fmt.Errorf("fault %q excludes learners (%d)", o.Fault, o.LearnerCount))
	}
	if o.FaultDelay < 0 || o.FaultDuration < 0 {
		err = errors.Join(err, fmt.Errorf("fault-delay (%s) and fault-duration (%s) must not be negative", o.FaultDelay, o.FaultDuration))
	}
	return err
}

type faultInjector struct {
	// network is nil unless the fault is a partition or the links have a delay: the proxies cost CPU time.
	network *peerproxy.Network
}

func (o StormOptions) needsPeerProxies() bool {
	return o.Fault == FaultPartition || o.RoundTrips.HasDelay()
}

// newFaultInjector inserts the peer proxies into options.Cluster if the storm needs them.
func newFaultInjector(options *StormOptions) *faultInjector {
	injector := &faultInjector{}
	if options.needsPeerProxies() {
		injector.network, options.Cluster.ConfigureMember = peerproxy.NewClusterNetwork(options.RoundTrips)
	}
	return injector
}

func (f *faultInjector) close() {
	if f.network != nil {
		f.network.Close()
	}
}

// injectFault causes the fault, repairs it, and waits until every member serves
// again. It uses only the concurrency-safe parts of s.
func (f *faultInjector) injectFault(ctx context.Context, s *session, options StormOptions, stormStartTime time.Duration) error {
	if !options.Fault.isInjected() {
		return nil
	}
	if err := s.clock.SleepUntil(ctx, stormStartTime+options.FaultDelay); err != nil {
		return err
	}
	leader, followers, err := findRoles(ctx, s.cluster)
	if err != nil {
		return err
	}
	var repair func() error
	switch options.Fault {
	case FaultKillLeader:
		s.logProgress("fault: killing the leader, %s", leader.Name)
		err, repair = leader.Kill(), leader.Start
	case FaultPauseFollower:
		s.logProgress("fault: pausing %s", followers[0].Name)
		err, repair = followers[0].Pause(), followers[0].Resume
	default:
		indexes := []int{leader.Index}
		for _, follower := range followers {
			indexes = append(indexes, follower.Index)
		}
		minority, majority := indexes[:len(followers)/2], indexes[len(followers)/2:]
		s.logProgress("fault: partitioning members %v, with the leader, from members %v", minority, majority)
		f.network.Partition(minority, majority)
		repair = func() error {
			f.network.Heal()
			return nil
		}
	}
	if err != nil {
		return err
	}
	err = s.clock.SleepUntil(ctx, s.clock.GetTime()+options.FaultDuration)
	s.logProgress("fault: repairing")
	if err := errors.Join(err, repair()); err != nil {
		return err
	}
	if err := s.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	s.logProgress("fault: every member serves again")
	return nil
}

func findRoles(ctx context.Context, cluster *localcluster.Cluster) (leader *localcluster.Member, followers []*localcluster.Member, err error) {
	if leader, err = cluster.FindLeader(ctx); err != nil {
		return nil, nil, err
	}
	return leader, slices.DeleteFunc(cluster.GetMembers(), func(member *localcluster.Member) bool { return member == leader }), nil
}
