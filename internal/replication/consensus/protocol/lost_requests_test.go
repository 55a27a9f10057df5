package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostRequestsOfOneFollower(t *testing.T) {
	for _, sc := range []scenario{
		{"the leader of three loses them", 3, ruleNone, loseRequestsAtLeader},
		{"the leader of five loses them", 5, ruleNone, loseRequestsAtLeader},
		{"the follower loses them", 3, ruleNone, loseRequestsAtFollower},
		{"every leader loses them", 3, ruleNone, loseRequestsAtEveryLeader},
		{"the others are no majority", 5, ruleNone, loseRequestsWithoutSpareVoter},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func loseRequestsAtLeader(s *simulation, m []*machine) {
	s.dropLargeMessages(func(_, to *machine) bool { return to == m[0] })
	m[1].propose(largeRequestBytes)
	s.runWithRequests(17*electionTime, m[2])
	proposal := m[1].propose(largeRequestBytes)
	s.requireNoElection(func() { s.runWithRequests(10*electionTime, m[2]) })
	s.check(proposal.Result != nil, "the second write has failed: %v", proposal.Err)
}

func loseRequestsAtFollower(s *simulation, m []*machine) {
	s.dropLargeMessages(func(from, _ *machine) bool { return from == m[1] })
	s.requireNoElection(func() { s.proposeLargeRequests(m[1]) })
}

func (s *simulation) proposeLargeRequests(m *machine) {
	for range 180 {
		m.propose(largeRequestBytes)
		s.runFor(electionTime)
	}
}

func loseRequestsAtEveryLeader(s *simulation, m []*machine) {
	s.dropLargeMessages(func(from, to *machine) bool { return from == m[1] && to.isLeader() })
	electionCount := s.statistics.elections
	s.proposeLargeRequests(m[1])
	s.check(s.statistics.elections == electionCount+2, "%d leaders were elected", s.statistics.elections-electionCount)
}

func loseRequestsWithoutSpareVoter(s *simulation, m []*machine) {
	applyToAll((*machine).kill, m[3:]...)
	s.dropLargeMessages(func(_, to *machine) bool { return to == m[0] })
	m[1].propose(largeRequestBytes)
	s.requireNoElection(func() { s.runWithRequests(20*electionTime, m[0]) })
}
