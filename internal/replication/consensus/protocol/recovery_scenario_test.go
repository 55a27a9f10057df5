package protocol

import (
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
)

func loseDataOfHolder(loseData func(*machine, directoryImage)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		image := m[1].copyDirectory()
		s.separate(routeDrop, m[3], m[4])
		m[0].commitWrites(1, 10)
		s.separate(routeDrop, m[0], m[2])
		loseData(m[1], image)
		m[1].start()
		s.requireNoAnswers(m[1], m[3], m[4])
	}
}

func rollBackAfterAcknowledging(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	s.separate(routeHold, m[0], m[1])
	m[0].propose(10)
	s.runFor(2 * tickTime)
	m[0].isPaused = true
	m[1].replaceDirectory(image)
	s.separate(routeHold, m[0])
	m[1].start()
	s.runWithRequests(3*electionTime, m[1:]...)
	m[0].isPaused = false
	s.separate(routeDrop, m[0], m[2])
	s.releaseHeld()
	s.runWithRequests(3*electionTime, m...)
}

func rollBackAfterVoting(s *simulation, m []*machine) {
	s.moveLeadership(m[4])
	image := m[1].copyDirectory()
	s.separate(routeHold, m[0], m[1])
	m[0].getCore().campaignAbove(0)
	m[0].process.flush()
	s.waitUntil("the vote is cast", func() bool { return m[1].syncedLog.state.Vote == uint64(m[0].id) })
	s.runFor(tickTime)
	m[0].isPaused = true
	m[1].replaceDirectory(image)
	s.separate(routeHold, m[0])
	m[1].start()
	s.runWithRequests(3*electionTime, m[1:]...)
	m[0].isPaused = false
	s.releaseHeld()
	s.runWithRequests(3*electionTime, m...)
}

func rollBackToDeposedLeader(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	m[0].isPaused = true
	s.separate(routeDrop, m[0])
	m[1].commitWrites(2, 10)
	m[1].replaceDirectory(image)
	s.separate(routeDrop, m[2])
	m[1].start()
	m[0].isPaused = false
	s.requireNoAnswers(m[0], m[1])
}

func deliverAcknowledgementLate(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	s.routeIf(routeHold, func(from, _ *machine, message Message) bool {
		return from == m[1] && hasRaftType(message, raftpb.MsgAppResp)
	})
	m[0].commitWrites(2, 10)
	s.runFor(tickTime)
	m[1].replaceDirectory(image)
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool { return to == m[1] && hasRaftType(message, raftpb.MsgApp) })
	m[1].start()
	s.waitUntil("the member is admitted", func() bool { return m[1].getCore().recovery.barrier != nil })
	s.releaseHeld()
	s.runFor(electionTime)
}

func cutPowerWithTwoOldDisks(s *simulation, m []*machine) {
	first, second := m[1].copyDirectory(), m[2].copyDirectory()
	s.separate(routeDrop, m[3], m[4])
	m[0].commitWrites(1, 10)
	m[1].replaceDirectory(first)
	m[2].replaceDirectory(second)
	applyToAll((*machine).cutPower, m...)
	s.router = deliverAll
	applyToAll((*machine).start, m[1:]...)
	s.requireNoAnswers(m[1:]...)
	s.requireReason(m[1], fmt.Sprintf("waiting for %q", m[0].name))
	s.requireReason(m[1], "--trust-disk")
}

func killUnanimousLeader(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	s.separate(routeDrop, m[2])
	m[0].commitWrites(1, 10)
	m[1].replaceDirectory(image)
	applyToAll((*machine).cutPower, m...)
	s.router = deliverAll
	s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
		return from == m[0] && hasRaftType(message, raftpb.MsgApp)
	})
	s.startAll()
	s.waitUntil("the holder of the write leads", m[0].isLeader)
	s.runFor(electionTime)
	m[0].kill()
	s.requireNoAnswers(m[1], m[2])
}

