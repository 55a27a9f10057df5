package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runScenario requires that run passes with several seeds.
func runScenario(t *testing.T, founderCount int, run func(*simulation, []*machine)) {
	t.Helper()
	for seed := range uint64(scenarioSeedCount) {
		require.NoError(t, scenario{founderCount: founderCount, run: run}.simulate(*firstSeed+seed, ruleNone))
	}
}

func TestNearlyFullFollowersOfALeaderWhoseEntriesAreLost(t *testing.T) {
	runScenario(t, 3, func(s *simulation, m []*machine) {
		applyToAll(func(low *machine) { low.setDiskSpace(DiskSpaceLow) }, m[1:]...)
		s.dropLargeMessages(func(from, _ *machine) bool { return from == m[0] })
		electionCount := s.statistics.elections
		for range 70 {
			m[1].propose(largeRequestBytes)
			s.runFor(electionTime)
		}
		electionCount = s.statistics.elections - electionCount
		s.check(electionCount <= 4, "leadership returns repeatedly to the voter whose entries are lost: %d elections, expected at most 4", electionCount)
		applyToAll(func(low *machine) { low.setDiskSpace(DiskSpaceAvailable) }, m[1:]...)
	})
}

func TestHungLeaderBesideACutLinkALossyLinkAndAHungFollower(t *testing.T) {
	runScenario(t, 5, func(s *simulation, m []*machine) {
		s.dropLargeMessages(func(from, to *machine) bool { return from == m[0] && to == m[3] })
		s.cutLinks(m[0], m[4])
		s.requireNoElection(func() { m[1].commitWrites(1, largeRequestBytes) })
		m[0].isDiskStalled, m[2].isDiskStalled = true, true
		writeCount := s.statistics.writes
		for range 70 {
			m[1].propose(largeRequestBytes)
			s.runFor(electionTime)
		}
		s.check(s.statistics.writes > writeCount || !m[0].isLeader(), "the leader with a hung disk blocks all writes")
		s.check(s.statistics.writes > writeCount, "no write has succeeded after the hand-over")
	})
}

func TestSlowLeaderAndNearlyFullFollowerBesideALossyLink(t *testing.T) {
	runScenario(t, 3, func(s *simulation, m []*machine) {
		m[1].setDiskSpace(DiskSpaceLow)
		s.dropLargeMessages(func(_, to *machine) bool { return to == m[2] })
		m[0].commitWrites(1, largeRequestBytes)
		m[0].syncTime = 2 * electionTime
		electionCount := s.statistics.elections
		for range 50 {
			m[1].propose(largeRequestBytes)
			s.runFor(3 * electionTime)
		}
		electionCount = s.statistics.elections - electionCount
		s.check(electionCount <= 4, "the slow voter and the nearly full voter exchange leadership: %d elections, expected at most 4", electionCount)
		m[1].setDiskSpace(DiskSpaceAvailable)
	})
}
