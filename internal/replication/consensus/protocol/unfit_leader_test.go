package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithAHungDiskLeaves(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		m[0].isDiskStalled = true
		s.runWithRequests(normalLatencyTimeout, m[1])
		s.check(!m[0].isLeader(), "the member with the hung disk still leads")
		m[1].commitWrites(1, 10)
	})
}

func TestLeaderStaysIfAllDisksAreSlow(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		applyToAll(func(m *machine) { m.syncTime = 4 * secondTime }, m...)
		s.requireNoElection(func() { s.runWithRequests(30*secondTime, m[1]) })
	})
}

func TestLeaderLeavesOnlyForVotersWithMoreDiskSpace(t *testing.T) {
	for name, space := range map[string]DiskSpace{"low": DiskSpaceLow, "exhausted": DiskSpaceExhausted} {
		t.Run(name, func(t *testing.T) {
			runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
				applyToAll(func(m *machine) { m.setDiskSpace(space) }, m[1:]...)
				s.runFor(secondTime)
				m[0].setDiskSpace(space)
				s.requireNoElection(func() { s.runFor(12 * secondTime) })
				applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceAvailable) }, m[1:]...)
				s.check(s.runUntil(2*secondTime, func() bool { return m[1].isLeader() || m[2].isLeader() }), "no voter with disk space leads")
				m[2].commitWrites(3, 10)
				m[0].setDiskSpace(DiskSpaceAvailable)
			})
		})
	}
}

// The simulation checks the size of the queue after each step. No other voter can take over.
func TestLeaderWithAHungDiskQueuesBoundedOutput(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, func(s *simulation, m []*machine) {
		s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
			_, isReport := message.(healthReport)
			return isReport && from != m[0]
		})
		m[0].getCore().Limits.UnappliedBytes = s.limits.UnwrittenBytes
		m[0].isDiskStalled = true
		for range 200 {
			m[1].propose(1)
			s.runFor(tickTime)
		}
		s.check(m[0].isLeader(), "the leadership has moved")
	})
}

func TestOperatorCannotMoveLeadershipToAnExhaustedVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, func(s *simulation, m []*machine) {
		m[2].setDiskSpace(DiskSpaceExhausted)
		s.runFor(electionTime)
		_, err := m[0].getCore().TransferLeadership(m[2].id)
		s.check(err != nil, "the transfer to the exhausted voter is accepted")
		m[2].setDiskSpace(DiskSpaceAvailable)
	})
}

// killLeaderBesideExhaustedVoter calls verify once another voter leads. A crash closes the leader's connections, and a power loss does not.
func killLeaderBesideExhaustedVoter(t *testing.T, founderCount int, seed uint64, closesConnections bool, verify func(s *simulation, exhausted *machine)) {
	for exhaustedIndex := 1; exhaustedIndex < founderCount; exhaustedIndex++ {
		require.NoError(t, scenario{founderCount: founderCount, run: func(s *simulation, m []*machine) {
			s.runFor(electionTime)
			exhausted := m[exhaustedIndex]
			exhausted.setDiskSpace(DiskSpaceExhausted)
			m[0].kill()
			for _, follower := range m[1:] {
				if closesConnections {
					follower.getCore().HandleDisconnected(m[0].id)
				}
			}
			s.waitUntil("there is another leader", func() bool { return slices.ContainsFunc(m, (*machine).isLeader) })
			verify(s, exhausted)
			exhausted.setDiskSpace(DiskSpaceAvailable)
		}}.simulate(seed, ruleNone))
	}
}

func TestExhaustedVoterIsNotElectedBesideAnEqualOneWithSpace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		killLeaderBesideExhaustedVoter(t, 5, seed, seed%2 == 0, func(s *simulation, exhausted *machine) {
			s.check(!exhausted.isLeader(), "the exhausted voter is elected")
		})
	}
}

// An exhausted voter refuses entries unless it leads. If the majority needs it, no other leader could even serve a read.
func TestExhaustedVoterThatTheMajorityNeedsIsElected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		killLeaderBesideExhaustedVoter(t, 3, seed, seed%2 == 0, func(s *simulation, exhausted *machine) {
			read := s.findLeader().startRead()
			s.check(s.runUntil(5*electionTime, func() bool { return read.isDone }), "no read is served; the exhausted voter leads: %t", exhausted.isLeader())
		})
	}
}
