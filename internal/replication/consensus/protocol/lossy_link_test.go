package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostEntriesBesideADiskFault(t *testing.T) {
	stallDisk := func(m *machine) { m.isDiskStalled = true }
	exhaustDisk := func(m *machine) { m.setDiskSpace(DiskSpaceExhausted) }
	for _, sc := range []scenario{
		{"the disk of the leader of three hangs", 3, ruleNone, loseEntriesBesideDiskFault(0, stallDisk)},
		{"the disk of the leader of five hangs", 5, ruleNone, loseEntriesBesideDiskFault(0, stallDisk)},
		{"a follower's disk hangs", 5, ruleNone, loseEntriesBesideDiskFault(1, stallDisk)},
		{"a follower's disk is full", 5, ruleNone, loseEntriesBesideDiskFault(1, exhaustDisk)},
		{"all disks are slow", 3, ruleNone, loseEntriesBesideSlowDisks},
		{"no leader can commit", 5, ruleNone, loseEntriesOfEveryLeader},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// loseEntriesBesideDiskFault leaves the leader's entries reaching the smallest majority, which includes m[faultyIndex].
func loseEntriesBesideDiskFault(faultyIndex int, injectFault func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		healthy := m[len(m)/2]
		s.dropLargeMessages(func(from, to *machine) bool { return from == m[0] && slices.Contains(m[len(m)/2+1:], to) })
		s.requireNoElection(func() {
			healthy.commitWrites(1, largeRequestBytes)
			s.runFor(10 * electionTime)
		})
		injectFault(m[faultyIndex])
		startTime := s.now
		healthy.commitWrites(1, largeRequestBytes)
		s.check(s.now < startTime+10*electionTime, "the write has taken %d election timeouts", (s.now-startTime)/electionTime)
		s.requireNoElection(func() { s.runWithRequests(20*electionTime, healthy) })
		m[faultyIndex].setDiskSpace(DiskSpaceAvailable)
	}
}

// The follower's disk is less than twice as fast, and its first write ends 4 election timeouts before the leader's.
func loseEntriesBesideSlowDisks(s *simulation, m []*machine) {
	s.dropLargeMessages(func(_, to *machine) bool { return to == m[2] })
	m[0].commitWrites(1, largeRequestBytes)
	m[0].syncTime, m[1].syncTime = 12*electionTime, 8*electionTime
	isHandingOver := func() bool { return !m[0].isLeader() || m[0].getCore().raft.BasicStatus().LeadTransferee != 0 }
	for range 5 {
		m[0].propose(10)
		s.check(!s.runUntil(30*electionTime, isHandingOver), "the leader hands over")
	}
}

// Each of the two healthy voters hands over at most at 0, 60 and 180 election timeouts.
func loseEntriesOfEveryLeader(s *simulation, m []*machine) {
	s.dropLargeMessages(func(_, to *machine) bool { return to == m[3] || to == m[4] })
	m[2].isDiskStalled = true
	electionCount := s.statistics.elections
	m[0].propose(largeRequestBytes)
	s.runFor(300 * electionTime)
	s.check(s.statistics.elections <= electionCount+6, "%d leaders were elected, expected at most 6", s.statistics.elections-electionCount)
}
