package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveUseBesideAVoterThatStoresNothing(t *testing.T) {
	for _, sc := range []scenario{
		{"its disk hangs", 3, ruleNone, useReserveBesideStalledVoter(func(m *machine) { m.isDiskStalled = true })},
		{"its entries are lost", 3, ruleNone, useReserveBesideStalledVoter(func(m *machine) {
			m.simulation.dropLargeMessages(func(_, to *machine) bool { return to == m })
		})},
		{"its disk is slow", 3, ruleNone, useReserveBesideSlowVoter},
		{"it has every entry", 3, ruleNone, useReserveInIdleCluster},
		{"it receives a snapshot", 3, ruleNone, useReserveDuringSnapshot},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// raisesAlarmWithin sets the reserve of the second machine, and reports whether the first one finds it in use within duration.
func (s *simulation) raisesAlarmWithin(duration, reserveBytes int64) bool {
	leader, low := s.machines[0], s.machines[1]
	low.getCore().SetFreeDiskBytes(reserveBytes)
	low.setDiskSpace(DiskSpaceLow)
	return s.runUntil(duration, func() bool { return leader.getCore().FindVoterUsingReserve() == low.id })
}

func useReserveBesideStalledVoter(injectFault func(*machine)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		injectFault(m[2])
		m[0].commitWrites(1, largeRequestBytes)
		s.check(!s.raisesAlarmWithin(40*electionTime, 100_000), "the alarm is raised although the reserve is unused")
		s.check(!s.raisesAlarmWithin(electionTime, 55_000), "the alarm is raised before half of the reserve is used")
		s.check(s.raisesAlarmWithin(electionTime, 45_000), "a voter that stores nothing lets the writes use up the reserve")
		s.healAndVerify()
		s.check(!s.raisesAlarmWithin(electionTime, 10_000), "the voter does not count after it has caught up")
	}
}

// checkNoAlarmWhileReserveShrinks runs for 20 election timeouts, and calls beforeStep in each.
func (s *simulation) checkNoAlarmWhileReserveShrinks(beforeStep func()) {
	for step := range 20 {
		beforeStep()
		s.check(!s.raisesAlarmWithin(electionTime, 1<<(50-2*step)), "the alarm is raised after %d election timeouts", step)
	}
}

func useReserveBesideSlowVoter(s *simulation, m []*machine) {
	m[2].syncTime = 2 * electionTime
	s.checkNoAlarmWhileReserveShrinks(func() { m[0].propose(10) })
}

func useReserveInIdleCluster(s *simulation, _ []*machine) {
	s.checkNoAlarmWhileReserveShrinks(func() {})
}

func useReserveDuringSnapshot(s *simulation, m []*machine) {
	s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
	s.truncateLogAfterKilling(m[2])
	m[0].process.stalledSnapshotReceivers = []NodeID{m[2].id}
	m[2].start()
	s.waitUntil("the snapshot has started", func() bool { return m[0].getCore().getPeer(m[2].id).isSendingSnapshot })
	s.checkNoAlarmWhileReserveShrinks(func() { m[0].propose(10) })
	m[0].kill()
}
