package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

func TestFormerLeaderCannotRefuseARepeatedChange(t *testing.T) {
	for seed := range uint64(scenarioSeedCount) {
		_, err := simulate(*firstSeed+seed, 3, ruleNone, func(s *simulation) {
			m := s.machines
			s.startWithLeader(m[0])
			s.routeIf(routeHold, func(_, _ *machine, message Message) bool { return hasKind(message, kindChangeRequest) })
			core := m[2].getCore()
			call := core.RequestChange(membership.Change{Kind: membership.ChangeAdd, Member: membership.Member{PeerURLs: []string{"http://learner:1"}, IsLearner: true}})
			call.deadline += 100 * core.ElectionTicks
			s.waitUntil("the change is sent", func() bool { return call.sentTerm != 0 })
			firstTerm, refusal := call.sentTerm, changeRefusal{RequestID: call.change.RequestID, Error: *NewRemoteError(membership.ErrTooManyLearners)}
			s.moveLeadership(m[1])
			s.waitUntil("the change is repeated", func() bool { return call.sentTerm > firstTerm })
			core.Step(m[0].getCore().id, m[0].getCore().Incarnation, refusal)
			s.routeIf(routeHold, func(*machine, *machine, Message) bool { return false })
			s.releaseHeld()
			s.waitUntil("the learner is added", func() bool { return core.cluster.GetLearnerCount() == 1 })
			s.check(call.Err == nil, "the applied change has failed with %v", call.Err)
		})
		require.NoError(t, err)
	}
}

func TestLeaderRefusesOversizedPeerURLs(t *testing.T) {
	_, err := simulate(*firstSeed, 3, ruleNone, func(s *simulation) {
		m := s.machines
		s.startWithLeader(m[0])
		member := membership.Member{ID: m[2].getCore().id, PeerURLs: []string{"unix://" + strings.Repeat("&", 1000)}, IsLearner: true}
		for _, kind := range []membership.ChangeKind{membership.ChangeAdd, membership.ChangeUpdate} {
			require.ErrorIs(t, m[1].changeMembership(membership.Change{Kind: kind, Member: member}), membership.ErrInvalidPeerURL)
		}
	})
	require.NoError(t, err)
}
