// Package testbed runs a local cluster that faults can be injected into. It adds
// a peer proxy, disk faults and a monitor of exits and memory to localcluster.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/tools/localcluster"
)

// Options configures a Testbed.
type Options struct {
	// Command is the server's executable with its subcommand and any flags.
	Command []string
	// IsEtcd selects etcd's flags. etcd runs without a memory limit.
	IsEtcd      bool
	MemberCount int
	// LearnerCount is the number of additional members that are never promoted.
	LearnerCount int
	// Directory receives the members' data and logs. Close leaves it.
	Directory string
	// MemoryBudgetBytes is each member's budget, and the limit of its cgroup.
	MemoryBudgetBytes int64
	// Arguments follow the testbed's own flags, and so override them.
	Arguments []string
	// Topology delays the peer links for the whole run.
	Topology peerproxy.Topology
}

// Testbed is a running cluster. Its methods are safe for concurrent use. Kill
// members only through it, so that it can first collect their counters.
type Testbed struct {
	*localcluster.Cluster
	Network *peerproxy.Network

	options     Options
	insertProxy func(*localcluster.Member) error
	// membersByIndex maps a member's index to its *localcluster.Member.
	membersByIndex sync.Map
	// learners changes only in Start, StartNewCluster and GrowCluster, which must not run beside a fault.
	learners []*localcluster.Member
	monitor  monitor
}

// getServerArguments returns limits so small that a run of seconds reaches them.
func getServerArguments(options Options) []string {
	arguments := []string{"--watch-progress-notify-interval=1s"}
	if options.IsEtcd {
		return append(arguments, "--snapshot-count=500", "--snapshot-catchup-entries=100", "--quota-backend-bytes=8000000000")
	}
	return append(arguments,
		fmt.Sprintf("--memory-budget=%d", options.MemoryBudgetBytes),
		"--log-segment-size=2MiB", "--log-retention-limit=16MiB", "--value-copy-delay=1s",
		"--watch-stall-timeout=1s", "--watch-lag-timeout=3s", "--list-stall-timeout=2s")
}

// Start starts the members and waits until they serve. The caller must call Close.
func Start(ctx context.Context, options Options) (*Testbed, error) {
	t := &Testbed{options: options}
	t.Network, t.insertProxy = peerproxy.NewClusterNetwork(options.Topology)
	clusterOptions := localcluster.Options{
		Command:         options.Command,
		MemberCount:     options.MemberCount,
		DataDirectory:   options.Directory,
		ExtraArguments:  slices.Concat(getServerArguments(options), options.Arguments),
		ConfigureMember: t.configureMember,
	}
	if !options.IsEtcd {
		clusterOptions.MemoryLimitBytes = options.MemoryBudgetBytes
	}
	var err error
	if t.Cluster, err = localcluster.Start(ctx, clusterOptions); err != nil {
		t.Network.Close()
		return nil, err
	}
	t.startMonitor()
	if err := t.addLearners(ctx); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Testbed) addLearners(ctx context.Context) error {
	for len(t.learners) < t.options.LearnerCount {
		learner, err := t.AddMember(ctx, true)
		if err != nil {
			return err
		}
		t.learners = append(t.learners, learner)
		if err := learner.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// GetLearners returns the members that Options.LearnerCount added.
func (t *Testbed) GetLearners() []*localcluster.Member { return slices.Clone(t.learners) }

// GetVoters returns all other members, including any that await their promotion.
func (t *Testbed) GetVoters() []*localcluster.Member {
	return slices.DeleteFunc(slices.Clone(t.GetMembers()), func(member *localcluster.Member) bool { return slices.Contains(t.learners, member) })
}

func (t *Testbed) configureMember(member *localcluster.Member) error {
	t.membersByIndex.Store(member.Index, member)
	if err := t.insertProxy(member); err != nil || t.options.IsEtcd {
		return err
	}
	SetArguments(member)
	return os.MkdirAll(getWitnessDirectory(member), 0o700)
}

// SetArguments replaces the flags that the member's next starts add to those of all members.
func SetArguments(member *localcluster.Member, arguments ...string) {
	member.ExtraArguments = append([]string{"--witness-directory=" + getWitnessDirectory(member)}, arguments...)
}

func getWitnessDirectory(member *localcluster.Member) string {
	return filepath.Clean(member.DataDirectory) + ".witness"
}

// KillMembers sends SIGKILL to the members at about the same time.
func (t *Testbed) KillMembers(members ...*localcluster.Member) error {
	return forEachConcurrently(members, t.prepareExit, (*localcluster.Member).Kill)
}

// StopMembers sends SIGTERM to the members and waits until they exit.
func (t *Testbed) StopMembers(ctx context.Context, members ...*localcluster.Member) error {
	return forEachConcurrently(members, t.prepareExit, func(member *localcluster.Member) error { return member.Stop(ctx) })
}

// StartMembers starts the members that are not running, and does not wait until they serve.
func (t *Testbed) StartMembers(members ...*localcluster.Member) error {
	return forEachConcurrently(members, t.startMember)
}

// WaitUntilReady waits until every member serves a linearizable read. It fails at
// once if a member exits, unless that member is corrupt and will be restarted.
func (t *Testbed) WaitUntilReady(ctx context.Context) error {
	return forEachConcurrently(t.GetMembers(), func(member *localcluster.Member) error {
		for {
			err := member.WaitUntilReady(ctx)
			if err == nil || ctx.Err() != nil || !slices.Contains(t.GetCorruptMembers(), member) {
				return err
			}
			time.Sleep(monitorInterval)
		}
	})
}

// RemoveMember removes the member from the cluster, and deletes its data.
func (t *Testbed) RemoveMember(ctx context.Context, member *localcluster.Member) error {
	if err := errors.Join(t.prepareExit(member), t.Cluster.RemoveMember(ctx, member)); err != nil {
		return err
	}
	return os.RemoveAll(member.DataDirectory)
}

// Close kills the members and stops the proxies. It may be called more than once.
func (t *Testbed) Close() error {
	t.stopMonitor()
	defer t.Network.Close()
	return t.Cluster.Close()
}

// GetIndexes returns the members' indexes, which identify them in Network.
func GetIndexes(members ...*localcluster.Member) []int {
	indexes := make([]int, len(members))
	for i, member := range members {
		indexes[i] = member.Index
	}
	return indexes
}

// forEachConcurrently runs each step on all members before the next step.
func forEachConcurrently(members []*localcluster.Member, steps ...func(*localcluster.Member) error) error {
	for _, step := range steps {
		var group errgroup.Group
		for _, member := range members {
			group.Go(func() error { return step(member) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