func overtakePoll(s *simulation, m []*machine) {
	s.moveLeadership(m[1])
	image := m[1].copyDirectory()
	m[0].cutPower()
	s.routeIf(routeDrop, func(from, to *machine, message Message) bool {
		return from == m[0] && (hasKind(message, kindAdmissionRequest) || (to == m[1] && hasKind(message, kindPollRequest)))
	})
	m[0].start()
	s.waitUntil("one peer has answered the poll", func() bool {
		current := m[0].getCore().recovery.poll
		return current != nil && len(current.Responses) == 2
	})
	m[0].isPaused = true
	m[1].commitWrites(1, 10)
	m[1].replaceDirectory(image)
	s.separate(routeDrop, m[2])
	m[1].start()
	m[0].isPaused = false
	s.requireNoAnswers(m[0], m[1])
}

// deliverUnanimousVoteLate lets two polled processes commit a write, and delivers their vote requests to their successors on old disks.
func deliverUnanimousVoteLate(s *simulation, m []*machine) {
	s.moveLeadership(m[2])
	// m[1] applies its barrier, but the write of its new token stalls.
	m[1].cutPower()
	first, second := m[1].copyDirectory(), m[2].copyDirectory()
	m[1].start()
	s.waitUntil("the member stores its token", func() bool { return m[1].getCore().recovery.isVerifying })
	m[1].isDiskStalled = true
	s.runFor(tickTime)
	m[2].kill()
	m[0].cutPower()
	s.routeIf(routeHold, func(from, _ *machine, message Message) bool {
		return from == m[0] && hasRaftType(message, raftpb.MsgVote)
	})
	s.startAll()
	s.waitUntil("both vote requests are sent", func() bool { return len(s.held) == 2 })
	m[0].isPaused, m[1].isDiskStalled = true, false
	s.separate(routeDrop, m[0])
	m[1].commitWrites(1, 10)
	intact := m[2].copyDirectory()
	m[1].replaceDirectory(first)
	m[2].replaceDirectory(second)
	s.router, m[0].isPaused = deliverAll, false
	s.startAll()
	s.waitUntil("the new processes are connected", func() bool {
		return m[1].process.confirmed[m[0].id] != 0 && m[2].process.confirmed[m[0].id] != 0
	})
	s.releaseHeld()
	s.requireNoAnswers(m...)
	m[2].replaceDirectory(intact)
	m[2].cutPower()
}

func deliverAdmissionRequestLate(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	m[1].commitWrites(2, 10)
	m[1].cutPower()
	isRequest := func(_, to *machine, message Message) bool {
		return to == m[0] && hasKind(message, kindAdmissionRequest)
	}
	s.routeIf(routeHold, isRequest)
	m[1].start()
	s.runFor(electionTime)
	m[1].replaceDirectory(image)
	s.routeIf(routeDrop, isRequest)
	m[1].start()
	s.runFor(electionTime)
	s.releaseHeld()
	s.runFor(electionTime)
}

func rollBackToShorterLog(s *simulation, m []*machine) {
	image := m[1].copyDirectory()
	m[1].commitWrites(3, 10)
	m[1].replaceDirectory(image)
	m[1].start()
	s.runWithRequests(2*electionTime, m...)
}

func rollBackToDivergentLog(s *simulation, m []*machine) {
	s.separate(routeDrop, m[0])
	for range 8 {
		m[0].propose(10)
		s.runFor(2 * tickTime)
	}
	m[0].kill()
	image := m[0].copyDirectory()
	s.router = deliverAll
	m[1].commitWrites(1, 10)
	m[0].start()
	m[0].commitWrites(1, 10)
	s.check(uint64(len(image.log.entries)) > m[0].GetLastIndex(), "the copy's log is not the longer one")
	m[0].replaceDirectory(image)
}

func rollBackLeader(s *simulation, m []*machine) {
	image := m[0].copyDirectory()
	m[0].commitWrites(3, 10)
	m[0].replaceDirectory(image)
	m[0].start()
	s.runWithRequests(2*electionTime, m...)
}

