package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
)

// longDistance makes the round trip between two machines 40 ms.
const (
	longDistance  = 40
	longRoundTrip = 4 * longDistance
)

// setLongLinks returns when every member has measured the new round trips, and the leader knows that all are Verified.
func (s *simulation) setLongLinks() {
	applyToAll(func(m *machine) { m.distance = longDistance }, s.machines...)
	s.runFor(electionTime)
}

// requireUnconfirmed requires that read is still waiting after two round trips.
func (s *simulation) requireUnconfirmed(read *clientRead) {
	s.runFor(2 * longRoundTrip)
	s.check(!isClosed(read.batch.Confirmed), "the read has the index %d, and a client has seen index %d", read.batch.index, read.minimumIndex)
}

// overtakeBatch delivers a batch after its sender has applied the next one, and has proposed its request again.
func overtakeBatch(s *simulation, m []*machine) {
	s.setLongLinks()
	s.routeIf(routeHold, func(_, _ *machine, message Message) bool { return hasKind(message, kindForward) })
	first := m[1].propose(10)
	s.router = deliverAll
	m[1].commitWrites(1, 10)
	s.waitUntil("the overtaken request succeeds", func() bool { return first.Result != nil })
	s.releaseHeld()
	s.runFor(electionTime)
}

// answerEarlierRead delivers the answers for one read after a write, and after the start of another read.
func answerEarlierRead(s *simulation, m []*machine) {
	s.setLongLinks()
	reader := m[1]
	s.routeIf(routeHold, func(_, to *machine, _ Message) bool { return to == reader })
	earlier := reader.startRead()
	s.runFor(3 * longRoundTrip)
	s.separate(routeDrop, reader)
	m[0].commitWrites(1, 10)
	later := reader.startRead()
	s.releaseHeld()
	s.requireUnconfirmed(later)
	s.check(earlier.isDone, "the earlier read is not done")
}

// readThroughDeposedLeader lets a follower of a deposed leader reach the voters that have elected another.
func readThroughDeposedLeader(s *simulation, m []*machine) {
	s.setLongLinks()
	s.separate(routeDrop, m[0], m[1])
	m[0].isPaused, m[1].isPaused = true, true
	m[2].commitWrites(1, 10)
	s.routeIf(routeDeliver, func(_, _ *machine, message Message) bool {
		return hasKind(message, kindTermRequest) || hasKind(message, kindTermResponse)
	})
	m[0].isPaused, m[1].isPaused = false, false
	s.requireUnconfirmed(m[1].startRead())
}

// readThroughReplacedProcess completes the majority of a deposed leader with a process that does not know of its successor.
func readThroughReplacedProcess(s *simulation, m []*machine) {
	s.setLongLinks()
	reader, original := m[1], m[2]
	original.isPaused, reader.pinnedPeers[original.id] = true, original
	replacement := s.replaceMachine(original)
	replacement.start()
	s.waitUntil("the replacement serves", replacement.isServing)
	s.runFor(electionTime)
	m[0].isPaused, reader.isPaused = true, true
	s.separate(routeDrop, m[0], reader, original)
	replacement.commitWrites(1, 10)
	m[0].isPaused, reader.isPaused, original.isPaused = false, false, false
	s.requireUnconfirmed(reader.startRead())
	s.discardPredecessors()
}

// readThroughDemotedVoter pairs a demoted voter with a leader whose replacement was admitted by an election without that voter.
func readThroughDemotedVoter(s *simulation, m []*machine) {
	s.setLongLinks()
	leader, demoted := m[0], m[2]
	s.separate(routeDrop, demoted)
	demoted.isPaused = true
	s.waitUntil("the voter is demoted", func() bool { return s.cluster.IsDemoted(demoted.id) })
	s.runFor(electionTime)
	leader.isPaused = true
	s.isolateWithPredecessors(leader, demoted)
	s.startEmptyReplacement(leader).commitWrites(1, 10)
	leader.isPaused, demoted.isPaused = false, false
	s.requireUnconfirmed(demoted.startRead())
	s.discardPredecessors()
}

// requireLatency starts a request on m at short intervals, and requires that each completes within roundTripCount round trips and some processing.
func (s *simulation) requireLatency(m *machine, roundTripCount int64, startRequest func() (isDone func() bool)) {
	const requestCount, maxProcessingTime = 20, 3 * longRoundTrip / 4
	for index := range requestCount {
		isDone := startRequest()
		s.schedule(roundTripCount*longRoundTrip+maxProcessingTime, func() {
			s.check(isDone(), "request %d of %s takes more than %d round trips", index, m.name, roundTripCount)
		})
		s.runFor(longRoundTrip / 5)
	}
	s.runFor(electionTime)
}

func (s *simulation) requireReadLatency(m *machine, roundTripCount int64) {
	s.requireLatency(m, roundTripCount, func() func() bool {
		read := m.startRead()
		return func() bool { return read.isDone && read.batch.Err == nil }
	})
}

func (s *simulation) requireWriteLatency(m *machine, roundTripCount int64) {
	s.requireLatency(m, roundTripCount, func() func() bool {
		proposal := m.propose(10)
		return func() bool { return proposal.Result != nil }
	})
}

func TestRequestsTakeOnlyTheirRoundTrips(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		runScenario(t, voterCount, func(s *simulation, m []*machine) {
			s.maxShortDelay = 2
			s.setLongLinks()
			s.requireWriteLatency(m[0], 1)
			s.requireWriteLatency(m[1], 2)
			s.requireReadLatency(m[0], 1)
			s.requireReadLatency(m[1], 1)
		})
	}
}

func TestFollowerThatReachesOnlyTheLeaderReadsInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, func(s *simulation, m []*machine) {
		s.maxShortDelay = 2
		s.setLongLinks()
		s.routeIf(routeDrop, func(from, to *machine, _ Message) bool { return from == m[1] && to != m[0] })
		s.requireReadLatency(m[1], 2)
	})
}

func TestFollowerUsesNoNewMessageBeforeFormat6(t *testing.T) {
	t.Parallel()
	_, err := simulate(*firstSeed, 5, ruleNone, func(s *simulation) {
		m := s.machines
		m[4].maxFormat, s.maxShortDelay = version.Format5, 2
		s.startWithLeader(m[0])
		s.setLongLinks()
		s.requireReadLatency(m[1], 2)
		s.check(s.statistics.grants == 0, "the leader has sent %d grants", s.statistics.grants)
	})
	require.NoError(t, err)
}

func TestShortLinksKeepOneEntryInFlight(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, func(s *simulation, m []*machine) {
		s.maxShortDelay = 4
		leader := m[0].getCore()
		for range 200 {
			m[s.random.IntN(len(m))].propose(10)
			m[s.random.IntN(len(m))].startRead()
			s.runFor(1 + s.random.Int64N(4))
			s.check(leader.lastEntry.Index <= leader.commit+1, "entries [%d, %d] are in flight", leader.commit+1, leader.lastEntry.Index)
		}
		s.check(s.statistics.grants == 0, "the leader has sent %d grants", s.statistics.grants)
	})
}
