package protocol

import (
	"fmt"
	"testing"
)

func TestWritesResumeSoonAfterTheLeaderFallsSilent(t *testing.T) {
	for name, silenceLeader := range map[string]func(*machine){
		"pause": func(m *machine) { m.isPaused = true },
		"cut":   func(m *machine) { m.simulation.separate(routeDrop, m) },
	} {
		for _, founderCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " among ", founderCount), func(t *testing.T) {
				runWithDefaultTimeouts(t, founderCount, keepConfiguration, func(s *simulation, m []*machine) {
					m[1].commitWrites(1, 10)
					silenceLeader(m[0])
					proposal, read := m[1].propose(10), m[2].startRead()
					hasResumed := s.runUntil(325*millisecondTime, func() bool { return proposal.Result != nil && read.isDone })
					s.check(hasResumed && read.batch.Err == nil, "requests have not succeeded within 13 ticks")
					// The former leader has not timed out, and learns nothing of its successor.
					s.separate(routeDrop, m[0])
					m[0].isPaused = false
					s.requireNoAnswers(m[0])
				})
			})
		}
	}
}

func TestLeaderStaysIfOnlyAMinorityFindsItSilent(t *testing.T) {
	runWithDefaultTimeouts(t, 5, keepConfiguration, func(s *simulation, m []*machine) {
		s.routeIf(routeDrop, func(from, to *machine, _ Message) bool { return from == m[0] && (to == m[3] || to == m[4]) })
		s.runFor(800 * millisecondTime)
		s.check(m[4].getCore().leader == m[0].id, "the follower has forgotten its leader before the election timeout")
		s.requireNoElection(func() { s.runWithRequests(3*secondTime, m[1]) })
	})
}

func TestLeaderStaysAtARoundTripOf80Milliseconds(t *testing.T) {
	runWithDefaultTimeouts(t, 5, keepConfiguration, func(s *simulation, m []*machine) {
		s.requireNoElection(func() {
			for range 30 {
				applyToAll(func(distant *machine) { distant.linkDelay = (15 + s.random.Int64N(11)) * millisecondTime }, m...)
				s.runWithRequests(secondTime/4, m[1])
			}
		})
	})
}

func TestLeaderStaysWhileLoadLengthensItsPauses(t *testing.T) {
	runWithDefaultTimeouts(t, 3, keepConfiguration, func(s *simulation, m []*machine) {
		s.requireNoElection(func() {
			for _, pauseMilliseconds := range []int64{175, 300, 500, 800} {
				m[1].commitWrites(1, 10)
				m[0].isPaused = true
				m[1].propose(10)
				s.runFor(pauseMilliseconds * millisecondTime)
				m[0].isPaused = false
				s.runFor(3 * secondTime)
			}
		})
	})
}