func killStalledCandidate(s *simulation, m []*machine) {
	s.router = func(_, _ *machine, _ Message) route { return routeDrop }
	s.runFor(3 * electionTime)
	// Only m[1] can campaign, and no entries move.
	s.router = deliverAll
	s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
		return hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat) || (from != m[1] && hasRaftType(message, raftpb.MsgPreVote))
	})
	m[1].isDiskStalled = true
	term := m[1].getCore().term
	s.waitUntil("the member campaigns", func() bool { return m[1].getCore().term > term })
	s.runFor(2 * tickTime)
	m[1].kill()
	m[1].start()
	s.waitUntil("the restarted member leads", m[1].isLeader)
}

func restartBareMajority(_ *simulation, m []*machine) {
	applyToAll((*machine).kill, m...)
	applyToAll((*machine).start, m[2:]...)
	m[4].commitWrites(1, 10)
}

func trustDisks(s *simulation, m []*machine) {
	applyToAll((*machine).cutPower, m...)
	applyToAll((*machine).start, m[2:]...)
	s.requireNoAnswers(m[2:]...)
	for _, trusted := range m[2:] {
		trusted.kill()
		trusted.trustsDisk = true
		trusted.start()
	}
	m[4].commitWrites(1, 10)
}

func wipeMinority(s *simulation, m []*machine) {
	applyToAll((*machine).wipeDirectory, m[0], m[1])
	m[1].joinsExisting = true
	s.startAll()
	s.runWithRequests(2*electionTime, m...)
}

func wipeMajority(joinsExisting bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.separate(routeDrop, m[2])
		m[0].commitWrites(1, 10)
		applyToAll((*machine).wipeDirectory, m[0], m[1])
		m[0].joinsExisting, m[1].joinsExisting, s.router = joinsExisting, joinsExisting, deliverAll
		s.startAll()
		s.requireNoAnswers(m...)
		s.requireReason(m[2], "--force-new-cluster")

		// The operator accepts the loss of the last write.
		applyToAll((*machine).kill, m...)
		s.history, s.observedIndex = s.history[:m[2].GetLastIndex()], 0
		m[0].isRemoved, m[1].isRemoved, m[2].forcesNewCluster = true, true, true
		m[2].start()
		m[2].commitWrites(1, 10)
		s.check(len(s.cluster.Members) == 1, "the forced cluster has %d members", len(s.cluster.Members))
		s.addVoter(m[2])
	}
}

func wipeFounder(s *simulation, m []*machine) {
	founder := m[0]
	founder.commitWrites(4, 400)
	lastSoleIndex := founder.GetLastIndex()
	second := s.addVoter(founder)
	s.addVoter(founder)
	s.moveLeadership(second)

	founder.wipeDirectory()
	s.separate(routeDrop, founder)
	founder.start()
	s.runFor(2 * electionTime)
	s.check(founder.getCore() == nil && strings.Contains(founder.bootstrapReason, "3 voters"), "the founder has started a second cluster")

	// It replays the part of the log in which it was the sole voter, and is then cut off.
	s.router = deliverAll
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
		return to == founder && hasRaftType(message, raftpb.MsgApp) && founder.GetLastIndex() > 0 &&
			message.(raftMessage).GetIndex()+uint64(len(message.(raftMessage).Entries)) > lastSoleIndex
	})
	founder.start()
	s.waitUntil("the founder has replayed its old configuration", func() bool { return founder.store.clusterState != nil })
	s.separate(routeDrop, founder)
	s.requireNoAnswers(founder)
	founder.kill()
	founder.start()
	s.requireNoAnswers(founder)
}

func restoreCopiesAcrossMembership(s *simulation, m []*machine) {
	beforeCluster := directoryImage{identity: Identity{NodeID: m[1].id, Known: s.initial}.Encode()}
	beforeAddition, beforeOwnRemoval := m[1].copyDirectory(), m[0].copyDirectory()
	s.addVoter(m[0])
	beforeRemoval := m[1].copyDirectory()
	err := m[2].changeMembership(membership.Change{Kind: membership.ChangeRemove, Member: membership.Member{ID: m[0].id}})
	s.check(err == nil, "remove the leader: %v", err)
	s.waitUntil("the removed member stops", func() bool { return m[0].isRemoved })
	for _, image := range []directoryImage{beforeCluster, beforeAddition, beforeRemoval} {
		m[1].replaceDirectory(image)
		s.healAndVerify()
	}
	m[0].replaceDirectory(beforeOwnRemoval)
	m[0].isRemoved = false
	m[0].start()
	s.waitUntil("the removed member stops again", func() bool { return m[0].isRemoved })
}

