package protocol

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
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

// electAtDistance makes m[0], which is 20 ms from the other voters, the leader without an operator's choice.
func electAtDistance(s *simulation, m []*machine) {
	m[0].distance = longDistance
	applyToAll((*machine).kill, m...)
	s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
		return from != m[0] && hasRaftType(message, raftpb.MsgPreVote)
	})
	s.startAll()
	m[0].commitWrites(1, 10)
	s.check(m[0].isLeader(), "the distant voter does not lead")
	s.router = deliverAll
}

func (s *simulation) requireStableLeader(leader *machine, duration int64) {
	term := leader.getCore().term
	s.runWithRequests(duration, leader)
	s.check(leader.isLeader() && leader.getCore().term == term, "the leadership has left %s", leader.name)
}

func TestLeadershipFollowsDistance(t *testing.T) {
	for name, run := range map[string]func(*simulation, []*machine){
		"distant leader leaves once": func(s *simulation, m []*machine) {
			electAtDistance(s, m)
			s.check(s.runUntil(15*electionTime, func() bool { return m[1].isLeader() || m[2].isLeader() }), "the distant voter still leads")
			s.requireStableLeader(s.findLeader(), 80*electionTime)
		},
		"operator's choice stays": func(s *simulation, m []*machine) {
			electAtDistance(s, m)
			s.moveLeadership(m[1])
			s.moveLeadership(m[0])
			s.requireStableLeader(m[0], 30*electionTime)
		},
		"nearer voters lack disk space": func(s *simulation, m []*machine) {
			electAtDistance(s, m)
			applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceLow) }, m[1:]...)
			s.requireStableLeader(m[0], 30*electionTime)
			applyToAll(func(m *machine) { m.setDiskSpace(DiskSpaceAvailable) }, m[1:]...)
		},
		"queues are no distance": func(s *simulation, m []*machine) {
			electAtDistance(s, m)
			m[0].distance = 0
			s.runFor(electionTime)
			m[0].linkDelay = longDistance
			s.requireStableLeader(m[0], 30*electionTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 3, run)
		})
	}
}
