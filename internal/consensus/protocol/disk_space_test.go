package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	} {
		for seed := range uint64(scenarioSeedCount) {
			require.NoError(t, sc.simulate(seed, ruleNone), sc.name)
		}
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
	s.check(!s.runUntil((silentVoterElectionTimeouts-1)*electionTime, usesReserve), "a restart counts as a lack of space")
	s.check(s.runUntil(2*electionTime, usesReserve), "a stopped voter counts as having space")
}
