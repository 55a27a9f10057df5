package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNearlyFullSuccessorInPartialPartition(t *testing.T) {
	for _, sc := range []scenario{
		{"the leader's disk hangs", 3, ruleNone, replaceLeaderBesideLowDisk(func(m *machine) { m.isDiskStalled = true })},
		{"the leader's entries are lost", 3, ruleNone, replaceLeaderBesideLowDisk(func(m *machine) {
			m.simulation.dropLargeMessages(func(from, _ *machine) bool { return from == m })
		})},
		{"both disks with space are slow", 3, ruleNone, slowDisksBesideLowDisk},
		{"only the previous leader can take over", 3, ruleNone, handBackBesideStalledVoter},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func replaceLeaderBesideLowDisk(injectFault func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		m[1].setDiskSpace(DiskSpaceLow)
		s.cutLinks(m[0], m[2])
		// Only the nearly full voter can win the election.
		m[0].commitWrites(30, largeRequestBytes)
		injectFault(m[0])
		electionCount := s.statistics.elections
		m[1].propose(largeRequestBytes)
		s.check(s.runUntil(25*electionTime, m[2].isLeader), "the healthy voter does not lead")
		for range 20 {
			m[1].commitWrites(1, largeRequestBytes)
			s.runFor(electionTime)
		}
		s.check(s.statistics.elections <= electionCount+2, "%d leaders were elected, expected at most 2", s.statistics.elections-electionCount)
		m[1].setDiskSpace(DiskSpaceAvailable)
	}
}

func slowDisksBesideLowDisk(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceLow)
	s.cutLinks(m[0], m[2])
	m[0].syncTime, m[2].syncTime = 8*electionTime, 8*electionTime
	s.requireNoElection(func() { s.runWithRequests(100*electionTime, m[1]) })
	m[1].setDiskSpace(DiskSpaceAvailable)
}

func handBackBesideStalledVoter(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceLow)
	m[2].isDiskStalled = true
	m[0].getCore().startTransfer(m[1].id)
	s.waitUntil("the nearly full voter leads", m[1].isLeader)
	s.check(s.runUntil(35*electionTime, m[0].isLeader), "the nearly full voter still leads")
	m[1].setDiskSpace(DiskSpaceAvailable)
}

func TestNearlyFullSuccessorBesideAHungFollower(t *testing.T) {
	runScenario(t, 5, func(s *simulation, m []*machine) {
		m[1].setDiskSpace(DiskSpaceLow)
		stallDiskBesideCutLinks(2)(s, m)
	})
}
