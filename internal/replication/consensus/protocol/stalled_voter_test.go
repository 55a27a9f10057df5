package protocol

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
)

func TestReserveUseBesideAVoterThatStoresNothing(t *testing.T) {
	for _, sc := range []scenario{
		{"its disk hangs", 3, ruleNone, useReserveBesideStalledVoter(func(m *machine) { m.isDiskStalled = true })},
		{"its entries are lost", 3, ruleNone, useReserveBesideStalledVoter(func(m *machine) {
			m.simulation.dropLargeMessages(func(_, to *machine) bool { return to == m })
		})},
		{"its disk is slow", 3, ruleNone, useReserveBesideSlowVoter},
		{"it has every entry", 3, ruleNone, useReserveInIdleCluster},
		{"its snapshot stalls", 3, ruleNone, useReserveDuringSnapshot},
		{"its disk hangs under concurrent writers", 3, ruleNone, useReserveConcurrently},
		{"a batch is partly refused", 3, ruleNone, refusePartOfABatch},
	} {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

// proposeCharged requires a member that serves.
func (m *machine) proposeCharged(class capacity.Class, sizeBytes int64) *Proposal {
	proposal := m.queueCharged(class, sizeBytes)
	m.process.flush()
	return proposal
}

func (m *machine) queueCharged(class capacity.Class, sizeBytes int64) *Proposal {
	m.simulation.requestCount++
	proposal := &Proposal{Data: fmt.Append(nil, m.simulation.requestCount), Signal: make(chan struct{})}
	proposal.Charge[class] = sizeBytes
	proposal.Err = m.getCore().Propose(proposal)
	return proposal
}

func (m *machine) setReserveBytes(reserveBytes int64) {
	m.getCore().SetDiskCredit(capacity.Credit{CreditIndex: m.store.applied.Index, CreditBytes: &capacity.Amounts{}, ReserveBytes: reserveBytes})
	m.setDiskSpace(DiskSpaceLow)
}

// raisesAlarmWithin reports whether the first machine finds the reserve of the second one in use within duration.
// A Put takes that reserve down to reserveBytes, unless it is refused.
func (s *simulation) raisesAlarmWithin(duration, reserveBytes int64) bool {
	leader, low := s.machines[0], s.machines[1]
	if previousBytes := low.getCore().diskCredit.ReserveBytes; previousBytes > reserveBytes {
		put := low.proposeCharged(capacity.Put, previousBytes-reserveBytes)
		if s.waitUntil("the Put has ended", func() bool { return isClosed(put.Signal) }); put.Err != nil {
			reserveBytes = previousBytes
		}
	}
	low.setReserveBytes(reserveBytes)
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
	for reserveBytes := int64(100_000); reserveBytes > 50_000; reserveBytes -= 5000 {
		s.check(!s.raisesAlarmWithin(2*electionTime, reserveBytes), "the alarm is raised at %d bytes, before half of the reserve is used", reserveBytes)
	}
	s.check(s.raisesAlarmWithin(electionTime, 45_000), "a stalled snapshot lets the writes use up the reserve")
	m[0].kill()
}

// The alarm's entry follows the Puts that are already in the leader's log.
func useReserveConcurrently(s *simulation, m []*machine) {
	const putBytes, reserveBytes = 1000, 24_000
	leader, low := m[0], m[1]
	low.setReserveBytes(reserveBytes)
	s.runFor(electionTime)
	m[2].isDiskStalled = true
	puts, remainingBytes := make([]*Proposal, 8), int64(reserveBytes)
	var alarm *Proposal
	s.waitUntil("the alarm has committed", func() bool {
		if alarm == nil && leader.getCore().FindVoterUsingReserve() == low.id {
			alarm = leader.propose(10)
		}
		for i, put := range puts {
			if put != nil && put.Result != nil {
				remainingBytes -= putBytes
			}
			if put == nil || isClosed(put.Signal) {
				puts[i] = m[i%2].queueCharged(capacity.Put, putBytes)
			}
		}
		s.check(remainingBytes >= reserveBytes/4, "%d bytes of the reserve remain before the alarm commits", remainingBytes)
		low.setReserveBytes(remainingBytes)
		return alarm != nil && alarm.Result != nil
	})
	low.setDiskSpace(DiskSpaceAvailable)
}

func refusePartOfABatch(s *simulation, m []*machine) {
	for _, voter := range m {
		voter.getCore().SetDiskCredit(capacity.Credit{CreditIndex: voter.store.applied.Index, CreditBytes: &capacity.Amounts{capacity.LeasedDeletion: 100_000}})
	}
	s.runFor(electionTime)
	for _, proposer := range m[:2] {
		large, small := proposer.queueCharged(capacity.LeasedDeletion, 100_001), proposer.proposeCharged(capacity.LeasedDeletion, 1000)
		s.waitUntil("the small deletion has committed", func() bool { return small.Result != nil })
		refusal, isRefusal := errors.AsType[*capacity.Refusal](large.Err)
		s.check(isRefusal && !refusal.IsTemporary(), "the large deletion has the error %v", large.Err)
	}
}
