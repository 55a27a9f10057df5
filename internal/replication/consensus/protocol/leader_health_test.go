package protocol

import (
	"testing"
)

// With the default flags, a tick is 25 ms and the election timeout 1 s.
const (
	defaultElectionTicks = 10 * TicksPerHeartbeat
	secondTime           = defaultElectionTicks * tickTime
	millisecondTime      = secondTime / 1000
)

// runWithDefaultTimeouts is like runScenario. configure runs before the machines start.
func runWithDefaultTimeouts(t *testing.T, founderCount int, configure func(*machine), run func(*simulation, []*machine)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(scenarioSeedCount) {
		if _, err := simulate(*firstSeed+seed, founderCount, ruleNone, func(s *simulation) {
			s.electionTicks, s.keepsConnections = defaultElectionTicks, true
			applyToAll(configure, s.machines...)
			s.startWithLeader(s.machines[0])
			run(s, s.machines)
			s.healAndVerify()
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func keepConfiguration(*machine) {}

// throttleProcess lets m run for one tick in every 250 ms, until healAndVerify.
func (m *machine) throttleProcess() {
	var pauseProcess func()
	pauseProcess = func() {
		if m.isPaused = m.isThrottled && m.process != nil; m.isPaused {
			m.simulation.schedule(250*millisecondTime-tickTime, func() { m.isPaused = false })
			m.simulation.schedule(250*millisecondTime, pauseProcess)
		}
	}
	if !m.isThrottled {
		m.isThrottled = true
		pauseProcess()
	}
}

func (s *simulation) forbidHealthMessages() {
	s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
		s.check(!hasKind(message, kindHealthProbe) && !hasKind(message, kindHealthReport), "%s has sent %T", from.name, message)
		return false
	})
}

func TestHealthyClusterSendsNoProbes(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		s.runFor(4 * secondTime)
		s.forbidHealthMessages()
		s.runWithRequests(3*secondTime, m...)
		syncCounter := m[0].GetState().SyncCounter
		s.runFor(3 * secondTime)
		s.check(m[0].GetState().SyncCounter == syncCounter, "the idle leader has synced its log")
	})
}

func TestThrottledLeaderIsReplaced(t *testing.T) {
	runWithDefaultTimeouts(t, 5, keepConfiguration, func(s *simulation, m []*machine) {
		m[0].throttleProcess()
		s.runWithRequests(8*secondTime, m[0])
		s.check(s.findLeader() != nil && s.findLeader() != m[0], "the throttled member still leads")
		s.requireNoElection(func() { s.runWithRequests(10*secondTime, m[1]) })
	})
}

func TestLeaderChosenByOperatorStaysUntilItBecomesSlower(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		m[0].linkDelay = 50 * millisecondTime
		s.runWithRequests(8*secondTime, m[1])
		s.check(!m[0].isLeader(), "the distant member still leads")
		s.moveLeadership(m[0])
		s.requireNoElection(func() { s.runWithRequests(20*secondTime, m[1]) })
		m[0].syncTime = secondTime / 2
		s.runWithRequests(8*secondTime, m[1])
		s.check(!m[0].isLeader(), "the chosen member still leads with a slow disk")
	})
}
