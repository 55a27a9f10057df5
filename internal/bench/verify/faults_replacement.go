package verify

import (
	"errors"
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// splitDuration exceeds the time in which members that wrongly consider themselves a quorum start to serve.
const splitDuration = 2 * time.Second

// replaceProcess gives the peer URL of a running or paused member to an empty process, as after the forced deletion of a pod.
// Half of the other voters then reach only the first process, and half only the second. The first one finally takes its URL back.
func (i *injection) replaceProcess() (err error) {
	if err := replaceCorruptDisks(i.ctx, i.testbed); err != nil {
		return err
	}
	original, network := i.members[0], i.testbed.Network
	i.describeStep("replace the process of", original)
	replacement, err := i.testbed.CreateReplacement(original)
	if err != nil {
		return err
	}
	routePeerURL := func(holder *localcluster.Member, dialers []*localcluster.Member) {
		for _, dialer := range dialers {
			network.RedirectLink(peerproxy.Link{From: dialer.Index, To: original.Index}, holder.Index)
		}
	}
	defer func() {
		err = errors.Join(err, replacement.DeleteReplacement(), original.Resume())
		routePeerURL(original, i.testbed.GetMembers())
		network.Heal()
	}()
	if i.random.IntN(2) == 0 {
		i.describeStep("SIGSTOP", original)
		if err := original.Pause(); err != nil {
			return err
		}
	}
	routePeerURL(replacement, i.testbed.GetMembers())
	network.Isolate(original.Index)
	network.ResetConnections()
	if err := runSteps(replacement.Start, func() error { return replacement.WaitUntilReady(i.ctx) }); err != nil {
		return err
	}

	originalSide, others := i.members[:len(i.members)/2+1], i.members[len(i.members)/2+1:]
	i.describeStep("connect only to each other", originalSide...)
	routePeerURL(original, originalSide)
	network.Partition(testbed.GetIndexes(originalSide...), testbed.GetIndexes(append(slices.Clone(others), replacement)...))
	network.ResetConnections()
	network.SetConditionBetween([]int{original.Index}, testbed.GetIndexes(originalSide...), peerproxy.Condition{})
	return errors.Join(original.Resume(), wait.SleepFor(i.ctx, splitDuration), i.holdFault(len(i.members)%2 == 1))
}

// restartFounder overlaps the start with a network fault. Two times in three, the founder is cut off for longer than it waits for callers.
func (i *injection) restartFounder(founder *localcluster.Member, changes ...func(*localcluster.Member) error) error {
	index := slices.Index(i.members, founder)
	i.members[0], i.members[index] = founder, i.members[0]
	if i.random.IntN(3) == 0 {
		faults := []func() error{i.partitionMinority, i.partitionOneWay, i.partitionWithBridge, i.slowNetwork}
		return errors.Join(i.restartMembers(i.members[:1], changes...), faults[i.random.IntN(len(faults))]())
	}
	i.describeStep("cut off", founder)
	i.testbed.Network.Isolate(founder.Index)
	return errors.Join(i.restartMembers(i.members[:1], changes...), wait.SleepFor(i.ctx, splitDuration), i.holdNetworkFault())
}