func addVoterThatNeverStarts(s *simulation, m []*machine) {
	s.check(m[0].changeMembership(newAddChange(1, false)) == nil && m[0].changeMembership(newAddChange(2, true)) == nil, "adding failed")
	s.runFor(2 * electionTime)
	m[0].commitWrites(1, 10)
	err := m[0].changeMembership(membership.Change{Kind: membership.ChangePromote, Member: membership.Member{ID: s.machines[2].id}})
	s.check(errors.Is(err, membership.ErrLearnerNotReady), "promotion returns %v", err)
}

// wipeVotersInSequence leaves two wiped voters with a prefix of the log, and then wipes the last holder of a write.
func wipeVotersInSequence(s *simulation, m []*machine) {
	m[0].commitWrites(6, 400)
	s.separate(routeDrop, m[3], m[4])
	m[0].commitWrites(1, 10)
	applyToAll((*machine).wipeDirectory, m[1], m[2])
	applyToAll((*machine).cutPower, m...)
	s.router = deliverAll
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool {
		return hasRaftType(message, raftpb.MsgApp) && to.GetLastIndex() > 0
	})
	s.startAll()
	s.waitUntil("the wiped voters have their first entries", func() bool { return m[1].GetLastIndex() > 0 && m[2].GetLastIndex() > 0 })
	intact := m[0].copyDirectory()
	m[0].wipeDirectory()
	s.router = deliverAll
	m[0].start()
	s.requireNoAnswers(m...)
	s.requireReason(m[3], "a majority of the voters has an empty or old data directory")
	m[0].replaceDirectory(intact)
}

// rebootWithTrustedOldDisk commits a write without lacking, and then rolls m[1] back.
func (s *simulation) rebootWithTrustedOldDisk(lacking ...*machine) {
	m := s.machines
	image := m[1].copyDirectory()
	s.separate(routeDrop, lacking...)
	m[0].commitWrites(1, 10)
	m[1].replaceDirectory(image)
	applyToAll((*machine).cutPower, m...)
	applyToAll(func(m *machine) { m.trustsDisk = true }, m...)
	s.router = deliverAll
}

func trustDisksWithLateVoter(s *simulation, m []*machine) {
	s.rebootWithTrustedOldDisk(m[2])
	m[1].start()
	s.runFor(2 * trustDiskTime)
	m[2].start()
	s.runWithRequests(trustDiskTime-2*electionTime, m...)
}

func trustDisksWithNewerMinority(s *simulation, m []*machine) {
	s.rebootWithTrustedOldDisk(m[3], m[4])
	m[2].trustsDisk = false
	applyToAll((*machine).start, m[1:]...)
	m[4].commitWrites(1, 10)
}

// returnToFormerWitnesses moves two members to other hosts, where each applies change to its directory, and back.
func returnToFormerWitnesses(change func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		m[0].commitWrites(100, 10)
		first, second := m[0].witness, m[1].witness
		for _, moved := range m[:2] {
			moved.cutPower()
			change(moved)
			s.healAndVerify()
		}
		applyToAll((*machine).kill, m[0], m[1])
		m[0].witness, m[1].witness = first, second
	}
}

func changeMembershipAtUnappliedLimit(s *simulation, m []*machine) {
	s.runFor(2 * electionTime)
	lastIndex := m[0].GetLastIndex()
	s.routeIf(routeHold, func(_, _ *machine, message Message) bool { return hasRaftType(message, raftpb.MsgAppResp) })
	m[0].propose(s.limits.UnappliedBytes)
	s.runFor(tickTime)
	s.router = deliverAll
	s.releaseHeld()
	err := m[0].changeMembership(newAddChange(1, true))
	s.check(err == nil && m[0].GetLastIndex() == lastIndex+2, "the change returns %v after %d entries", err, m[0].GetLastIndex()-lastIndex)
}
