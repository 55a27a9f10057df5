package verify

import (
	"context"
	"errors"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// Each fault in this file ends with all members started, also after an error.

// restartMembers kills the members, calls each change on each of them, holds the
// fault and starts them. One time in three it kills them again while they recover.
func (i *injection) restartMembers(members []*localcluster.Member, changes ...func(*localcluster.Member) error) error {
	i.describeStep("kill", members...)
	err := i.testbed.KillMembers(members...)
	for _, member := range members {
		for _, change := range changes {
			err = errors.Join(err, change(member))
		}
	}
	err = errors.Join(err, i.holdFault(2*len(members) < len(i.members)), i.testbed.StartMembers(members...))
	if delay := drawDuration(i.random, 0, 1500*time.Millisecond); i.random.IntN(3) == 0 && wait.SleepFor(i.ctx, delay) == nil {
		i.describeStep("kill again " + delay.Round(time.Millisecond).String() + " after the start")
		err = errors.Join(err, i.testbed.KillMembers(members...), i.testbed.StartMembers(members...))
	}
	return err
}

func (i *injection) killMinority() error { return i.restartMembers(i.drawMinority()) }

func (i *injection) killLeader() error { return i.restartMembers([]*localcluster.Member{i.leader}) }

func (i *injection) killMajority() error { return i.restartMembers(i.members[:len(i.members)/2+1]) }

func (i *injection) killAll() error { return i.restartMembers(i.members) }

// rebootMembers restarts any number of members without their witnesses. It does
// not drop their unsynced writes, which takes separate machines.
func (i *injection) rebootMembers() error {
	return i.restartMembers(i.members[:1+i.random.IntN(len(i.members))], i.clearWitness)
}

func (i *injection) clearWitness(member *localcluster.Member) error {
	i.describeStep("clear the witness of", member)
	return testbed.ClearWitness(member)
}

func (i *injection) clearWitnessAtRandom(member *localcluster.Member) error {
	if i.random.IntN(2) == 0 {
		return nil
	}
	return i.clearWitness(member)
}

func (i *injection) terminateMember() error {
	i.describeStep("SIGTERM", i.members[0])
	return errors.Join(i.testbed.StopMembers(i.ctx, i.members[0]), i.holdFault(true), i.testbed.StartMembers(i.members[0]))
}

// killLearners deletes the learners' data half of the time.
func (i *injection) killLearners() error {
	if i.random.IntN(2) == 0 {
		return i.restartMembers(i.drawLearners(), i.clearWitnessAtRandom)
	}
	i.describeStep("with empty disks")
	return errors.Join(i.restartMembers(i.drawLearners(), i.testbed.WipeDisk, i.clearWitnessAtRandom), i.interruptRecovery())
}

func (i *injection) pauseLearners() error { return i.pauseMembers(i.drawLearners()) }

func (i *injection) pauseMinority() error { return i.pauseMembers(i.drawMinority()) }

func (i *injection) pauseMembers(members []*localcluster.Member) (err error) {
	i.describeStep("SIGSTOP", members...)
	for _, member := range members {
		if member.Pause() == nil { // Otherwise it has exited, which the testbed reports.
			defer func() { err = errors.Join(err, member.Resume()) }()
		}
	}
	return i.holdFault(true)
}

func (i *injection) moveLeader() error {
	target := i.members[len(i.members)-1]
	i.describeStep("move the leadership to", target)
	return i.testbed.MoveLeader(i.ctx, target)
}

// interruptRecovery, half of the time, injects a second fault while a member
// catches up. That member may not count toward a majority yet.
func (i *injection) interruptRecovery() error {
	if i.random.IntN(2) == 0 {
		return nil
	}
	delay := time.Millisecond << i.random.IntN(11)
	_ = wait.SleepFor(i.ctx, delay)
	i.describeStep(delay.String() + " later:")
	i.isAlone = false
	if leader, err := i.testbed.FindLeader(i.ctx); err == nil {
		i.leader = leader
	}
	i.orderMembers()
	faults := []func() error{i.killLeader, i.killMinority, i.killAll, i.rebootMembers, i.pauseMinority}
	return faults[i.random.IntN(len(faults))]()
}

func (i *injection) replaceMember() error { return i.replaceMemberWithLearner(i.members[0]) }

// replaceMemberWithLearner adds a learner, lets it serve clients for a while,
// promotes it and removes the old member.
func (i *injection) replaceMemberWithLearner(old *localcluster.Member) error {
	added, err := i.testbed.AddMember(i.ctx, true)
	if err != nil {
		return err
	}
	i.describeStep("add", added)
	if err := errors.Join(i.interruptRecovery(), i.holdFault(true), i.testbed.PromoteMember(i.ctx, added)); err != nil {
		return err
	}
	i.describeStep("remove", old)
	if err := i.testbed.RemoveMember(i.ctx, old); err != nil {
		return err
	}
	i.orderMembers()
	return nil
}

// damageDisks keeps the damaged members a minority, as the fault model requires.
// The others have recovered since the last fault, except for undetected corruption.
func (i *injection) damageDisks(inject func() error) error {
	if err := replaceCorruptDisks(i.ctx, i.testbed); err != nil {
		return err
	}
	if err := inject(); err != nil {
		return err
	}
	return i.interruptRecovery()
}

func (i *injection) wipeDisks() error {
	return i.damageDisks(func() error { return i.restartMembers(i.drawMinority(), i.testbed.WipeDisk, i.clearWitnessAtRandom) })
}

func (i *injection) rollBackDisks() error {
	return i.damageDisks(func() error {
		members := i.drawMinority()
		if err := errors.Join(i.restartMembers(members, testbed.SaveDisk), i.testbed.WaitUntilReady(i.ctx), i.holdFault(true)); err != nil {
			return err
		}
		// Some copies predate a change of the membership.
		if i.random.IntN(3) == 0 {
			if err := errors.Join(i.replaceMemberWithLearner(i.members[len(members)]), i.testbed.WaitUntilReady(i.ctx)); err != nil {
				return err
			}
		}
		i.describeStep("restore the copies")
		return i.restartMembers(members, i.testbed.RestoreDisk, i.clearWitnessAtRandom)
	})
}

func (i *injection) corruptDisk() error {
	return i.damageDisks(func() error {
		i.fault.CorruptEndpoint = i.members[0].ClientURL
		return i.restartMembers(i.members[:1], i.clearWitnessAtRandom, func(member *localcluster.Member) error {
			description, err := i.testbed.CorruptDisk(member, i.random)
			i.describeStep(description)
			return err
		})
	})
}

// replaceCorruptDisks wipes the members that may hold undetected corruption, and
// waits until they have recovered.
func replaceCorruptDisks(ctx context.Context, cluster *testbed.Testbed) error {
	for _, member := range cluster.GetCorruptMembers() {
		if err := errors.Join(cluster.KillMembers(member), cluster.WipeDisk(member), cluster.StartMembers(member), member.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}
