package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLiveness(t *testing.T) {
	for _, sc := range []scenario{
		{"three disks are equally slow", 3, ruleNone, slowAllDisks},
		{"five disks are equally slow", 5, ruleNone, slowAllDisks},
		{"shared storage stalls after the followers have written", 3, ruleNone, stallSharedStorage},
		{"slow disks elect in one term", 3, ruleNone, transferWithSlowDisks},
		{"split vote on slow links", 3, ruleNone, splitVote},
		{"leader's disk stalls while a voter catches up", 3, ruleNone, stallLeaderDiskDuringCatchUp},
		{"learners occupy the snapshot transfers", 3, ruleNone, occupySnapshotTransfers},
		{"learner restarts empty", 3, ruleNone, wipeLearner},
		{"large messages from the leader of three are lost", 3, ruleNone, loseLargeMessages(true)},
		{"large messages from the leader of five are lost", 5, ruleNone, loseLargeMessages(true)},
		{"large messages to the leader are lost", 3, ruleNone, loseLargeMessages(false)},
		{"large messages are lost, and the others are no majority", 3, ruleNone, loseLargeMessagesToLastFollower},
		{"all disks stall after a reconnection", 3, ruleNone, stallDisksAfterReconnection},
		{"stalled disk meets heartbeats of an earlier term", 3, ruleNone, stallDiskInLaterTerm},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// slowAllDisks gives the leader the fastest disk. The differences move the writes out of phase.
func slowAllDisks(s *simulation, m []*machine) {
	for i, slow := range m {
		slow.syncTime = electionTime * int64(150+3*i) / 100
	}
	s.requireNoElection(func() {
		for range 300 {
			m[s.random.IntN(len(m))].propose(10)
			s.runFor(s.random.Int64N(electionTime))
			s.check(m[0].getCore().raft.BasicStatus().LeadTransferee == 0, "the leader hands over")
		}
		s.runFor(10 * electionTime)
		lastIndex := m[0].GetLastIndex()
		s.runFor(10 * electionTime)
		s.check(m[0].GetLastIndex() == lastIndex, "the idle cluster has appended %d entries", m[0].GetLastIndex()-lastIndex)
	})
}

func stallSharedStorage(s *simulation, m []*machine) {
	s.requireNoElection(func() {
		m[0].isDiskStalled = true
		m[1].commitWrites(1, 10)
		m[1].isDiskStalled, m[2].isDiskStalled = true, true
		s.runFor(20 * electionTime)
		s.healAndVerify()
	})
}

func transferWithSlowDisks(s *simulation, m []*machine) {
	applyToAll(func(slow *machine) { slow.syncTime = electionTime * 3 / 2 }, m...)
	term := m[0].getCore().term
	m[0].getCore().startTransfer(m[1].id)
	s.waitUntil("a later term has a leader", func() bool { return s.findLeader() != nil && s.findLeader().getCore().term > term })
	s.check(m[1].getCore().term == term+1, "the election has taken %d terms", m[1].getCore().term-term)
}

// splitVote makes both survivors campaign at the same time.
func splitVote(s *simulation, m []*machine) {
	m[0].kill()
	term := m[1].getCore().term
	for _, survivor := range m[1:] {
		survivor.linkDelay = electionTime / 20
		survivor.getCore().stepTimeoutNow(term)
	}
	s.waitUntil("a survivor leads", func() bool { return s.findLeader() != nil })
	s.check(m[1].getCore().term <= term+5, "the election has taken %d terms", m[1].getCore().term-term)
}

// truncateLogAfterKilling makes each of machines need a snapshot.
func (s *simulation) truncateLogAfterKilling(machines ...*machine) {
	applyToAll((*machine).kill, machines...)
	for leader, lastIndex := s.machines[0], s.machines[0].GetLastIndex(); leader.GetFirstIndex() <= lastIndex+1; {
		leader.commitWrites(10, 10)
	}
}

func stallLeaderDiskDuringCatchUp(s *simulation, m []*machine) {
	s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
	s.truncateLogAfterKilling(m[2])
	m[0].isDiskStalled, m[0].process.stalledSnapshotReceivers = true, []NodeID{m[2].id}
	s.requireNoElection(func() { s.runWithRequests(20*electionTime, m[1]) })
	s.check(m[0].isLeader(), "the leader has handed over to a voter that cannot be elected")
	m[2].start()
	writeCount := s.statistics.writes
	s.runWithRequests(8*electionTime, m[1])
	s.check(s.statistics.writes > writeCount, "no write has succeeded")
}

func occupySnapshotTransfers(s *simulation, m []*machine) {
	for number := range maxSnapshotCount {
		s.check(m[0].changeMembership(newAddChange(number, true)) == nil, "adding a learner failed")
	}
	learners := s.machines[3:]
	s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
	s.truncateLogAfterKilling(s.machines[2:]...)
	for _, learner := range learners {
		m[0].process.stalledSnapshotReceivers = append(m[0].process.stalledSnapshotReceivers, learner.id)
		learner.start()
		s.waitUntil("a learner's snapshot has started", func() bool { return m[0].getCore().getPeer(learner.id).isSendingSnapshot })
	}
	s.requireNoElection(func() {
		m[2].start()
		s.runFor(electionTime)
		m[1].kill()
		m[0].commitWrites(1, 10)
	})
	s.check(m[0].getCore().getPeer(learners[0].id).isSendingSnapshot || m[0].getCore().getPeer(learners[1].id).isSendingSnapshot, "both transfers were canceled")
	m[0].kill()
}

// wipeLearner also delivers heartbeats for the former process, whose commit index is beyond the empty log.
func wipeLearner(s *simulation, m []*machine) {
	s.check(m[0].changeMembership(newAddChange(0, true)) == nil, "adding a learner failed")
	learner := s.machines[3]
	learner.start()
	s.requireNoElection(func() {
		for range 3 {
			learner.commitWrites(20, 10)
			s.routeIf(routeHold, func(_, to *machine, message Message) bool {
				return to == learner && hasRaftType(message, raftpb.MsgHeartbeat)
			})
			s.runFor(electionTime / 2)
			s.router = deliverAll
			learner.wipeDirectory()
			learner.start()
			s.waitUntil("the learner is admitted", func() bool { return learner.getCore() != nil && !learner.getCore().needsAdmission() })
			s.releaseHeld()
		}
		learner.commitWrites(1, 10)
	})
}

// dropLargeMessages simulates a wrong MTU.
func (s *simulation) dropLargeMessages(matches func(from, to *machine) bool) {
	s.routeIf(routeDrop, func(from, to *machine, message Message) bool {
		return (IsReplication(message) || IsHealthProbe(message)) && matches(from, to) &&
			slices.ContainsFunc(s.encoder.Encode(message), func(piece Piece) bool { return len(piece.Data) >= largeRequestBytes })
	})
}

const largeRequestBytes = 300

func loseLargeMessages(isOutgoing bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.dropLargeMessages(func(from, to *machine) bool { return (isOutgoing && from == m[0]) || (!isOutgoing && to == m[0]) })
		startTime := s.now
		// The failure of one connection can be the follower's fault.
		m[2].propose(largeRequestBytes)
		m[1].commitWrites(1, largeRequestBytes)
		s.check(s.now < startTime+9*electionTime, "the write has taken %d election timeouts", (s.now-startTime)/electionTime)
		s.requireNoElection(func() {
			for range 20 {
				m[1].commitWrites(1, largeRequestBytes)
				m[0].propose(largeRequestBytes)
				s.runFor(electionTime)
			}
		})
	}
}

// loseLargeMessagesToLastFollower keeps the leader, because a new one could not serve reads either.
func loseLargeMessagesToLastFollower(s *simulation, m []*machine) {
	m[2].kill()
	s.dropLargeMessages(func(from, _ *machine) bool { return from == m[0] })
	m[0].propose(largeRequestBytes)
	s.requireNoElection(func() { s.runFor(20 * electionTime) })
	read := m[1].startRead()
	s.waitUntil("the read has succeeded", func() bool { return read.isDone && read.batch.Err == nil })
}

func stallDisksAfterReconnection(s *simulation, m []*machine) {
	s.requireNoElection(func() {
		s.dropLargeMessages(func(from, _ *machine) bool { return from == m[0] })
		m[0].propose(largeRequestBytes)
		s.runFor(electionTime)
		s.router = deliverAll
		s.runFor(electionTime)
		applyToAll(func(stalled *machine) { stalled.isDiskStalled = true }, m...)
		s.runWithRequests(20*electionTime, m...)
		s.healAndVerify()
	})
}

func stallDiskInLaterTerm(s *simulation, m []*machine) {
	m[2].isDiskStalled = true
	m[2].getCore().campaignAbove(0)
	s.runFor(100 * electionTime)
	s.check(m[2].getCore().writes.unwrittenBytes < 2*s.limits.UnwrittenBytes, "%d bytes wait for the disk", m[2].getCore().writes.unwrittenBytes)
}
