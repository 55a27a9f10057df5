package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
)

func TestFaultBesideAFullDisk(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"one of three voters reboots", 3, ruleNone, restartBesideFullDisks(func(*machine) {})},
		{"one of five voters reboots", 5, ruleNone, restartBesideFullDisks(func(*machine) {})},
		{"one voter loses its disk", 3, ruleNone, restartBesideFullDisks((*machine).wipeDirectory)},
		{"one voter reboots and another is dead", 5, ruleNone, rebootBesideFullDiskAndDeadVoter},
		{"writes use a reserve beside a silent voter", 3, ruleNone, useReserveBesideSilentVoter},
	} {
		t.Run(sc.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func restartBesideFullDisks(changeDirectory func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		full := m[len(m)/2+1:]
		applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceExhausted) }, full...)
		for range 2 {
			m[0].commitWrites(5, 100)
			m[1].cutPower()
			changeDirectory(m[1])
			m[1].start()
			s.waitUntil("the restarted voter serves", m[1].isServing)
		}
		m[1].commitWrites(5, 100)
		applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceAvailable) }, full...)
	}
}

func rebootBesideFullDiskAndDeadVoter(s *simulation, m []*machine) {
	m[3].setDiskSpace(DiskSpaceExhausted)
	m[4].kill()
	m[0].commitWrites(5, 100)
	m[1].cutPower()
	m[1].start()
	s.check(!s.runUntil(20*electionTime, m[1].isServing), "the rebooted voter was admitted without a barrier or the vote of all")
	s.check(m[0].isLeader(), "the leader has stopped serving reads")
	m[3].setDiskSpace(DiskSpaceAvailable)
}

func useReserveBesideSilentVoter(s *simulation, m []*machine) {
	for _, reserveBytes := range []int64{2000, 1000} {
		s.check(!s.raisesAlarmWithin(3*electionTime, reserveBytes), "a responding voter counts as a lack of space")
	}
	m[2].kill()
	s.check(!s.raisesAlarmWithin(3*electionTime, 1000), "a restart counts as a lack of space")
	s.check(s.raisesAlarmWithin(electionTime, 490), "a silent voter lets the writes use up the reserve")
	s.check(m[0].proposeCharged(capacity.Put, 1).Err != nil, "a Put is appended after half of the reserve is used")
}
