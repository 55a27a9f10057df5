package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// cutLinks drops the messages between m and each of peers, and reports the failed connections.
func (s *simulation) cutLinks(m *machine, peers ...*machine) {
	s.routeIf(routeDrop, func(from, to *machine, _ Message) bool {
		return (from == m && slices.Contains(peers, to)) || (to == m && slices.Contains(peers, from))
	})
	s.runFor(electionTime)
	for _, peer := range peers {
		m.getCore().HandleDisconnected(peer.id)
		peer.getCore().HandleDisconnected(m.id)
	}
}

func stallDiskBesideCutLinks(stalledIndex int) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		s.cutLinks(m[0], m[len(m)/2+1:]...)
		m[stalledIndex].isDiskStalled = true
		writeCount := s.statistics.writes
		s.runWithRequests(3*commitStallElectionTimeouts*electionTime, m[1])
		s.check(s.statistics.writes > writeCount, "no write has succeeded")
	}
}

func stallLeaderDiskBesideAnIsolatedVoter(s *simulation, m []*machine) {
	s.cutLinks(m[2], m[0], m[1])
	m[0].isDiskStalled = true
	s.runWithRequests(3*commitStallElectionTimeouts*electionTime, m[1])
	s.check(m[0].isLeader(), "the leader has handed over to a voter that cannot be elected")
}

// The last voter accepts no connection. Those that it has dialed still carry its messages, and the acceptors' pings.
func stallLeaderDiskBesideAVoterThatOnlyDials(s *simulation, m []*machine) {
	s.routeIf(routeDrop, func(_, to *machine, message Message) bool { return to == m[2] && message != nil })
	for _, dialer := range m[:2] {
		dialer.getCore().HandleDisconnected(m[2].id)
	}
	s.runFor(3 * electionTime)
	m[0].isDiskStalled = true
	s.runWithRequests(3*commitStallElectionTimeouts*electionTime, m[1])
	s.check(m[0].isLeader(), "the leader has handed over to a voter that cannot be elected")
}

func TestConnectedMajorityServesBesideAHungDiskAndCutLinks(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"leader's disk hangs", 3, ruleNone, stallDiskBesideCutLinks(0)},
		{"follower's disk hangs", 5, ruleNone, stallDiskBesideCutLinks(2)},
		{"no follower reaches a majority", 3, ruleNone, stallLeaderDiskBesideAnIsolatedVoter},
		{"the third voter accepts no connection", 3, ruleNone, stallLeaderDiskBesideAVoterThatOnlyDials},
	} {
		for seed := range uint64(3) {
			require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone), sc.name)
		}
	}
}
