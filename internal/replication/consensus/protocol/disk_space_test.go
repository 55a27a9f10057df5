package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
)

func (m *machine) setDiskSpace(space DiskSpace) {
	m.getCore().SetDiskSpace(space)
	m.process.flush()
}

func TestDiskSpaceScenarios(t *testing.T) {
	for _, sc := range []scenario{
		{"leader's disk fills", 3, ruleNone, fillLeaderDisk},
		{"majority's disks fill", 3, ruleNone, fillMajorityOfDisks},
		{"one disk is full and one voter stops", 3, ruleNone, stopVoterBesideFullDisk},
		{"leader's apply stalls and one other disk is low", 3, ruleNone, stallApplyBesideLowDisks(1)},
		{"leader's apply stalls and both other disks are low", 3, ruleNone, stallApplyBesideLowDisks(2)},
		{"leader's disk fills and a follower's apply stalls", 3, ruleNone, fillLeaderDiskBesideStalledApply},
	} {
		t.Run(sc.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(seed, ruleNone))
			}
		})
	}
}

func fillLeaderDisk(s *simulation, m []*machine) {
	m[0].setDiskSpace(DiskSpaceExhausted)
	s.waitUntil("another voter leads", func() bool { return m[1].isLeader() || m[2].isLeader() })
	s.runFor(electionTime)
	lastIndex := m[0].GetLastIndex()
	m[1].commitWrites(20, 300)
	s.check(m[0].GetLastIndex() == lastIndex, "the exhausted disk has stored entries")
	for _, voter := range m {
		s.check(voter.getCore().FindVoterUsingReserve() == 0, "%s reports that no majority has space", voter.name)
	}
	m[0].setDiskSpace(DiskSpaceAvailable)
}

func fillMajorityOfDisks(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceExhausted)
	m[2].setDiskSpace(DiskSpaceLow)
	m[0].commitWrites(3, 10)
	s.waitUntil("the leader finds the reserve in use", func() bool { return m[0].getCore().FindVoterUsingReserve() == m[2].id })
	m[1].setDiskSpace(DiskSpaceAvailable)
	s.waitUntil("a majority has space", func() bool { return m[0].getCore().FindVoterUsingReserve() == 0 })
}

func stopVoterBesideFullDisk(s *simulation, m []*machine) {
	m[1].setDiskSpace(DiskSpaceLow)
	m[2].kill()
	usesReserve := func() bool { return m[0].getCore().FindVoterUsingReserve() == m[1].id }
	s.check(!s.runUntil((capacity.ReportElectionTimeouts-1)*electionTime, usesReserve), "a restart counts as a lack of space")
	s.check(s.runUntil(2*electionTime, usesReserve), "a stopped voter counts as having space")
}

func stallApplyBesideLowDisks(lowDiskCount int) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceLow) }, m[1:1+lowDiskCount]...)
		electionCount := s.statistics.elections
		m[0].applyTime = 20 * electionTime
		m[1].commitWrites(1, 10)
		m[0].applyTime = 0
		s.runFor(15 * electionTime)
		s.check(s.statistics.elections <= electionCount+2, "%d leaders were elected, expected at most 2", s.statistics.elections-electionCount)
		s.check(m[1].isLeader() || m[2].isLeader(), "the stalled member still leads")
		applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceAvailable) }, m...)
	}
}

// A follower that has stored but not applied many entries cannot campaign, and each transfer to it blocks writes.
func fillLeaderDiskBesideStalledApply(s *simulation, m []*machine) {
	m[1].applyTime = 10 * electionTime
	m[0].commitWrites(50, 300)
	m[1].applyTime = 0
	m[0].setDiskSpace(DiskSpaceLow)
	s.runFor(3 * electionTime)
	s.check(m[2].isLeader(), "the healthy voter does not lead")
}
