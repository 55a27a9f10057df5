package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// holdAppends models slow links to the machines that isSlow selects: it holds their appends, and delivers the
// other messages. The result counts the held bytes of entries by sender.
func (s *simulation) holdAppends(isSlow func(*machine) bool) (heldBytes map[*machine]int) {
	heldBytes = map[*machine]int{}
	s.router = func(from, to *machine, message Message) route {
		if relayed, isRelayed := message.(relayedAppend); isRelayed {
			message = relayed.raftMessage
		}
		sent, isRaft := message.(raftMessage)
		if !isRaft || sent.GetType() != raftpb.MsgApp || !isSlow(to) || len(sent.Entries) == 0 && heldBytes[from] == 0 {
			return routeDeliver
		}
		for _, entry := range sent.Entries {
			heldBytes[from] += len(entry.Data)
		}
		return routeHold
	}
	return heldBytes
}

func requireScenario(t *testing.T, founderCount int, run func(*simulation, []*machine)) {
	t.Parallel()
	for seed := range uint64(3) {
		require.NoError(t, (&scenario{founderCount: founderCount, run: run}).simulate(*firstSeed+seed, ruleNone))
	}
}

func TestProbeIsNotRepeatedWithItsEntries(t *testing.T) {
	for name, missedCount := range map[string]int{"cached entries": 1, "entries on disk": 40} {
		t.Run(name, func(t *testing.T) {
			requireScenario(t, 3, func(s *simulation, machines []*machine) {
				leader, follower := machines[0], machines[2]
				follower.kill()
				leader.commitWrites(missedCount, 300)
				heldBytes := s.holdAppends(func(m *machine) bool { return m == follower })
				follower.start()
				for range 100 {
					leader.startRead()
					s.runFor(electionTime / 20)
				}
				s.check(heldBytes[leader] <= s.limits.WindowBytes+2*s.limits.BatchBytes, "the leader has queued %d bytes", heldBytes[leader])
				s.router = deliverAll
				s.releaseHeld()
				follower.commitWrites(1, 10)
			})
		})
	}
}

func TestAppendsToAllLearnersAreLimitedTogether(t *testing.T) {
	for name, founderCount := range map[string]int{"leader": 1, "relay": 2} {
		t.Run(name, func(t *testing.T) {
			requireScenario(t, founderCount, func(s *simulation, machines []*machine) {
				const learnerCount, windowBytes = 12, 50
				leader := machines[0]
				for _, voter := range machines {
					voter.getCore().MaxLearnerCount, voter.getCore().Limits.WindowBytes = learnerCount, windowBytes
				}
				for number := range learnerCount {
					s.check(leader.changeMembership(newAddChange(number, true)) == nil, "adding a learner failed")
				}
				s.startAll()
				learners := s.machines[founderCount:]
				for _, learner := range learners {
					learner.commitWrites(1, 10)
				}
				s.runFor(2 * electionTime)
				heldBytes := s.holdAppends(func(m *machine) bool { return !s.cluster.IsVoter(m.id) })
				leader.commitWrites(3, 300)
				s.runFor(3 * electionTime)
				s.check(len(heldBytes) == founderCount, "%d voters have sent entries", len(heldBytes))
				for sender, sizeBytes := range heldBytes {
					s.check(sizeBytes <= learnerWindowCount*windowBytes+maxReadAheadCount*s.limits.BatchBytes, "%s has queued %d bytes", sender.name, sizeBytes)
				}
				s.router = deliverAll
				s.releaseHeld()
				for _, learner := range learners {
					learner.commitWrites(1, 10)
				}
			})
		})
	}
}

func TestSilentLearnersDoNotBlockAResponsiveOne(t *testing.T) {
	requireScenario(t, 1, func(s *simulation, machines []*machine) {
		const learnerCount, windowBytes = 12, 50
		leader := machines[0]
		leader.getCore().MaxLearnerCount, leader.getCore().Limits.WindowBytes = learnerCount, windowBytes
		for number := range learnerCount {
			s.check(leader.changeMembership(newAddChange(number, true)) == nil, "adding a learner failed")
		}
		s.startAll()
		for _, learner := range s.machines[1:] {
			learner.commitWrites(1, 10)
		}
		healthy := s.machines[learnerCount]
		s.routeIf(routeHold, func(_, to *machine, _ Message) bool { return to != leader && to != healthy })
		leader.commitWrites(3, 300)
		isCurrent := func() bool { return healthy.GetLastIndex() == leader.GetLastIndex() }
		s.check(s.runUntil(2*electionTime, isCurrent), "the responsive learner has not received the entries")
		s.router = deliverAll
		s.releaseHeld()
	})
}
