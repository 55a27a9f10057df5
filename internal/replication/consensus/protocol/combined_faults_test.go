package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// runScenario requires that run passes with several seeds.
func runScenario(t *testing.T, founderCount int, run func(*simulation, []*machine)) {
	t.Helper()
	for seed := range uint64(scenarioSeedCount) {
		require.NoError(t, scenario{founderCount: founderCount, run: run}.simulate(*firstSeed+seed, ruleNone))
	}
}

// runOpenBugScenario requires that run violates a check whose message matches failurePattern.
func runOpenBugScenario(t *testing.T, failurePattern string, founderCount int, run func(*simulation, []*machine)) {
	t.Helper()
	expectedfailure.Run(t, failurePattern, func(t *testing.T) {
		require.NoError(t, scenario{founderCount: founderCount, run: run}.simulate(*firstSeed, ruleNone))
	})
}

// updateMatchStall exempts the receiver of a first snapshot even if the transfer makes no progress.
func TestReserveUseBesideAStalledSnapshot(t *testing.T) {
	runOpenBugScenario(t, "a stalled snapshot lets the writes use up the reserve", 3, func(s *simulation, m []*machine) {
		s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
		s.truncateLogAfterKilling(m[2])
		m[0].process.stalledSnapshotReceivers = []NodeID{m[2].id}
		m[2].start()
		s.waitUntil("the snapshot has started", func() bool { return m[0].getCore().getPeer(m[2].id).isSendingSnapshot })
		m[2].isDiskStalled = true
		isAlarmRaised := false
		for reserveBytes := int64(100_000); reserveBytes > 0 && !isAlarmRaised; reserveBytes -= 5000 {
			m[0].commitWrites(1, 10)
			isAlarmRaised = s.raisesAlarmWithin(2*electionTime, reserveBytes)
		}
		s.check(isAlarmRaised, "a stalled snapshot lets the writes use up the reserve")
		m[0].kill()
	})
}

// The alarm's entry follows the writes that are already in the leader's log, and those exceed the remaining reserve.
func TestReserveUseByConcurrentWritersBesideAHungFollower(t *testing.T) {
	runOpenBugScenario(t, "the reserve is exhausted before the alarm commits", 3, func(s *simulation, m []*machine) {
		const reserveBytes = 24 * largeRequestBytes
		leader, low := m[0], m[1]
		storedCount := len(low.log.entries)
		low.getCore().SetFreeDiskBytes(reserveBytes)
		low.setDiskSpace(DiskSpaceLow)
		s.runFor(electionTime)
		m[2].isDiskStalled = true
		writes := make([]*Proposal, 8)
		var alarm *Proposal
		s.waitUntil("the alarm has committed", func() bool {
			freeBytes := int64(reserveBytes - measureEntries(low.log.entries[storedCount:]))
			s.check(freeBytes > 0, "the reserve is exhausted before the alarm commits")
			low.getCore().SetFreeDiskBytes(freeBytes)
			if alarm == nil && leader.getCore().FindVoterUsingReserve() == low.id {
				alarm = leader.propose(10)
			}
			for i, write := range writes {
				if alarm == nil && (write == nil || isClosed(write.Signal)) {
					writes[i] = leader.propose(largeRequestBytes)
				}
			}
			return alarm != nil && alarm.Result != nil
		})
		low.setDiskSpace(DiskSpaceAvailable)
	})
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
